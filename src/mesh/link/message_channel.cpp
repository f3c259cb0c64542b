#include "mesh/link/message_channel.hpp"

#include "base/wire/little_endian.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kLengthPrefixBytes = sizeof(std::uint32_t);

/// Erases the bytes before `offset` once they are half of `buffer`, which keeps the cost for each byte constant.
void compact_buffer(Bytes& buffer, std::size_t& offset) {
  if (2 * offset < buffer.size()) return;
  buffer.erase(buffer.begin(), buffer.begin() + static_cast<std::ptrdiff_t>(offset));
  offset = 0;
}

}  // namespace

void MessageSender::add_message(ByteView message) {
  const std::size_t offset = unsent_bytes_.size();
  unsent_bytes_.resize(offset + kLengthPrefixBytes);
  store_little_endian<std::uint32_t>(&unsent_bytes_[offset], static_cast<std::uint32_t>(message.size()));
  unsent_bytes_.insert(unsent_bytes_.end(), message.begin(), message.end());
  queued_bytes_ += kLengthPrefixBytes + message.size();
}

std::optional<MessageFragment> MessageSender::take_fragment(std::size_t max_bytes, std::size_t max_new_bytes,
                                                            std::uint64_t packet_number) {
  if (!has_fragment()) return std::nullopt;
  std::size_t index = fragments_.size();
  if (lost_mask_ != 0) {
    index = static_cast<std::size_t>(std::countr_zero(lost_mask_));
    if (fragments_[index].bytes.size() > max_bytes) return std::nullopt;
    lost_mask_ &= lost_mask_ - 1;
    ++fragments_[index].repetition_count;
  } else {
    const std::size_t size = std::min({max_bytes, max_new_bytes, unsent_bytes_.size() - unsent_offset_});
    fragments_.push_back({to_bytes(ByteView(unsent_bytes_).subspan(unsent_offset_, size))});
    unsent_offset_ += size;
    compact_buffer(unsent_bytes_, unsent_offset_);
  }
  fragments_[index].packet_number = packet_number;
  return MessageFragment{.sequence = first_sequence_ + static_cast<std::uint32_t>(index),
                         .bytes = fragments_[index].bytes};
}

void MessageSender::handle_acknowledgement(const FragmentAcknowledgement& acknowledgement,
                                           std::uint64_t highest_packet_number) {
  const std::uint32_t delivered_count = acknowledgement.next_sequence - first_sequence_;
  if (fragments_.empty() || delivered_count > fragments_.size()) return;
  for (std::size_t index = 0; index < delivered_count; ++index) queued_bytes_ -= fragments_[index].bytes.size();
  fragments_.erase(fragments_.begin(), fragments_.begin() + delivered_count);
  first_sequence_ = acknowledgement.next_sequence;

  lost_mask_ = 0;
  if (delivered_count > 0) {
    for (SentFragment& fragment : fragments_) fragment.repetition_count = 0;
  }
  if (is_blocked()) return;
  for (std::size_t index = 0; index < fragments_.size(); ++index) {
    if (fragments_[index].packet_number <= highest_packet_number) lost_mask_ |= std::uint64_t{1} << index;
  }
  lost_mask_ &= ~acknowledgement.received_mask;
}

void MessageSender::repeat_oldest_fragment() {
  if (!fragments_.empty()) lost_mask_ |= 1;
}

void MessageReceiver::add_fragment(const MessageFragment& fragment) {
  const std::uint32_t index = fragment.sequence - acknowledgement_.next_sequence;
  if (index >= MessageSender::kWindowFragments || is_malformed_) return;
  if (index > 0) {
    acknowledgement_.received_mask |= std::uint64_t{1} << index;
    early_fragments_.try_emplace(fragment.sequence, fragment.bytes.begin(), fragment.bytes.end());
    return;
  }
  append_to_stream(fragment.bytes);
  while ((acknowledgement_.received_mask & 1) != 0) {
    append_to_stream(early_fragments_.extract(acknowledgement_.next_sequence).mapped());
  }
}

void MessageReceiver::append_to_stream(ByteView bytes) {
  compact_buffer(stream_, stream_offset_);
  stream_.insert(stream_.end(), bytes.begin(), bytes.end());
  ++acknowledgement_.next_sequence;
  acknowledgement_.received_mask >>= 1;
}

std::optional<Bytes> MessageReceiver::take_message() {
  const ByteView unread = ByteView(stream_).subspan(stream_offset_);
  if (unread.size() < kLengthPrefixBytes) return std::nullopt;
  const std::size_t size = load_little_endian<std::uint32_t>(unread.data());
  is_malformed_ = size > kMaxLinkMessageBytes;
  if (is_malformed_ || unread.size() < kLengthPrefixBytes + size) return std::nullopt;
  stream_offset_ += kLengthPrefixBytes + size;
  return to_bytes(unread.subspan(kLengthPrefixBytes, size));
}

}  // namespace crossflow
