#include "mesh/link/message_multiplexer.hpp"

namespace crossflow {
namespace {

/// A channel refuses messages while it holds this much link time, within these bounds.
constexpr Duration kQueueTime = 2s;
constexpr ByteCount kMinQueueBytes = 2 << 10;
constexpr ByteCount kMaxQueueBytes = 1 << 20;
/// The fragments of one packet delay the next feedback by this much link time, unless that is below the minimum size.
constexpr Duration kPacketTime = 100ms;
constexpr ByteCount kMinPacketBytes = 256;

}  // namespace

bool MessageMultiplexer::add_message(MessageChannel channel, ByteView message) {
  const ByteCount max_queued_bytes = std::clamp(link_rate_ * kQueueTime, kMinQueueBytes, kMaxQueueBytes);
  if (message.size() > kMaxLinkMessageBytes || get_queued_bytes(channel) >= max_queued_bytes) return false;
  senders_[static_cast<std::size_t>(channel)].add_message(message);
  return true;
}

std::size_t MessageMultiplexer::add_fragments(ControlPacket& packet, std::size_t free_bytes,
                                              std::uint64_t packet_number) {
  const ByteCount target_bytes = std::max(link_rate_ * kPacketTime, kMinPacketBytes);
  const std::size_t first_index = first_channel_index_;
  std::size_t fragment_bytes = 0;
  for (std::size_t offset = 0; offset < kMessageChannelCount; ++offset) {
    const std::size_t channel_index = (first_index + offset) % kMessageChannelCount;
    while (packet.fragment_count < kMaxFragmentsPerPacket && free_bytes > kMaxFragmentHeaderBytes &&
           fragment_bytes < target_bytes) {
      std::optional<MessageFragment> fragment = senders_[channel_index].take_fragment(
          free_bytes - kMaxFragmentHeaderBytes, target_bytes - fragment_bytes, packet_number);
      if (!fragment) break;
      fragment->channel_index = static_cast<std::uint32_t>(channel_index);
      packet.fragments[packet.fragment_count++] = *fragment;
      fragment_bytes += fragment->bytes.size();
      free_bytes -= kMaxFragmentHeaderBytes + fragment->bytes.size();
    }
  }
  if (packet.fragment_count > 0) first_channel_index_ = packet.fragments[0].channel_index + 1;
  return fragment_bytes;
}

void MessageMultiplexer::repeat_oldest_fragments() {
  for (MessageSender& sender : senders_) sender.repeat_oldest_fragment();
}

void MessageMultiplexer::handle_fragment(const MessageFragment& fragment, TimePoint now) {
  if (fragment.channel_index >= kMessageChannelCount) {
    ++counters_.unknown_packets;
    return;
  }
  MessageReceiver& receiver = receivers_[fragment.channel_index];
  receiver.add_fragment(fragment);
  while (std::optional<Bytes> message = receiver.take_message())
    observer_.on_message(port_, static_cast<MessageChannel>(fragment.channel_index), std::move(*message), now);
}

void MessageMultiplexer::handle_feedback(const Feedback& feedback) {
  for (std::size_t index = 0; index < kMessageChannelCount; ++index)
    senders_[index].handle_acknowledgement(feedback.channels[index], feedback.highest_packet_number);
}

void MessageMultiplexer::fill_feedback(Feedback& feedback) const {
  std::ranges::transform(receivers_, feedback.channels.begin(), &MessageReceiver::get_acknowledgement);
}

}  // namespace crossflow
