// The datagram I/O of all of a node's ports, as the event loop sees it.
#pragma once

#include <functional>
#include <vector>

#include "api/common/driver_statistics.hpp"
#include "base/wire/datagram_sink.hpp"

namespace crossflow {

struct DecryptedPackets;
struct ReceiveKey;

/// Takes the data packets that a network has decrypted. Link states the contracts.
class DecryptionTarget {
 public:
  virtual ~DecryptionTarget() = default;
  [[nodiscard]] virtual ReceiveKey get_receive_key(PortIndex port) const = 0;
  virtual void handle_decrypted_packets(PortIndex port, const DecryptedPackets& packets, TimePoint now) = 0;
};

class Network {
 public:
  /// A step reads at most this many full ReceiveSlots from a socket, so that a flood cannot starve the timers.
  static constexpr int kMaxReceiveCalls = 32;

  using DatagramHandler = std::function<void(PortIndex port, ByteView datagram, TimePoint arrival, TimePoint now)>;

  virtual ~Network() = default;

  /// Returns the descriptors that become readable when receive_datagrams() has work. Only a task can change them.
  [[nodiscard]] virtual std::vector<int> get_descriptors() const = 0;
  /// Returns the time at which receive_datagrams() has work even if no descriptor is readable.
  [[nodiscard]] virtual OptionalTime get_wake_time() const = 0;
  /// Allows receive_datagrams() to pass data packets to `target` instead of its handler.
  virtual void set_decryption_target(DecryptionTarget& /*target*/) {}
  /// Does not wait for datagrams.
  virtual void receive_datagrams(const WallClock& wall_clock, const DatagramHandler& handler) = 0;

  /// Returns the sink for one poll of the node. Call flush_datagrams() after the poll.
  virtual DatagramSink& get_sink(WallTime now) = 0;
  virtual void flush_datagrams() = 0;

  [[nodiscard]] virtual const NetworkCounters& get_counters() const = 0;
  [[nodiscard]] virtual DriverCounters get_driver_counters() const { return {}; }
};

}  // namespace crossflow
