// The socket buffer of a simulated process that reads at a limited rate.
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
  /// The smallest default of `socket_buffer_bytes`.
  static constexpr std::size_t kCapacityBytes = 16 << 20;

  /// nullopt is unlimited.
  void set_rate(std::optional<Rate> rate) { rate_ = rate; }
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
  std::deque<Entry> queue_;
  std::size_t queued_bytes_ = 0;
  TimePoint read_time_ = TimePoint::min();  // Before it, the process is busy with the last datagram.
  std::vector<Bytes> read_buffers_;
};

}  // namespace crossflow
