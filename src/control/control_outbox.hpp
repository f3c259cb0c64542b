// Combines everything that one poll tells a neighbor into one message.
#pragma once

#include <map>
#include <vector>

#include "control/control_message.pb.h"
#include "control/controller.hpp"

namespace crossflow {

class ControlOutbox {
 public:
  control::Message& get_message(PortIndex port) { return messages_[port]; }

  /// Returns the ports whose message was refused.
  std::vector<PortIndex> send_messages(ControlInputs& inputs, ControlCounters& counters, TimePoint now) const {
    std::vector<PortIndex> refused_ports;
    for (const auto& [port, message] : messages_) {
      const std::size_t byte_count = message.ByteSizeLong();
      Bytes bytes(byte_count);
      message.SerializeWithCachedSizesToArray(bytes.data());
      if (inputs.send_message(port, std::move(bytes), now)) {
        ++counters.sent_messages;
        counters.sent_bytes += byte_count;
      } else {
        refused_ports.push_back(port);
      }
    }
    return refused_ports;
  }

 private:
  std::map<PortIndex, control::Message> messages_;
};

}  // namespace crossflow
