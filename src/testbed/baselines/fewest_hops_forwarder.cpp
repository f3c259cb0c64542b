#include "testbed/baselines/fewest_hops_forwarder.hpp"

namespace crossflow {

void FewestHopsForwarder::queue_batch(RelayedBatch entry) {
  entry.batch.header.deadline = entry.arrival_time;
  get_queue(/*is_express=*/false).push(std::move(entry));
}

void FewestHopsForwarder::start_handoffs(TimePoint now, bool may_send_own_data) {
  last_send_times_.resize(get_context().source.get_flows().size());
  RelayQueue& queue = get_queue(/*is_express=*/false);
  while (true) {
    const std::optional<std::size_t> flow_index = may_send_own_data ? select_flow() : std::nullopt;
    const std::optional<Slot> slot = flow_index || !queue.empty() ? select_link(now) : std::nullopt;
    if (!slot) return;
    // Strictly increasing, so that flows that send within one poll alternate.
    if (flow_index) last_send_times_[*flow_index] = std::max(now, last_send_times_[*flow_index] + 1ns);
    send_batch(slot->port,
               flow_index ? take_own_batch(*flow_index, slot->max_symbol_count, now, /*is_express=*/false, now)
                          : take_relayed_batch(queue, slot->max_symbol_count, now),
               now);
  }
}

std::optional<std::size_t> FewestHopsForwarder::select_flow() {
  const RelayQueue& queue = get_queue(/*is_express=*/false);
  const std::span<const FlowBacklog> backlogs = get_context().source.get_flows();
  TimePoint earliest_time = queue.empty() ? TimePoint::max() : queue.front().arrival_time;
  std::optional<std::size_t> flow_index;
  for (std::size_t index = 0; index < last_send_times_.size(); ++index) {
    if (!backlogs[index].is_ready || last_send_times_[index] >= earliest_time) continue;
    earliest_time = last_send_times_[index];
    flow_index = index;
  }
  return flow_index;
}

std::optional<FewestHopsForwarder::Slot> FewestHopsForwarder::select_link(TimePoint now) {
  const ForwardingContext& context = get_context();
  std::optional<Slot> best;
  for (PortIndex port = 0; port < context.settings.port_count; ++port) {
    if (!context.routes.is_closer_to_ground(port)) continue;
    const std::optional<EgressLink> link = context.egress.get_egress_link(port);
    if (!link) continue;
    if (link->is_downlink || is_window_open(*link, link->capacity)) {
      const Slot slot{port, poll_handoff_size(*link, link->capacity, now),
                      link->outstanding_symbols * context.settings.symbol_bytes / link->capacity};
      if (slot.max_symbol_count > 0 && (!best || slot.load < best->load)) best = slot;
    }
    if (!is_multipath_) break;
  }
  return best;
}

}  // namespace crossflow
