#include "node/common/return_tunnel.hpp"

#include <algorithm>

#include "base/wire/little_endian.hpp"
#include "base/wire/packet.hpp"

namespace crossflow {
namespace {

/// A broken route costs this much feedback, which is less than makes a link silent.
constexpr Duration kRequestInterval = 150ms;
constexpr Duration kInactiveRequestInterval = 1s;
constexpr Duration kTakeoverDelay = 3 * kRequestInterval;
/// Outlasts a long fade.
constexpr Duration kTunnelTimeout = 10s;
constexpr std::size_t kBeaconBytes = 1 + sizeof(TerminalId);

}  // namespace

std::optional<RoutedMessage> TunnelRequester::poll_transmit(TimePoint now, DatagramSink& sink) {
  if (now < send_time_) return std::nullopt;
  send_time_ = now + (is_active_ ? kRequestInterval : kInactiveRequestInterval);
  const MutableByteView beacon = sink.append_datagram(port_, kBeaconBytes);
  beacon[0] = encode_packet_type(PacketType::Beacon);
  store_little_endian<TerminalId>(&beacon[1], make_terminal_id(node_, port_));
  return RoutedMessage{.route = {.source = node_}, .tunnel_port = port_};
}

void TunnelSink::handle_beacon(ByteView datagram, TimePoint now) {
  if (datagram.size() != kBeaconBytes) return;
  const auto terminal = load_little_endian<TerminalId>(&datagram[1]);
  if (terminal != terminal_) {
    if (now < beacon_time_ + kTakeoverDelay) return;
    route_time_ = TimePoint::min();
  }
  terminal_ = terminal;
  beacon_time_ = now;
}

std::optional<TerminalId> TunnelSink::get_detected_terminal(TimePoint now) const {
  return now < beacon_time_ + kTunnelTimeout ? std::optional(terminal_) : std::nullopt;
}

bool TunnelSink::accept_request(const RoutedMessage& request, TimePoint now) {
  if (get_detected_terminal(now) != make_terminal_id(request.route.source, *request.tunnel_port)) return false;
  route_ = request.route;
  route_time_ = now;
  return true;
}

Rate TunnelSink::get_rate() const {
  return route_.uplink ? std::min(Rate::from_bytes_per_second(route_.uplink->bytes_per_second), kMaxTunnelRate)
                       : kMaxTunnelRate;
}

MutableByteView TunnelSink::append_datagram(PortIndex /*port*/, std::size_t size) {
  return datagrams_.emplace_back(size);
}

void TunnelSink::take_replies(std::vector<RoutedMessage>& replies, TimePoint now) {
  for (Bytes& datagram : std::exchange(datagrams_, {})) {
    if (now < route_time_ + kTunnelTimeout)
      replies.push_back({route_, {}, std::move(datagram), static_cast<PortIndex>(terminal_)});
  }
}

}  // namespace crossflow
