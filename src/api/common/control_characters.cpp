#include "api/common/control_characters.hpp"

#include <algorithm>
#include <cctype>

namespace crossflow {

std::string mask_control_characters(std::string text) {
  std::ranges::replace_if(text, [](unsigned char character) { return std::iscntrl(character) != 0; }, '?');
  // UTF-8 encodes the controls U+0080 to U+009F as 0xC2 and a second byte of that value.
  for (std::size_t index = 0; index + 1 < text.size(); ++index) {
    if (text[index] == '\xC2' && (text[index + 1] & 0xE0) == 0x80) text[index] = text[index + 1] = '?';
  }
  return text;
}

}  // namespace crossflow
