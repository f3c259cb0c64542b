#include "base/text/csv_writer.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace crossflow {

bool needs_text_prefix(std::string_view text) {
  const std::size_t index = text.find_first_not_of('\'');
  return index != std::string_view::npos && std::string_view("=+-@\t\r").find(text[index]) != std::string_view::npos;
}

CsvWriter::CsvWriter(std::initializer_list<std::string_view> columns)
    : text_(fmt::format("{}\n", fmt::join(columns, ","))) {}

void CsvWriter::add_cell(std::string_view text) {
  const std::string cell = (needs_text_prefix(text) ? "'" : "") + std::string(text);
  if (!cell.starts_with('#') && std::ranges::find_first_of(cell, std::string_view(",;\"\t\r\n")) == cell.end()) {
    text_ += cell;
  } else {
    std::string quoted(2 * cell.size() + 2, '\0');
    text_.append(quoted, 0, csv_write(quoted.data(), quoted.size(), cell.data(), cell.size()));
  }
  text_ += ',';
}

void CsvWriter::add_cell(double value) {
  if (std::isfinite(value)) {
    std::array<char, 320> digits;  // The largest double has 309 digits before the point.
    text_.append(digits.data(), std::to_chars(digits.begin(), digits.end(), value, std::chars_format::fixed, 6).ptr);
    text_.erase(text_.find_last_not_of('0') + 1);
    if (text_.ends_with('.')) text_.pop_back();
  }
  text_ += ',';
}

}  // namespace crossflow
