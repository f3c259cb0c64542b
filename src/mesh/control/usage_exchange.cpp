#include "mesh/control/usage_exchange.hpp"

#include "base/wire/protobuf_bytes.hpp"
#include "mesh/control/message_codec.hpp"
#include "mesh/control/neighbor_table.hpp"
#include "mesh/control/state_codec.hpp"

namespace crossflow {
namespace {

/// Replies take at most this part of a link, because uplinks are narrow and receipts matter more.
constexpr double kMaxReplyLoad = 0.2;

/// A table of 3,000 tenants fits in one part. Returns an empty message for any other.
control::Message parse_single_part(ByteView part) {
  if (part.empty() || part[0] != 0) return {};
  Result<control::Message> message = parse_control_message(part.subspan(1));
  return message ? std::move(*message) : control::Message();
}

Bytes encode_single_part(const control::Message& message) {
  Bytes bytes = encode_protobuf(message);
  bytes.insert(bytes.begin(), 0);
  return bytes;
}

PortIndex pop_return_port(control::Usage& reply) {
  const PortIndex port = reply.route(reply.route_size() - 1);
  reply.mutable_route()->RemoveLast();
  return port;
}

}  // namespace

void relay_usage(PortIndex arrival_port, std::optional<PortIndex> ground_port, const NeighborTable& neighbors,
                 ControlChannels& channels, control::Message& message, std::map<PortIndex, TimePoint>& reply_times,
                 TimePoint now) {
  for (control::Usage& request : *message.mutable_usage_requests()) {
    if (!ground_port || channels.is_congested(*ground_port) || request.route_size() > int{kMaxRouteDistance}) continue;
    request.add_route(arrival_port);
    channels.get_message(*ground_port).add_usage_requests()->Swap(&request);
  }
  message.clear_usage_requests();

  google::protobuf::RepeatedPtrField<control::Usage> replies;
  replies.Swap(message.mutable_usage_replies());
  for (control::Usage& reply : replies) {
    if (reply.route().empty()) {
      message.add_usage_replies()->Swap(&reply);
      continue;
    }
    const PortIndex port = pop_return_port(reply);
    if (port >= neighbors.get_neighbors().size() || channels.is_congested(port)) continue;
    const ControlNeighbor& neighbor = neighbors.get_neighbors()[port];
    if (!neighbor.is_ground_node) {
      if (neighbor.capacity == 0) continue;
      const Duration min_interval =
          from_seconds(std::min(static_cast<double>(reply.ByteSizeLong()) / (kMaxReplyLoad * neighbor.capacity),
                                to_seconds(kMaxRoundPeriod)));
      if (min_interval > decode_milliseconds(reply.interval_ms())) {
        // The link carries only some of the replies, so each must stay valid for longer.
        TimePoint& reply_time = reply_times.try_emplace(port, now).first->second;
        if (now < reply_time) continue;
        reply_time = now + min_interval;
        reply.set_interval_ms(encode_milliseconds(min_interval));
      }
    }
    channels.get_message(port).add_usage_replies()->Swap(&reply);
  }
}

std::vector<std::pair<PortIndex, Bytes>> relay_ground_usage(PortIndex arrival_port, std::optional<PortIndex> owner_port,
                                                            std::size_t port_count, ByteView part) {
  control::Message message = parse_single_part(part);
  std::map<PortIndex, control::Message> messages;
  for (control::Usage& request : *message.mutable_usage_requests()) {
    if (!owner_port || request.route_size() > int{kMaxRouteDistance}) continue;
    request.add_route(arrival_port);
    messages[*owner_port].add_usage_requests()->Swap(&request);
  }
  for (control::Usage& reply : *message.mutable_usage_replies()) {
    if (reply.route().empty()) continue;
    if (const PortIndex port = pop_return_port(reply); port < port_count)
      messages[port].add_usage_replies()->Swap(&reply);
  }
  std::vector<std::pair<PortIndex, Bytes>> parts;
  parts.reserve(messages.size());
  for (const auto& [port, relayed] : messages) parts.emplace_back(port, encode_single_part(relayed));
  return parts;
}

std::optional<Bytes> UsageAggregator::handle_message(ByteView part, TimePoint now) {
  const control::Message message = parse_single_part(part);
  control::Message answer;
  for (const control::Usage& request : message.usage_requests()) {
    std::set<MemberId> members(request.members().begin(), request.members().end());
    members.insert(request.sender());
    // Groups are disjoint, so an entry with one of these members is outdated, whether the groups have merged or split.
    std::erase_if(groups_, [&](const Entry& entry) {
      return entry.expiry_time <= now ||
             std::ranges::any_of(entry.members, [&](MemberId member) { return members.contains(member); });
    });
    UsageMap sums;
    for (const Entry& entry : groups_) {
      for (const auto& [key, usage] : entry.usage) {
        sums[key].limited_flow_count += usage.limited_flow_count;
        sums[key].satisfied_fraction += usage.satisfied_fraction;
      }
    }
    control::Usage& reply = *answer.add_usage_replies();
    *reply.mutable_route() = request.route();
    reply.set_interval_ms(request.interval_ms());
    *reply.mutable_table() = encode_usage(sums);
    if (groups_.size() < kMaxDomains)
      groups_.push_back(
          {members, decode_usage(request.table()), now + kValidPeriods * decode_milliseconds(request.interval_ms())});
  }
  if (answer.usage_replies().empty()) return std::nullopt;
  return encode_single_part(answer);
}

}  // namespace crossflow
