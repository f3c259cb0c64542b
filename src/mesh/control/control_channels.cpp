#include "mesh/control/control_channels.hpp"

#include <utility>

#include "base/wire/protobuf_bytes.hpp"
#include "mesh/control/message_codec.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxPartBytes = 32 << 10;
constexpr std::size_t kMaxMessageBytes = 8 << 20;
/// Two clocks drift apart by at most one part in this many.
constexpr int kClockDriftDivisor = 5000;

}  // namespace

Result<std::optional<control::Message>> ControlChannels::receive_part(PortIndex port, ByteView part,
                                                                      Duration min_transit_time, TimePoint now) {
  Channel& channel = channels_[port];
  Bytes bytes = std::exchange(channel.received_bytes, {});
  if (part.empty() || part[0] > 1 || bytes.size() + part.size() > kMaxMessageBytes)
    return make_error(ErrorCode::Corrupt, "control message part of {} bytes at offset {} is invalid", part.size(),
                      bytes.size());
  bytes.insert(bytes.end(), part.begin() + 1, part.end());
  if (part[0] == 1) {
    channel.received_bytes = std::move(bytes);
    return std::nullopt;
  }

  ASSIGN_OR_RETURN(control::Message message, parse_control_message(bytes));
  if (message.has_send_time()) {
    const Duration offset = now - decode_time(message.send_time());
    const Duration drift = (now - std::exchange(channel.receive_time, now)) / kClockDriftDivisor;
    channel.min_offset = channel.min_offset ? std::min(offset, *channel.min_offset + drift) : offset;
  }
  const std::int64_t shift = (channel.min_offset.value_or(Duration{}) - min_transit_time) / 1us;
  convert_times(message, [shift](std::int64_t time) { return std::clamp(time, -kMaxTimeCode, kMaxTimeCode) + shift; });
  return message;
}

control::Message& ControlChannels::get_message(PortIndex port) {
  std::unique_ptr<control::Message>& message = channels_[port].message;
  if (!message) message = std::make_unique<control::Message>();
  return *message;
}

bool ControlChannels::send_messages(ControlInputs& inputs, ControlCounters& counters, TimePoint now) {
  bool has_sent_all = true;
  for (PortIndex port = 0; port < channels_.size(); ++port) {
    std::list<Bytes>& parts = channels_[port].unsent_parts;
    if (const std::unique_ptr<control::Message> message = std::move(channels_[port].message)) {
      convert_times(*message, [&](std::int64_t time) {
        message->set_send_time(encode_time(now));
        return time;
      });
      const Bytes bytes = encode_protobuf(*message);
      for (ByteView rest = bytes; !rest.empty();) {
        const ByteView content = rest.first(std::min(rest.size(), kMaxPartBytes));
        rest = rest.subspan(content.size());
        Bytes& part = parts.emplace_back(1 + content.size(), rest.empty() ? 0 : 1);
        std::ranges::copy(content, part.begin() + 1);
      }
    }
    for (; !parts.empty() && inputs.send_message(port, parts.front(), now); parts.pop_front()) {
      ++counters.sent_messages;
      counters.sent_bytes += parts.front().size();
    }
    has_sent_all &= parts.empty();
  }
  return has_sent_all;
}

}  // namespace crossflow
