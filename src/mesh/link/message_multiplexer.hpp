// Carries all message channels of a session in its control packets.
#pragma once

#include <algorithm>
#include <array>

#include "mesh/link/message_channel.hpp"

namespace crossflow {

class MessageMultiplexer {
 public:
  MessageMultiplexer(PortIndex port, LinkObserver& observer, LinkCounters& counters)
      : observer_(observer), counters_(counters), port_(port) {}

  /// Sizes the queues and the fragments in link time.
  void set_link_rate(Rate rate) { link_rate_ = rate; }
  /// Returns false if the channel's queue is full or `message` exceeds kMaxLinkMessageBytes.
  bool add_message(MessageChannel channel, ByteView message);
  /// Adds fragments whose encoding has at most `free_bytes`. Returns the size of their contents.
  std::size_t add_fragments(ControlPacket& packet, std::size_t free_bytes, std::uint64_t packet_number);
  void repeat_oldest_fragments();

  /// Passes each complete message to the observer. Ignores and counts a fragment of an unknown channel.
  void handle_fragment(const MessageFragment& fragment, TimePoint now);
  void handle_feedback(const Feedback& feedback);
  void fill_feedback(Feedback& feedback) const;

  [[nodiscard]] bool has_fragment() const { return std::ranges::any_of(senders_, &MessageSender::has_fragment); }
  [[nodiscard]] bool is_blocked() const { return std::ranges::any_of(senders_, &MessageSender::is_blocked); }
  [[nodiscard]] ByteCount get_queued_bytes(MessageChannel channel) const {
    return senders_[static_cast<std::size_t>(channel)].get_queued_bytes();
  }

 private:
  std::array<MessageSender, kMessageChannelCount> senders_;
  std::array<MessageReceiver, kMessageChannelCount> receivers_;
  std::size_t first_channel_index_ = 0;  // Rotates, so that no channel starves another.
  Rate link_rate_;
  LinkObserver& observer_;
  LinkCounters& counters_;
  PortIndex port_;
};

}  // namespace crossflow
