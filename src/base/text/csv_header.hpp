// Matches the cells of a header row to the columns that a reader expects.
#pragma once

#include <span>
#include <string>

#include "base/text/csv_reader.hpp"

namespace crossflow {

class CsvHeader {
 public:
  CsvHeader(const CsvColumns& columns, std::span<const std::string> cells);

  [[nodiscard]] const std::vector<std::string_view>& get_missing_columns() const { return missing_columns_; }
  [[nodiscard]] const std::vector<std::string>& get_cells() const { return cells_; }
  [[nodiscard]] std::optional<std::size_t> find_cell_index(std::string_view column) const;
  [[nodiscard]] bool is_cell_ignored(std::size_t cell_index) const;
  [[nodiscard]] bool is_percentage(std::string_view column) const;
  /// Fails on a column that occurs twice, and on a probable misspelling of an optional column.
  [[nodiscard]] Result<> check_names() const;

 private:
  struct Column {
    std::string_view name;
    std::optional<std::size_t> cell_index;
  };

  std::vector<std::string> cells_;
  std::vector<Column> columns_;
  std::vector<std::string_view> missing_columns_;
};

}  // namespace crossflow
