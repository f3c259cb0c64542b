// Where protocol code writes the datagrams that it sends.
#pragma once

#include <cstddef>

#include "base/core/bytes.hpp"
#include "base/core/identity.hpp"

namespace crossflow {

class PacketOffload;

class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  /// Appends a datagram of `size` bytes for `port` and returns its buffer, which the caller must fill before the next
  /// call. Consecutive datagrams of one port and one size, plus one shorter one, cost a single system call.
  virtual MutableByteView append_datagram(PortIndex port, std::size_t size) = 0;
  /// Returns null if the caller must encrypt the data packets of `port` itself. The result outlives the node.
  virtual PacketOffload* find_offload(PortIndex /*port*/) { return nullptr; }
};

}  // namespace crossflow
