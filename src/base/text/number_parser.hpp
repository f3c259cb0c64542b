// Parses the numbers of one file, as spreadsheets format them in different locales.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/core/error.hpp"

namespace crossflow {

/// Accepts a decimal point or comma, an exponent, a percent sign, and digit groups of three.
class NumberParser {
 public:
  /// `assumes_decimal_point` says that "1.234" is below 2, as in a file whose cells are separated by commas. Otherwise
  /// another number of the file must show its decimal mark.
  explicit NumberParser(bool assumes_decimal_point) : assumes_decimal_point_(assumes_decimal_point) {}

  /// Fails if an earlier number had the other decimal mark, because one of the two then separates digit groups.
  Result<double> parse_number(std::string_view text);
  /// For a value that has no fraction, where "1,234" and "1.234" are therefore 1234. "1.000" is ambiguous.
  Result<double> parse_integer(std::string_view text);
  /// Call it after the last number. Fails if the decimal mark was not the assumed one and could always have separated
  /// digit groups.
  [[nodiscard]] Result<> check_decimal_mark() const;

 private:
  bool assumes_decimal_point_;
  std::optional<char> decimal_mark_;
  std::optional<std::string> ambiguous_text_;
};

}  // namespace crossflow
