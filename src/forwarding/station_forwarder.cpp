#include "forwarding/station_forwarder.hpp"

#include <utility>

namespace crossflow {

StationForwarder::StationForwarder(std::size_t port_count, Egress& egress, const GroundSelector& selector)
    : egress_(egress), selector_(selector), queues_(port_count + 1) {}

void StationForwarder::enqueue_batch(RelayedBatch entry) {
  const std::optional<PortIndex> port = selector_.select_port(entry.batch.header.destination);
  (port ? queues_[*port] : queues_.back()).push(std::move(entry));
}

void StationForwarder::reassign_batches() {
  for (RelayQueue& queue : std::exchange(queues_, std::vector<RelayQueue>(queues_.size()))) {
    while (!queue.empty()) enqueue_batch(queue.pop());
  }
}

void StationForwarder::poll(TimePoint now) {
  retry_time_.reset();
  for (PortIndex port = 0; port + 1 < queues_.size(); ++port)
    send_queued_batches(queues_[port], egress_, port, now, retry_time_);
}

std::size_t send_queued_batches(RelayQueue& queue, Egress& egress, PortIndex port, TimePoint now,
                                OptionalTime& retry_time) {
  std::size_t symbol_count = 0;
  while (!queue.empty()) {
    const std::optional<EgressLink> link = egress.get_egress_link(port);
    if (!link || link->allowed_symbols == 0) break;
    if (link->ready_time > now) {
      retry_time = get_earliest(retry_time, link->ready_time);
      break;
    }
    RelayedBatch entry = queue.pop(link->allowed_symbols);
    symbol_count += entry.batch.get_symbol_count();
    egress.release_credit(entry.credit_source, entry.batch.get_symbol_count(), now);
    egress.send_batch(port, std::move(entry.batch), now);
  }
  return symbol_count;
}

}  // namespace crossflow
