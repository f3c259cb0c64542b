// Carries a receive-only station's datagrams to its satellite over any other path (docs/contacts.md).
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/core/time.hpp"
#include "base/core/units.hpp"
#include "base/wire/datagram_sink.hpp"
#include "mesh/forwarding/routed_message.hpp"

namespace crossflow {

/// A node's ID and one of its ports.
using TerminalId = std::uint64_t;
constexpr TerminalId make_terminal_id(NodeId node, PortIndex port) { return std::uint64_t{node} << 32 | port; }

/// What a tunnel may carry. It is enough for the feedback about 1 Gbit/s.
inline constexpr Rate kMaxTunnelRate = 0.128_mbps;

/// The satellite's end. Beacons on the downlink tell the station whom it hears, and requests give it a current route.
class TunnelRequester {
 public:
  TunnelRequester(NodeId node, PortIndex port, TimePoint now) : node_(node), port_(port), send_time_(now) {}

  /// An inactive requester sends rarely, only to find a link that is not planned.
  void set_active(bool is_active, TimePoint now) {
    if (!std::exchange(is_active_, is_active) && is_active) send_time_ = now;
  }
  /// When due, sends a beacon and returns the request, which the caller sends toward an uplink if it has one.
  std::optional<RoutedMessage> poll_transmit(TimePoint now, DatagramSink& sink);
  [[nodiscard]] TimePoint get_wake_time() const { return send_time_; }

 private:
  NodeId node_;
  PortIndex port_;
  TimePoint send_time_;
  bool is_active_ = false;
};

/// The station's end: the sink of a receive-only port. Neither beacons nor requests are trusted. They only steer
/// datagrams that the link's own handshake and keys protect.
class TunnelSink final : public DatagramSink {
 public:
  /// A beacon of another terminal takes effect once the current one has not been heard for a while.
  void handle_beacon(ByteView datagram, TimePoint now);
  [[nodiscard]] std::optional<TerminalId> get_detected_terminal(TimePoint now) const;
  /// Takes the route of `request` if it is for the heard terminal, and returns whether it is.
  bool accept_request(const RoutedMessage& request, TimePoint now);
  [[nodiscard]] Rate get_rate() const;

  MutableByteView append_datagram(PortIndex port, std::size_t size) override;
  /// Removes the appended datagrams. Adds them to `replies` unless there is no recent route.
  void take_replies(std::vector<RoutedMessage>& replies, TimePoint now);

 private:
  TerminalId terminal_ = 0;
  TimePoint beacon_time_ = TimePoint::min();
  ReturnRoute route_;
  TimePoint route_time_ = TimePoint::min();
  std::vector<Bytes> datagrams_;
};

}  // namespace crossflow
