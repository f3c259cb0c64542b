#include "testbed/simulator/receive_buffer.hpp"

#include <algorithm>

namespace crossflow {

void ReceiveBuffer::pass_datagrams(std::vector<SimulatedDatagram>& datagrams, TimePoint now) {
  if (!rate_ && queue_.empty()) {
    if (!step_bytes_) return;
    ByteCount arrived_bytes = 0;
    for (const SimulatedDatagram& datagram : datagrams) arrived_bytes += datagram.wire_bytes;
    if (arrived_bytes <= std::min(*step_bytes_, capacity_bytes_)) return;
  }
  std::ranges::stable_sort(datagrams, {}, &SimulatedDatagram::arrival);
  for (const SimulatedDatagram& datagram : datagrams) {
    if (queued_bytes_ + datagram.wire_bytes > capacity_bytes_) continue;
    queued_bytes_ += datagram.wire_bytes;
    queue_.push_back({datagram, to_bytes(datagram.bytes)});
  }
  datagrams.clear();
  read_buffers_.clear();
  const ByteCount start_bytes = queued_bytes_;
  for (; !queue_.empty() && (!rate_ || read_time_ <= now); queue_.pop_front()) {
    if (step_bytes_ && start_bytes - queued_bytes_ > *step_bytes_) break;
    auto& [datagram, bytes] = queue_.front();
    if (rate_)
      read_time_ =
          std::max(read_time_, datagram.arrival) + from_seconds(datagram.wire_bytes / rate_->to_bytes_per_second());
    queued_bytes_ -= datagram.wire_bytes;
    datagram.bytes = read_buffers_.emplace_back(std::move(bytes));
    datagrams.push_back(datagram);
  }
}

}  // namespace crossflow
