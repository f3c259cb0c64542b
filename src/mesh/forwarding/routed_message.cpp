#include "mesh/forwarding/routed_message.hpp"

#include "mesh/forwarding/routed_message.pb.h"

namespace crossflow {

std::optional<PortIndex> RoutedMessage::pop_return_port() {
  if (route.arrival_ports.empty()) return std::nullopt;
  const PortIndex port = route.arrival_ports.back();
  route.arrival_ports.pop_back();
  return port;
}

Bytes encode_routed_message(const RoutedMessage& message) {
  routed::Message encoded;
  encoded.set_source(message.route.source);
  encoded.mutable_arrival_ports()->Add(message.route.arrival_ports.begin(), message.route.arrival_ports.end());
  for (const GroundQuery& query : message.queries) {
    routed::Query& encoded_query = *encoded.add_queries();
    encoded_query.set_address(query.destination.value);
    encoded_query.set_is_node_id(query.destination.is_node_id);
    encoded_query.set_payload(std::string(as_string_view(query.payload)));
  }
  if (message.is_request() && message.route.uplink) {
    encoded.set_uplink_id(message.route.uplink->uplink_id);
    encoded.set_uplink_bytes_per_second(message.route.uplink->bytes_per_second);
  }
  if (message.tunnel_port) encoded.set_tunnel_port(*message.tunnel_port);
  encoded.set_reply(std::string(as_string_view(message.reply_payload)));
  return to_bytes(as_byte_view(encoded.SerializeAsString()));
}

Result<RoutedMessage> decode_routed_message(ByteView bytes, PortIndex arrival_port) {
  routed::Message encoded;
  if (!encoded.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::Corrupt, "routed message of {} bytes is malformed", bytes.size());
  }
  RoutedMessage message{.route = {encoded.source(), {encoded.arrival_ports().begin(), encoded.arrival_ports().end()}},
                        .reply_payload = to_bytes(as_byte_view(encoded.reply()))};
  if (encoded.uplink_bytes_per_second() > 0)
    message.route.uplink = {encoded.uplink_id(), encoded.uplink_bytes_per_second()};
  if (encoded.has_tunnel_port()) message.tunnel_port = encoded.tunnel_port();
  for (const routed::Query& query : encoded.queries()) {
    message.queries.push_back({{query.address(), query.is_node_id()}, to_bytes(as_byte_view(query.payload()))});
  }
  if (message.is_request()) message.route.arrival_ports.push_back(arrival_port);
  if (message.route.arrival_ports.size() > kMaxRouteLength) {
    return make_error(ErrorCode::InvalidArgument, "route has {} hops, limit is {}", message.route.arrival_ports.size(),
                      kMaxRouteLength);
  }
  return message;
}

}  // namespace crossflow
