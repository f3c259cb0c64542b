#include "tests/fuzz/targets/message_mutator.hpp"

#include <fmt/format.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <cmath>

#include "base/wire/little_endian.hpp"

namespace crossflow {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;
using Edit = MessageMutator::Edit;

enum Operation : std::uint8_t { kOverwriteBytes, kRemove, kDuplicate, kSetValue, kSetSpecialValue, kOperationCount };

constexpr std::string_view kDigits = "0123456789";
constexpr double kSpecialValues[] = {0, -1, 0.5, 1e-9, 1e-320, 1e9, 1e19, 1e308, INFINITY, NAN};

double select_special_value(const Edit& edit) { return kSpecialValues[edit.value % std::size(kSpecialValues)]; }

std::string encode_varint(std::uint64_t value) {
  std::array<std::uint8_t, 10> buffer;
  return {buffer.data(), CodedOutputStream::WriteVarint64ToArray(value, buffer.data())};
}

struct ProtobufField {
  std::uint32_t tag = 0;
  std::string value;  ///< Without a length prefix.

  [[nodiscard]] WireFormatLite::WireType get_type() const { return WireFormatLite::GetTagWireType(tag); }
  [[nodiscard]] bool has_length() const { return get_type() == WireFormatLite::WIRETYPE_LENGTH_DELIMITED; }
};

/// Returns no fields unless all of `message` is in the wire format.
std::vector<ProtobufField> split_fields(const std::string& message) {
  std::vector<ProtobufField> fields;
  CodedInputStream stream(as_byte_view(message).data(), static_cast<int>(message.size()));
  while (stream.CurrentPosition() < std::ssize(message)) {
    ProtobufField& field = fields.emplace_back(stream.ReadTag());
    int length = 0;
    if (field.has_length() && !stream.ReadVarintSizeAsInt(&length)) return {};
    const int offset = stream.CurrentPosition();
    if (!(field.has_length() ? stream.Skip(length) : WireFormatLite::SkipField(&stream, field.tag))) return {};
    field.value = message.substr(offset, stream.CurrentPosition() - offset);
  }
  return fields;
}

void overwrite_bytes(std::string& message, std::size_t offset, std::uint64_t value, std::size_t max_bytes) {
  std::memcpy(&message[offset], &value, std::min(max_bytes, message.size() - offset));
}

/// Replaces the next decimal number of a text, or else one byte with a varint, as in a packed field.
void replace_number(std::string& message, std::size_t offset, const Edit& edit) {
  const bool is_text = std::ranges::all_of(message, [](unsigned char byte) { return byte >= '\t' && byte < 0x7f; });
  const std::size_t digit_offset = message.find_first_of(kDigits, offset);
  if (!is_text || digit_offset == std::string::npos) {
    message.replace(offset, 1, encode_varint(edit.value));
    return;
  }
  const std::size_t begin = message.find_last_not_of(kDigits, digit_offset) + 1;
  message.replace(
      begin, message.find_first_not_of(kDigits, begin) - begin,
      edit.operation == kSetValue ? fmt::to_string(edit.value) : fmt::to_string(select_special_value(edit)));
}

void edit_bytes(std::string& message, const Edit& edit) {
  const std::size_t offset = edit.position % std::max<std::size_t>(message.size(), 1);
  if (edit.operation == kOverwriteBytes) {
    overwrite_bytes(message, offset, edit.value, std::size_t{1} << (edit.position >> 14));
  } else if (edit.operation == kRemove) {
    message.erase(offset, edit.value);
  } else if (edit.operation == kDuplicate) {
    message.insert(offset, message.substr(offset, edit.value));
  } else {
    replace_number(message, offset, edit);
  }
}

void apply_edit(std::string& message, Edit edit) {
  std::vector<ProtobufField> fields = split_fields(message);
  if (fields.empty() || edit.operation == kOverwriteBytes) return edit_bytes(message, edit);

  const auto field = fields.begin() + static_cast<std::ptrdiff_t>(edit.position % fields.size());
  edit.position /= fields.size();
  if (field->has_length() && (edit.operation >= kSetValue || edit.position % 5 != 0)) {
    apply_edit(field->value, edit);
  } else if (edit.operation == kRemove) {
    fields.erase(field);
  } else if (edit.operation == kDuplicate) {
    fields.push_back(*field);
  } else if (field->get_type() == WireFormatLite::WIRETYPE_VARINT) {
    field->value = encode_varint(edit.value);
  } else {
    const auto special_bits = std::bit_cast<std::uint64_t>(select_special_value(edit));
    overwrite_bytes(field->value, 0, edit.operation == kSetValue ? edit.value : special_bits, sizeof(edit.value));
  }

  message.clear();
  for (const ProtobufField& entry : fields) {
    message += encode_varint(entry.tag) + (entry.has_length() ? encode_varint(entry.value.size()) : "") + entry.value;
  }
}

}  // namespace

std::vector<Edit> MessageMutator::take_due_edits() {
  std::vector<Edit> edits;
  while (script_.size() >= kEditBytes && skipped_count_ >= script_[0] % (max_skip_count_ + 1)) {
    // Half of the values are from -2 to 13. The others add that to a power of two.
    const std::uint64_t power = script_[4] < 128 ? 0 : std::uint64_t{1} << (script_[4] % 64);
    edits.push_back({static_cast<unsigned>(script_[1] % kOperationCount),
                     load_little_endian<std::uint16_t>(&script_[2]), power + script_[5] % 16 - 2});
    script_ = script_.subspan(kEditBytes);
    skipped_count_ = 0;
  }
  ++skipped_count_;
  return edits;
}

void MessageMutator::mutate_text(std::string& text) {
  constexpr std::size_t kMaxMessageBytes = 1 << 20;  // Each duplication can double the size.
  for (const Edit& edit : take_due_edits()) {
    if (text.size() < kMaxMessageBytes) apply_edit(text, edit);
  }
}

void MessageMutator::mutate_message(Bytes& message) {
  std::string text(as_string_view(message));
  mutate_text(text);
  message = to_bytes(as_byte_view(text));
}

}  // namespace crossflow
