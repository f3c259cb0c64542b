// Byte containers and views.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;
/// A SHA-256 value.
using Digest = std::array<std::uint8_t, 32>;

inline ByteView as_byte_view(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_string_view(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}
inline Bytes to_bytes(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

/// Returns lower-case hexadecimal digits.
std::string to_hex(ByteView bytes);
Result<Bytes> parse_hex(std::string_view text);
/// Fails unless `bytes` has exactly the size of a digest.
Result<Digest> to_digest(ByteView bytes);

}  // namespace crossflow
