// Reads CSV files as programs, people and spreadsheets save them.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

struct CsvColumns {
  std::vector<std::string_view> required;  ///< Must be in the header, and have a value in every row.
  std::vector<std::string_view> optional;
};

/// One data row. `column` must be listed in CsvColumns. A getter returns nullopt if the cell is empty or invalid; an
/// invalid cell also fails the file once the row's handler has returned.
class CsvRow {
 public:
  struct State;
  explicit CsvRow(State& state) : state_(state) {}

  /// Counts from 1 at the top of the file, as a spreadsheet does.
  [[nodiscard]] std::size_t get_row_number() const;
  [[nodiscard]] bool has_error() const;
  /// Records an error that names the file, the row and the column. The first error is reported.
  void reject_cell(std::string_view column, std::string_view problem);

  /// Returns the cell without surrounding spaces; empty if the column is absent.
  [[nodiscard]] std::string_view get_text(std::string_view column) const;
  std::optional<double> get_number(std::string_view column, double minimum, double maximum);
  /// `maximum` is at most 2^53.
  std::optional<std::uint64_t> get_integer(std::string_view column, std::uint64_t minimum, std::uint64_t maximum);

  /// `parse` converts a string_view to a Result.
  template <typename Parse>
  auto get_parsed(std::string_view column, Parse parse) -> std::optional<typename decltype(parse(column))::value_type> {
    const std::string_view text = get_text(column);
    if (text.empty()) return std::nullopt;
    auto result = parse(text);
    if (result) return std::move(*result);
    reject_cell(column, result.error().message);
    return std::nullopt;
  }

 private:
  State& state_;
};

/// Calls `handler` for each data row, and stops at the first error.
///
/// The header is the first row that has every required column; it also determines the separator (',', ';', tab or '|').
/// Column names are compared without letter case, spaces and punctuation. Rows above the header, empty rows, repeated
/// headers and comments (lines that start with '#') are skipped. An unknown column is ignored, unless its name
/// resembles that of an absent one. The numbers of a column whose name has a '%' are percentages.
Result<> read_csv_file(const std::filesystem::path& path, const CsvColumns& columns,
                       const std::function<void(CsvRow&)>& handler);

}  // namespace crossflow
