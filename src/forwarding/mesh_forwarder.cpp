#include "forwarding/mesh_forwarder.hpp"

namespace crossflow {
namespace {

/// Smaller batches cost more feedback and CPU than they gain in fairness.
constexpr double kMinOwnBatchSymbols = 8;
/// After this long without a path, sources have begun to repair the data that waits here.
constexpr Duration kMinOutage = 3s;
constexpr Duration kStrandedDataLead = 2s;

}  // namespace

MeshForwarder::MeshForwarder(const ForwardingSettings& settings, Egress& egress, const RoutingPlan& plan,
                             FlowSource& source)
    : settings_(settings), egress_(egress), plan_(plan), source_(source), scheduler_(settings, egress, plan) {}

void MeshForwarder::enqueue_batch(RelayedBatch entry) {
  BatchHeader& header = entry.batch.header;
  if (header.hop_count >= kMaxHopCount) return batches_over_hop_limit_.push_back(std::move(entry));
  if (!is_bargaining()) header.deadline = entry.arrival_time;  // The baselines' relays are FIFO.
  entry.has_looped = !header.is_express && loop_detector_.has_looped(header);
  RelayQueue& queue = header.is_express ? express_queue_ : bulk_queue_;
  queue.push(std::move(entry));
}

void MeshForwarder::poll(TimePoint now, bool may_send_own_data) {
  drop_batches(now);
  const std::span<const FlowBacklog> backlogs = source_.get_flows();
  flows_.resize(backlogs.size());
  for (std::size_t index = 0; index < backlogs.size(); ++index) {
    if (backlogs[index].unsent_bytes == 0 || !may_send_own_data) flows_[index].clock.suspend_backlog();
    if (backlogs[index].is_ready)
      flows_[index].clock.advance(plan_.get_share(index).to_bytes_per_second(),
                                  static_cast<double>(backlogs[index].unsent_bytes), now);
  }
  detect_outage_end(now);
  do {
    retry_time_.reset();
  } while (start_handoff(/*is_express=*/true, may_send_own_data, now) ||
           start_handoff(/*is_express=*/false, may_send_own_data, now));
}

FlowTotals MeshForwarder::get_flow_totals(std::size_t flow_index) const {
  return flow_index < flows_.size() ? flows_[flow_index].totals : FlowTotals{};
}

// All data of a returning region would be due at once, which would leave the mesh's queues without an order.
void MeshForwarder::detect_outage_end(TimePoint now) {
  bool has_path = false;
  for (PortIndex port = 0; port < settings_.port_count && !has_path; ++port) has_path = plan_.is_closer_to_ground(port);
  const TimePoint start_time = outage_start_time_.value_or(now);
  outage_start_time_ = has_path ? OptionalTime() : start_time;
  if (!has_path || now - start_time < kMinOutage) return;

  for (Flow& flow : flows_)
    flow.clock.resume_backlog(static_cast<double>(kMaxGenerationSymbols * settings_.symbol_bytes));
  for (RelayedBatch& entry : bulk_queue_.extract_arrived_before(now)) {
    entry.batch.header.deadline = now + kStrandedDataLead;
    enqueue_batch(std::move(entry));
  }
}

void MeshForwarder::drop_batches(TimePoint now) {
  const auto drop_all = [&](const std::vector<RelayedBatch>& entries, std::uint64_t& dropped_symbols) {
    for (const RelayedBatch& entry : entries) {
      dropped_symbols += entry.batch.get_symbol_count();
      egress_.release_credit(entry.credit_source, entry.batch.get_symbol_count(), now);
    }
  };
  drop_all(batches_over_hop_limit_, counters_.hop_limit_dropped_symbols);
  batches_over_hop_limit_.clear();
  if (now < next_age_check_time_) return;
  next_age_check_time_ = now + kMaxRelayAge / 10;
  for (RelayQueue* queue : {&express_queue_, &bulk_queue_}) {
    drop_all(queue->extract_arrived_before(now - kMaxRelayAge), counters_.age_limit_dropped_symbols);
  }
}

bool MeshForwarder::start_handoff(bool is_express, bool may_send_own_data, TimePoint now) {
  RelayQueue& queue = is_express ? express_queue_ : bulk_queue_;
  std::optional<FlowChoice> flow = may_send_own_data ? select_flow(is_express) : std::nullopt;
  if (flow && !is_express && is_bargaining()) {
    if (const TimePoint admission_time = flows_[flow->flow_index].clock.get_admission_time(); admission_time > now) {
      retry_time_ = get_earliest(retry_time_, admission_time);
      flow.reset();
    }
  }
  if (flow && !queue.empty() && queue.front().batch.header.deadline <= flow->deadline) flow.reset();
  if (!flow && queue.empty()) return false;
  const TimePoint deadline = flow ? flow->deadline : queue.front().batch.header.deadline;
  std::optional<HandoffSlot> slot;
  // A plan that is fading out, and the fewest-hops route of a node without one, can form a cycle.
  if (!flow && queue.front().has_looped) slot = scheduler_.select_link(BatchClass::Looped, deadline, now, retry_time_);
  if (!slot)
    slot = scheduler_.select_link(is_express ? BatchClass::Express : BatchClass::Bulk, deadline, now, retry_time_);
  if (!slot) return false;

  SymbolBatch batch;
  if (flow) {
    batch = take_own_batch(*flow, is_express, slot->max_symbol_count, now);
  } else {
    RelayedBatch entry = queue.pop(slot->max_symbol_count);
    egress_.release_credit(entry.credit_source, entry.batch.get_symbol_count(), now);
    batch = std::move(entry.batch);
    counters_.relayed_symbols += batch.get_symbol_count();
  }
  ++batch.header.hop_count;
  batch.header.deadline = slot->deadline;
  if (is_bargaining() && !is_express) loop_detector_.record_forwarded(batch.header);
  scheduler_.record_handoff(*slot, batch, now);
  egress_.send_batch(slot->port, std::move(batch), now);
  return true;
}

std::optional<MeshForwarder::FlowChoice> MeshForwarder::select_flow(bool is_express) const {
  std::optional<FlowChoice> best;
  const std::span<const FlowBacklog> backlogs = source_.get_flows();
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    if (!backlogs[index].is_ready) continue;
    const Flow& flow = flows_[index];
    const bool is_flow_express = is_bargaining() && backlogs[index].is_next_express &&
                                 flow.clock.has_express_tokens(static_cast<double>(settings_.express_file_bytes));
    if (is_flow_express != is_express) continue;
    // Under a baseline, a flow rejoins the FIFO order each time it sends.
    const TimePoint deadline =
        is_bargaining() ? flow.clock.get_wake_time() - plan_.get_deadline_advance(index) : flow.last_send_time;
    if (!best ||
        std::pair(deadline, flow.last_send_time) < std::pair(best->deadline, flows_[best->flow_index].last_send_time)) {
      best = {index, deadline};
    }
  }
  return best;
}

