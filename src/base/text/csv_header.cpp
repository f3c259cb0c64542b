#include "base/text/csv_header.hpp"

#include <algorithm>
#include <cctype>

namespace crossflow {
namespace {

std::string normalize_name(std::string_view name) {
  std::string result;
  for (const unsigned char character : name) {
    if (std::isalnum(character) != 0) result += static_cast<char>(std::tolower(character));
  }
  return result;
}

/// True if one name starts with the other, or if they differ only in one run of up to two characters.
bool is_similar_name(std::string_view first, std::string_view second) {
  constexpr std::size_t kMinLength = 4;
  constexpr std::size_t kMaxDifference = 2;
  if (std::min(first.size(), second.size()) < kMinLength) return false;
  const std::size_t prefix_length = std::ranges::mismatch(first, second).in1 - first.begin();
  first.remove_prefix(prefix_length);
  second.remove_prefix(prefix_length);
  if (first.empty() || second.empty()) return true;
  const std::size_t suffix_length =
      std::mismatch(first.rbegin(), first.rend(), second.rbegin(), second.rend()).first - first.rbegin();
  return std::max(first.size(), second.size()) - suffix_length <= kMaxDifference;
}

}  // namespace

CsvHeader::CsvHeader(const CsvColumns& columns, std::span<const std::string> cells)
    : cells_(cells.begin(), cells.end()) {
  const auto add_column = [&](std::string_view name) {
    const auto cell = std::ranges::find(cells, normalize_name(name), normalize_name);
    columns_.push_back({name, cell == cells.end() ? std::nullopt : std::optional<std::size_t>(cell - cells.begin())});
    return cell != cells.end();
  };
  for (const std::string_view name : columns.required) {
    if (!add_column(name)) missing_columns_.push_back(name);
  }
  for (const std::string_view name : columns.optional) add_column(name);
}

std::optional<std::size_t> CsvHeader::find_cell_index(std::string_view column) const {
  const auto entry = std::ranges::find(columns_, column, &Column::name);
  CROSSFLOW_CHECK(entry != columns_.end());
  return entry->cell_index;
}

bool CsvHeader::is_cell_ignored(std::size_t cell_index) const {
  return std::ranges::find(columns_, std::optional(cell_index), &Column::cell_index) == columns_.end();
}

bool CsvHeader::is_percentage(std::string_view column) const {
  const std::optional<std::size_t> index = find_cell_index(column);
  return index && cells_[*index].find('%') != std::string::npos;
}

Result<> CsvHeader::check_names() const {
  for (std::size_t index = 0; index < cells_.size(); ++index) {
    if (!is_cell_ignored(index)) continue;
    const std::string name = normalize_name(cells_[index]);
    for (const Column& column : columns_) {
      if (name == normalize_name(column.name)) {
        return make_error(ErrorCode::InvalidArgument, "column {} occurs twice", column.name);
      }
      if (!column.cell_index && is_similar_name(name, normalize_name(column.name))) {
        return make_error(ErrorCode::InvalidArgument, R"(unknown column "{:.60}"; rename it to {} or remove it)",
                          cells_[index], column.name);
      }
    }
  }
  return {};
}

}  // namespace crossflow
