#include "base/wire/control_packet.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

namespace crossflow {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr unsigned kProbeFlag = 1;
constexpr unsigned kFeedbackFlag = 2;
constexpr unsigned kTruncatedFlag = 4;
constexpr unsigned kEpochFlag = 8;
constexpr unsigned kFeaturesFlag = 16;
constexpr unsigned kContinuationFlag = 32;
constexpr std::size_t kControlFlagBytes = 1;
/// In place of a fragment's channel, this byte or a higher one makes the rest of the packet padding.
constexpr std::uint8_t kPaddingByte = 0x7f;

/// Defines the field order for both the writer and the reader.
void visit_feedback(auto& feedback, auto& visitor) {
  visitor.visit_fields(feedback.highest_packet_number, feedback.missing_packet_count, feedback.gap_count,
                       feedback.arrival_microseconds, feedback.delay_microseconds, feedback.pair_count,
                       feedback.pair_nanoseconds, feedback.released_symbols, feedback.receive_limit,
                       feedback.unrepaired_symbols, feedback.short_packet_run);
  for (auto& channel : feedback.channels) visitor.visit_fields(channel.next_sequence, channel.received_mask);
  visitor.visit_fields(feedback.first_handoff_id, feedback.handoff_reports);
}

void visit_fragment(auto& fragment, auto& visitor) {
  visitor.visit_fields(fragment.channel_index, fragment.sequence, fragment.bytes);
}

class FieldWriter {
 public:
  explicit FieldWriter(std::uint8_t* output) : position_(output) {}

  void visit_fields(const auto&... fields) { (write_field(fields), ...); }
  [[nodiscard]] std::uint8_t* get_position() const { return position_; }

 private:
  void write_field(std::uint64_t value) { position_ = CodedOutputStream::WriteVarint64ToArray(value, position_); }
  void write_field(ByteView bytes) {
    write_field(bytes.size());
    position_ = std::copy(bytes.begin(), bytes.end(), position_);
  }

  std::uint8_t* position_;
};

class FieldReader {
 public:
  explicit FieldReader(ByteView input) : input_(input), stream_(input.data(), static_cast<int>(input.size())) {}

  void visit_fields(auto&... fields) { is_valid_ = is_valid_ && (read_field(fields) && ...); }
  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] ByteView get_remainder() const {
    return input_.subspan(static_cast<std::size_t>(stream_.CurrentPosition()));
  }

 private:
  bool read_field(std::uint32_t& value) { return stream_.ReadVarint32(&value); }
  bool read_field(std::uint64_t& value) { return stream_.ReadVarint64(&value); }
  bool read_field(ByteView& bytes) {
    std::uint64_t size = 0;
    if (!read_field(size) || size > get_remainder().size()) return false;
    bytes = get_remainder().first(size);
    return stream_.Skip(static_cast<int>(size));
  }

  ByteView input_;
  CodedInputStream stream_;
  bool is_valid_ = true;
};

bool read_packet(ByteView plaintext, ControlPacket& packet) {
  if (plaintext.empty()) return false;
  const unsigned flags = plaintext[0];
  FieldReader reader(plaintext.subspan(kControlFlagBytes));
  packet.is_probe = (flags & kProbeFlag) != 0;
  if ((flags & kEpochFlag) != 0) reader.visit_fields(packet.handoff_epoch);
  if ((flags & kFeaturesFlag) != 0) reader.visit_fields(packet.features.emplace());
  if ((flags & kFeedbackFlag) != 0) {
    visit_feedback(packet.feedback.emplace(), reader);
    packet.feedback->is_truncated = (flags & kTruncatedFlag) != 0;
    if ((flags & kContinuationFlag) != 0) reader.visit_fields(packet.feedback->skipped_handoffs);
  }
  while (reader.is_valid() && !reader.get_remainder().empty() && reader.get_remainder()[0] < kPaddingByte) {
    if (packet.fragment_count == kMaxFragmentsPerPacket) return false;
    visit_fragment(packet.fragments[packet.fragment_count++], reader);
  }
  return reader.is_valid();
}

}  // namespace

std::size_t encode_control_packet(const ControlPacket& packet, std::uint8_t* output) {
  output[0] = (packet.is_probe ? kProbeFlag : 0) | (packet.feedback ? kFeedbackFlag : 0) |
              (packet.feedback && packet.feedback->is_truncated ? kTruncatedFlag : 0) |
              (packet.handoff_epoch != 0 ? kEpochFlag : 0) | (packet.features ? kFeaturesFlag : 0);
  FieldWriter writer(output + kControlFlagBytes);
  if (packet.handoff_epoch != 0) writer.visit_fields(packet.handoff_epoch);
  if (packet.features) writer.visit_fields(*packet.features);
  if (packet.feedback) visit_feedback(*packet.feedback, writer);
  if (packet.feedback && packet.feedback->skipped_handoffs > 0) {
    output[0] |= kContinuationFlag;
    writer.visit_fields(packet.feedback->skipped_handoffs);
  }
  for (const MessageFragment& fragment : packet.get_fragments()) visit_fragment(fragment, writer);
  const std::size_t size = std::max(static_cast<std::size_t>(writer.get_position() - output), packet.padded_bytes);
  std::fill(writer.get_position(), output + size, kPaddingByte);
  return size;
}

std::optional<ControlPacket> parse_control_packet(ByteView plaintext) {
  std::optional<ControlPacket> packet(std::in_place);
  if (!read_packet(plaintext, *packet)) packet.reset();
  return packet;
}

}  // namespace crossflow
