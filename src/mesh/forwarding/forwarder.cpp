#include "mesh/forwarding/forwarder.hpp"

namespace crossflow {
namespace {

/// A handoff lasts about this long at its link's rate, so that data does not pool behind slow links. Smaller ones cost
/// more feedback and CPU than they gain (journal/handoff-size.md).
constexpr Duration kHandoffDuration = 30ms;
constexpr std::size_t kMinHandoffSymbols = 8;
/// A handoff needs one round trip, one more if a packet was lost, and a margin for fades.
constexpr double kWindowRoundTrips = 3.5;
constexpr Duration kMinRoundTrip = 20ms;
constexpr std::size_t kWindowHandoffs = 2;

}  // namespace

void Forwarder::enqueue_batch(RelayedBatch entry) {
  if (entry.batch.header.hop_count >= kMaxHopCount) return batches_over_hop_limit_.push_back(std::move(entry));
  queue_batch(std::move(entry));
}

void Forwarder::poll(TimePoint now, bool may_send_own_data) {
  drop_batches(now);
  flow_totals_.resize(context_.source.get_flows().size());
  retry_time_.reset();
  start_handoffs(now, may_send_own_data);
}

FlowTotals Forwarder::get_flow_totals(std::size_t flow_index) const {
  return flow_index < flow_totals_.size() ? flow_totals_[flow_index] : FlowTotals{};
}

std::size_t Forwarder::poll_handoff_size(const EgressLink& link, Rate rate, TimePoint now) {
  // Waiting for more credit avoids splitting batches; credit is certain to come only while symbols are outstanding.
  const std::size_t handoff_symbols = get_handoff_symbols(rate);
  if (link.allowed_symbols < std::clamp<std::size_t>(link.outstanding_symbols / 4, 1, handoff_symbols)) return 0;
  if (link.ready_time <= now) return std::min(handoff_symbols, link.allowed_symbols);
  request_poll(link.ready_time);
  return 0;
}

bool Forwarder::is_window_open(const EgressLink& link, Rate rate) const {
  const Duration round_trip = std::max(kMinRoundTrip, link.round_trip + 2 * context_.settings.poll_interval);
  return link.outstanding_symbols < kWindowRoundTrips * rate * round_trip / context_.settings.symbol_bytes +
                                        kWindowHandoffs * get_handoff_symbols(rate);
}

SymbolBatch Forwarder::take_relayed_batch(RelayQueue& queue, std::size_t max_symbol_count, TimePoint now) {
  RelayedBatch entry = queue.pop(max_symbol_count);
  context_.egress.release_credit(entry.credit_source, entry.batch.get_symbol_count(), now);
  counters_.relayed_symbols += entry.batch.get_symbol_count();
  return std::move(entry.batch);
}

SymbolBatch Forwarder::take_own_batch(std::size_t flow_index, std::size_t max_symbol_count, TimePoint deadline,
                                      bool is_express, TimePoint now, FileChoice file) {
  // The repair timeout starts at the deadline, so one in the past would cause needless repair.
  SymbolBatch batch = context_.source.take_batch(flow_index, file, max_symbol_count, std::max(deadline, now), now);
  batch.header.deadline = deadline;
  batch.header.is_express = is_express;
  const ByteCount byte_count = batch.get_byte_count(context_.settings.symbol_bytes);
  flow_totals_[flow_index].sent_bytes += byte_count;
  if (is_express) flow_totals_[flow_index].express_bytes += byte_count;
  counters_.source_symbols += batch.get_symbol_count();
  return batch;
}

void Forwarder::send_batch(PortIndex port, SymbolBatch batch, TimePoint now) {
  ++batch.header.hop_count;
  context_.egress.send_batch(port, std::move(batch), now);
}

void Forwarder::drop_batches(TimePoint now) {
  const auto drop_all = [&](const std::vector<RelayedBatch>& entries, std::uint64_t& dropped_symbols) {
    for (const RelayedBatch& entry : entries) {
      dropped_symbols += entry.batch.get_symbol_count();
      context_.egress.release_credit(entry.credit_source, entry.batch.get_symbol_count(), now);
    }
  };
  drop_all(batches_over_hop_limit_, counters_.hop_limit_dropped_symbols);
  batches_over_hop_limit_.clear();
  if (now < next_age_check_time_) return;
  next_age_check_time_ = now + kMaxRelayAge / 10;
  drop_all(extract_arrived_before(now - kMaxRelayAge), counters_.age_limit_dropped_symbols);
}

std::vector<RelayedBatch> Forwarder::extract_arrived_before(TimePoint time) {
  std::vector<RelayedBatch> entries = express_queue_.extract_arrived_before(time);
  std::ranges::move(bulk_queue_.extract_arrived_before(time), std::back_inserter(entries));
  return entries;
}

std::size_t Forwarder::get_handoff_symbols(Rate rate) const {
  return std::clamp<std::size_t>(rate * kHandoffDuration / context_.settings.symbol_bytes, kMinHandoffSymbols,
                                 kMaxGenerationSymbols);
}

}  // namespace crossflow