SymbolBatch MeshForwarder::take_own_batch(const FlowChoice& choice, bool is_express, std::size_t max_symbol_count,
                                          TimePoint now) {
  Flow& flow = flows_[choice.flow_index];
  if (!is_express && is_bargaining()) {
    const double share_symbols =
        std::max(kMinOwnBatchSymbols, flow.clock.get_max_batch_bytes() / static_cast<double>(settings_.symbol_bytes));
    max_symbol_count = static_cast<std::size_t>(std::min(share_symbols, static_cast<double>(max_symbol_count)));
  }
  // The repair timeout starts at the deadline, so one in the past would cause needless repair.
  SymbolBatch batch = source_.take_batch(choice.flow_index, max_symbol_count, std::max(choice.deadline, now), now);
  batch.header.is_express = is_express;
  const ByteCount byte_count = batch.get_symbol_count() * settings_.symbol_bytes;
  flow.clock.record_sent(static_cast<double>(byte_count), is_express);
  // Strictly increasing, so that flows that send within one poll alternate.
  flow.last_send_time = std::max(now, flow.last_send_time + 1ns);
  flow.totals.sent_bytes += byte_count;
  if (is_express) flow.totals.express_bytes += byte_count;
  counters_.source_symbols += batch.get_symbol_count();
  return batch;
}

}  // namespace crossflow
