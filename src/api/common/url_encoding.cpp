#include "api/common/url_encoding.hpp"

#include <fmt/format.h>

#include "base/core/bytes.hpp"

namespace crossflow {

std::string encode_url_component(std::string_view text) {
  constexpr std::string_view kUnreservedCharacters =  // RFC 3986, section 2.3.
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~";
  std::string encoded;
  for (const char character : text) {
    encoded += kUnreservedCharacters.find(character) == std::string_view::npos
                   ? fmt::format("%{:02X}", static_cast<unsigned char>(character))
                   : std::string(1, character);
  }
  return encoded;
}

std::string decode_url_component(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    decoded += text[index];
    if (text[index] != '%' || index + 2 >= text.size()) continue;
    if (const Result<Bytes> value = parse_hex(text.substr(index + 1, 2))) {
      decoded.back() = static_cast<char>(value->front());
      index += 2;
    }
  }
  return decoded;
}

}  // namespace crossflow
