// Converts between Protocol Buffers messages and bytes.
#pragma once

#include <string>

#include "base/core/bytes.hpp"

namespace crossflow {

/// Returns the value for a `bytes` field.
inline std::string to_field(ByteView bytes) { return std::string(as_string_view(bytes)); }

template <typename Message>
Bytes encode_protobuf(const Message& message) {
  Bytes encoded(message.ByteSizeLong());
  if (!encoded.empty()) message.SerializeWithCachedSizesToArray(encoded.data());
  return encoded;
}

template <typename Message>
Result<Message> parse_protobuf(ByteView encoded) {
  Message message;
  if (message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) return message;
  return make_error(ErrorCode::Corrupt, "{} bytes are not a valid {}", encoded.size(), message.GetTypeName());
}

}  // namespace crossflow
