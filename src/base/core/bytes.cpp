#include "base/core/bytes.hpp"

#include <algorithm>
#include <boost/algorithm/hex.hpp>

namespace crossflow {

std::string to_hex(ByteView bytes) {
  std::string text(2 * bytes.size(), '\0');
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), text.data());
  return text;
}

Result<Bytes> parse_hex(std::string_view text) {
  Bytes bytes(text.size() / 2);
  try {
    boost::algorithm::unhex(text.begin(), text.end(), bytes.data());
  } catch (const boost::algorithm::hex_decode_error&) {
    return make_error(ErrorCode::InvalidArgument, "'{:.80}' is not an even number of hexadecimal digits", text);
  }
  return bytes;
}

Result<Digest> to_digest(ByteView bytes) {
  Digest digest;
  if (bytes.size() != digest.size()) {
    return make_error(ErrorCode::InvalidArgument, "digest has {} bytes, expected {}", bytes.size(), digest.size());
  }
  std::ranges::copy(bytes, digest.begin());
  return digest;
}

}  // namespace crossflow
