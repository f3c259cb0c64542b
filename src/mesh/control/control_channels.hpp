// Carries control messages of any size over the links' channels, and converts their times between the nodes' clocks.
#pragma once

#include <list>
#include <vector>

#include "mesh/control/control_inputs.hpp"
#include "mesh/control/control_message.pb.h"

namespace crossflow {

/// A message is sent in parts. The first byte of a part is 1 if another one follows, and otherwise 0.
class ControlChannels {
 public:
  ControlChannels(std::size_t port_count, TimePoint now) : channels_(port_count), epoch_(now) {}

  void add_port() { channels_.emplace_back(); }
  void reset_session(PortIndex port) { channels_[port] = {}; }
  /// Returns the message once its last part has arrived, with its times in this node's clock. `min_transit_time` is the
  /// link's one-way delay without queueing or loss.
  Result<std::optional<control::Message>> receive_part(PortIndex port, ByteView part, Duration min_transit_time,
                                                       TimePoint now);

  /// Returns the message that the next send_messages() sends on `port`.
  control::Message& get_message(PortIndex port);
  /// True while the link refuses parts. Callers then omit what the next round replaces.
  [[nodiscard]] bool is_congested(PortIndex port) const { return !channels_[port].unsent_parts.empty(); }
  /// Returns false if a link has refused a part, which the next call offers again.
  bool send_messages(ControlInputs& inputs, ControlCounters& counters, TimePoint now);

  [[nodiscard]] std::int64_t encode_time(TimePoint time) const { return (time - epoch_) / 1us; }
  [[nodiscard]] TimePoint decode_time(std::int64_t code) const { return epoch_ + code * 1us; }

 private:
  struct Channel {
    std::unique_ptr<control::Message> message;
    std::list<Bytes> unsent_parts;
    Bytes received_bytes;
    /// The lowest difference between the arrival time of a message and its send time on the peer's clock.
    std::optional<Duration> min_offset;
    TimePoint receive_time;
  };

  std::vector<Channel> channels_;
  TimePoint epoch_;
};

}  // namespace crossflow
