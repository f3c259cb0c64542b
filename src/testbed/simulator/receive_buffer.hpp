// The socket buffer of a simulated process that reads at a limited rate, or a limited size in each step.
#pragma once

#include <deque>
#include <vector>

#include "base/core/bytes.hpp"
#include "base/core/identity.hpp"
#include "base/core/units.hpp"

namespace crossflow {

struct SimulatedDatagram {
  PortIndex port;
  TimePoint arrival;
  ByteView bytes;
  std::size_t wire_bytes;  ///< More than bytes.size() in a run without payload.
};

class ReceiveBuffer {
 public:
  /// nullopt is unlimited.
  void set_rate(std::optional<Rate> rate) { rate_ = rate; }
  void set_size_limits(ByteCount capacity_bytes, ByteCount step_bytes) {
    capacity_bytes_ = capacity_bytes;
    step_bytes_ = step_bytes;
  }
  /// Queues the arrived `datagrams` that fit, and replaces them with those that the process has read by `now`. They are
  /// valid until the next call.
  void pass_datagrams(std::vector<SimulatedDatagram>& datagrams, TimePoint now);
  /// Returns TimePoint::max() if the buffer is empty.
  [[nodiscard]] TimePoint get_next_read_time() const { return queue_.empty() ? TimePoint::max() : read_time_; }

 private:
  struct Entry {
    SimulatedDatagram datagram;
    Bytes bytes;
  };

  std::optional<Rate> rate_;
  ByteCount capacity_bytes_ = 16 << 20;  // The smallest default of `socket_buffer_bytes`.
  std::optional<ByteCount> step_bytes_;
  std::deque<Entry> queue_;
  std::size_t queued_bytes_ = 0;
  TimePoint read_time_ = TimePoint::min();  // Before it, the process is busy with the last datagram.
  std::vector<Bytes> read_buffers_;
};

}  // namespace crossflow
