// Builds CSV text in which users' text stays text, also in a spreadsheet.
#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

namespace crossflow {

/// True if a spreadsheet would evaluate `text` as a formula, ignoring leading apostrophes. CsvWriter prefixes such a
/// cell with an apostrophe, and read_csv_file() removes it.
bool needs_text_prefix(std::string_view text);

class CsvWriter {
 public:
  CsvWriter(std::initializer_list<std::string_view> columns);

  /// Each cell is text, a number or an optional of either. nullopt and non-finite numbers give an empty cell. A
  /// floating-point number is rounded to six decimal places.
  void add_row(const auto&... cells) {
    (add_cell(cells), ...);
    text_.back() = '\n';
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }
  /// Discards the text so far, once the caller has written it.
  void clear_text() { text_.clear(); }

 private:
  void add_cell(std::string_view text);
  void add_cell(double value);
  void add_cell(std::integral auto value) { text_.append(std::to_string(value)).push_back(','); }
  template <typename Value>
  void add_cell(const std::optional<Value>& value) {
    value ? add_cell(*value) : add_cell("");
  }

  std::string text_;
};

}  // namespace crossflow
