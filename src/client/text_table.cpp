#include "client/text_table.hpp"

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

std::string format_text_table(const TextRows& rows, std::string_view indent) {
  std::vector<std::size_t> widths(rows.empty() ? 0 : rows.front().size());
  for (const std::vector<std::string>& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const std::vector<std::string>& row : rows) {
    std::string line(indent);
    for (std::size_t column = 0; column < row.size(); ++column)
      line.append(row[column]).append(widths[column] + 2 - row[column].size(), ' ');
    line.erase(line.find_last_not_of(' ') + 1);
    text += mask_control_characters(std::move(line)) + '\n';
  }
  return text;
}

}  // namespace crossflow
