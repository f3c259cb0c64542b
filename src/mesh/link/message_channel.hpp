// The two ends of one reliable, ordered message channel: a byte stream of length-prefixed messages, cut into fragments.
#pragma once

#include <map>
#include <vector>

#include "base/wire/control_packet.hpp"
#include "mesh/link/link_types.hpp"

namespace crossflow {

static_assert(kMessageChannelCount == kWireChannelCount);

class MessageSender {
 public:
  void add_message(ByteView message);
  /// Returns a lost or new fragment of at most `max_bytes`, which must be positive, for the packet `packet_number`. The
  /// view is valid until handle_acknowledgement(). The caller sets channel_index. A new fragment also has at most
  /// `max_new_bytes`, which must be positive too.
  std::optional<MessageFragment> take_fragment(std::size_t max_bytes, std::size_t max_new_bytes,
                                               std::uint64_t packet_number);
  /// An unacknowledged fragment of a packet up to `highest_packet_number` is lost.
  void handle_acknowledgement(const FragmentAcknowledgement& acknowledgement, std::uint64_t highest_packet_number);
  /// Treats the oldest unacknowledged fragment as lost, which saves a round trip when feedback is overdue.
  void repeat_oldest_fragment();

  [[nodiscard]] bool has_fragment() const {
    return lost_mask_ != 0 || (!unsent_bytes_.empty() && fragments_.size() < kWindowFragments);
  }
  /// True if the oldest fragment is lost every time, although later packets arrive. Only repeat_oldest_fragment()
  /// then causes a retransmission.
  [[nodiscard]] bool is_blocked() const {
    return !fragments_.empty() && fragments_.front().repetition_count >= kMaxRepetitionCount;
  }
  /// Returns the bytes that are unsent or unacknowledged.
  [[nodiscard]] std::size_t get_queued_bytes() const { return queued_bytes_; }

  /// The width of FragmentAcknowledgement::received_mask.
  static constexpr std::size_t kWindowFragments = 64;

 private:
  /// At 60% loss, one in 12 million fragments is lost this often.
  static constexpr unsigned kMaxRepetitionCount = 32;

  struct SentFragment {
    Bytes bytes;
    std::uint64_t packet_number = 0;
    unsigned repetition_count = 0;  // Since the channel last made progress.
  };

  std::uint64_t lost_mask_ = 0;  // Bit i refers to fragments_[i].
  Bytes unsent_bytes_;
  std::vector<SentFragment> fragments_;
  std::size_t unsent_offset_ = 0;
  std::size_t queued_bytes_ = 0;
  std::uint32_t first_sequence_ = 0;  // Of fragments_.front().
};

class MessageReceiver {
 public:
  /// Ignores duplicates and fragments outside the window. Call take_message() until nullopt afterwards.
  void add_fragment(const MessageFragment& fragment);
  std::optional<Bytes> take_message();

  [[nodiscard]] const FragmentAcknowledgement& get_acknowledgement() const { return acknowledgement_; }

 private:
  void append_to_stream(ByteView bytes);

  FragmentAcknowledgement acknowledgement_;
  Bytes stream_;
  std::size_t stream_offset_ = 0;
  std::map<std::uint32_t, Bytes> early_fragments_;  // By sequence number.
  bool is_malformed_ = false;  // A length exceeded kMaxLinkMessageBytes, so nothing more is accepted.
};

}  // namespace crossflow
