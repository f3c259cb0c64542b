#include "mesh/forwarding/station_forwarder.hpp"

#include <utility>

namespace crossflow {
namespace {

/// Exceeds the lateness that a packet can state.
constexpr Duration kExpressAdvance = 1min;
/// Long enough to keep the weight of a slow path low, so that detours carry only the streams that have started.
constexpr Duration kDetourDelay = 500ms;

/// Returns how many symbols the link of `port` accepts now.
std::size_t poll_allowed_symbols(const Egress& egress, PortIndex port, TimePoint now, OptionalTime& retry_time) {
  const std::optional<EgressLink> link = egress.get_egress_link(port);
  if (!link || link->allowed_symbols == 0) return 0;
  if (link->ready_time <= now) return link->allowed_symbols;
  retry_time = get_earliest(retry_time, link->ready_time);
  return 0;
}

SymbolBatch take_batch(RelayQueue& queue, std::size_t max_symbol_count, Egress& egress, TimePoint now) {
  RelayedBatch entry = queue.pop(max_symbol_count);
  egress.release_credit(entry.credit_source, entry.batch.get_symbol_count(), now);
  return std::move(entry.batch);
}

}  // namespace

StationForwarder::StationForwarder(std::size_t port_count, std::size_t symbol_bytes, Duration poll_interval,
                                   Egress& egress, const GroundSelector& selector)
    : symbol_bytes_(symbol_bytes),
      poll_interval_(poll_interval),
      egress_(egress),
      selector_(selector),
      queues_(port_count + 1),
      sent_symbols_(port_count) {}

void StationForwarder::add_port() {
  queues_.emplace(queues_.end() - 1);
  sent_symbols_.push_back(0);
}

void StationForwarder::enqueue_batch(RelayedBatch entry) {
  // The queues are in deadline order, and bulk data is usually overdue here. No later node needs the true deadline.
  // The last batches of a file share a future deadline, whose jitter would shuffle them and complete no segment.
  TimePoint& deadline = entry.batch.header.deadline;
  deadline =
      entry.batch.header.is_express ? entry.arrival_time - kExpressAdvance : std::min(deadline, entry.arrival_time);
  const std::optional<PortIndex> port = selector_.select_port(entry.batch.header.destination);
  (port ? queues_[*port] : queues_.back()).push(std::move(entry));
}

void StationForwarder::reassign_batches() {
  detour_ports_.clear();
  for (RelayQueue& queue : std::exchange(queues_, std::vector<RelayQueue>(queues_.size()))) {
    while (!queue.empty()) enqueue_batch(queue.pop());
  }
}

void StationForwarder::set_detour_port(PortIndex port, std::optional<PortIndex> detour_port) {
  detour_ports_.erase(port);
  if (detour_port) detour_ports_.emplace(port, *detour_port);
}

std::optional<StationForwarder::Selection> StationForwarder::select_queue(TimePoint now) {
  std::optional<Selection> best;
  for (PortIndex port = 0; port + 1 < queues_.size(); ++port) {
    if (queues_[port].empty()) continue;
    if (best && queues_[port].front().batch.header.deadline >= queues_[best->queue_port].front().batch.header.deadline)
      continue;
    if (const std::size_t symbol_count = poll_allowed_symbols(egress_, port, now, retry_time_); symbol_count > 0)
      best = {port, port, symbol_count};
  }
  return best;
}

std::optional<StationForwarder::Selection> StationForwarder::select_detour(TimePoint now) {
  for (const auto& [port, detour_port] : detour_ports_) {
    if (queues_[port].empty()) continue;
    const RelayedBatch& first = queues_[port].front();
    if (!first.batch.header.is_express && now < first.arrival_time + kDetourDelay) {
      retry_time_ = get_earliest(retry_time_, first.arrival_time + kDetourDelay);
      continue;
    }
    if (const std::size_t count = poll_allowed_symbols(egress_, detour_port, now, retry_time_); count > 0)
      return Selection{port, detour_port, count};
  }
  return std::nullopt;
}

void StationForwarder::poll(Rate backhaul_rate, TimePoint now) {
  retry_time_.reset();
  const Duration burst_time = 2 * poll_interval_;
  while (true) {
    std::optional<Selection> selection = select_queue(now);
    if (!selection) selection = select_detour(now);
    if (!selection) return;
    const auto [queue_port, link_port, allowed_symbols] = *selection;
    if (paced_time_ > now + burst_time) {
      retry_time_ = get_earliest(retry_time_, paced_time_ - burst_time);
      return;
    }
    // Packets must leave in pairs, from which the link estimates its capacity.
    const std::size_t burst_symbols = std::max<std::size_t>(4, backhaul_rate * burst_time / symbol_bytes_);
    SymbolBatch batch = take_batch(queues_[queue_port], std::min(allowed_symbols, burst_symbols), egress_, now);
    const ByteCount byte_count = batch.get_byte_count(symbol_bytes_);
    sent_bytes_ += byte_count;
    sent_symbols_[queue_port] += batch.get_symbol_count();
    if (link_port != queue_port) sent_symbols_[link_port] += batch.get_symbol_count();
    paced_time_ = std::max(paced_time_, now) + std::min<Duration>(byte_count / backhaul_rate, 1s);
    egress_.send_batch(link_port, std::move(batch), now);
  }
}

ByteCount StationForwarder::count_queued_bytes() const {
  std::size_t symbol_count = 0;
  for (const RelayQueue& queue : queues_) symbol_count += queue.get_symbol_count();
  return symbol_count * symbol_bytes_;
}

std::size_t send_queued_batches(RelayQueue& queue, Egress& egress, PortIndex port, TimePoint now,
                                OptionalTime& retry_time) {
  std::size_t symbol_count = 0;
  while (!queue.empty()) {
    const std::size_t allowed_symbols = poll_allowed_symbols(egress, port, now, retry_time);
    if (allowed_symbols == 0) break;
    SymbolBatch batch = take_batch(queue, allowed_symbols, egress, now);
    symbol_count += batch.get_symbol_count();
    egress.send_batch(port, std::move(batch), now);
  }
  return symbol_count;
}

}  // namespace crossflow
