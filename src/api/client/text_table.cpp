#include "api/client/text_table.hpp"

#include <algorithm>

namespace crossflow {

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
