// Combines everything that one poll tells a neighbor into one message.
#pragma once

#include <map>
#include <vector>

#include "prices/price_inputs.hpp"
#include "prices/price_message.pb.h"
#include "wire/protobuf_bytes.hpp"

namespace crossflow::prices {

class ControlOutbox {
 public:
  proto::Message& get_message(PortIndex port) { return messages_[port]; }

  /// Returns the ports whose message was refused.
  std::vector<PortIndex> send_messages(PriceInputs& inputs, ControlCounters& counters, TimePoint now) const {
    std::vector<PortIndex> refused_ports;
    for (const auto& [port, message] : messages_) {
      Bytes bytes = encode_protobuf(message);
      const std::size_t byte_count = bytes.size();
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
  std::map<PortIndex, proto::Message> messages_;
};

}  // namespace crossflow::prices
