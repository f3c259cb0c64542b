#include "base/text/number_parser.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <string>

namespace crossflow {
namespace {

constexpr std::size_t kGroupLength = 3;
constexpr std::string_view kGroupSeparators[] = {",", ".", " ", "'", "_", "\u00a0", "\u202f", "\u2019"};

std::size_t count_leading_digits(std::string_view text) {
  return std::min(text.size(), text.find_first_not_of("0123456789"));
}

struct UngroupedNumber {
  std::string text;
  bool is_ambiguous = false;  ///< The only separator could also be a decimal mark.
};

UngroupedNumber remove_group_separators(std::string_view text) {
  const std::size_t first_length = count_leading_digits(text);
  if (first_length == 0 || first_length > kGroupLength || text.front() == '0') return {std::string(text)};
  for (const std::string_view separator : kGroupSeparators) {
    std::string digits(text.substr(0, first_length));
    std::string_view rest = text.substr(first_length);
    while (rest.starts_with(separator) && count_leading_digits(rest.substr(separator.size())) == kGroupLength) {
      digits += rest.substr(separator.size(), kGroupLength);
      rest.remove_prefix(separator.size() + kGroupLength);
    }
    if (digits.size() == first_length || rest.starts_with(separator)) continue;
    const bool has_fraction = rest.starts_with('.') || rest.starts_with(',');
    const bool is_decimal_mark = separator == "." || separator == ",";
    return {digits + std::string(rest),
            is_decimal_mark && !has_fraction && digits.size() == first_length + kGroupLength};
  }
  return {std::string(text)};
}

tl::unexpected<Error> make_ambiguity_error(std::string_view text) {
  return make_error(ErrorCode::InvalidArgument,
                    R"("{:.60}" is ambiguous; write numbers without digit groups, and with one decimal mark per file)",
                    text);
}

}  // namespace

Result<double> NumberParser::parse_number(std::string_view text) {
  std::string_view magnitude = text;
  if (text.starts_with('-') || text.starts_with('+')) magnitude.remove_prefix(1);
  const bool is_percentage = magnitude.ends_with('%');
  if (is_percentage) magnitude.remove_suffix(magnitude.ends_with(" %") ? 2 : 1);

  auto [digits, is_ambiguous] = remove_group_separators(magnitude);
  if (is_ambiguous) digits = magnitude;
  std::optional<char> mark;
  if (const std::size_t index = digits.find_first_of(".,"); index != std::string::npos) {
    mark = std::exchange(digits[index], '.');
  }
  double value = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  if (error != std::errc() || end != digits.data() + digits.size() || !std::isfinite(value) || std::signbit(value)) {
    return make_error(ErrorCode::InvalidArgument, R"("{:.60}" is not a number)", text);
  }
  if (mark && mark != decimal_mark_) {
    if (decimal_mark_) return make_ambiguity_error(ambiguous_text_.value_or(std::string(text)));
    decimal_mark_ = mark;
    if (mark == ',' || !assumes_decimal_point_) ambiguous_text_ = text;
  }
  if (mark && !is_ambiguous) ambiguous_text_.reset();
  return (text.starts_with('-') ? -value : value) / (is_percentage ? 100 : 1);
}

Result<double> NumberParser::parse_integer(std::string_view text) {
  const auto [digits, is_ambiguous] = remove_group_separators(text);
  const bool has_one_group = is_ambiguous && count_leading_digits(digits) == digits.size();
  if (has_one_group && text.ends_with(assumes_decimal_point_ ? ".000" : "000")) return make_ambiguity_error(text);
  ASSIGN_OR_RETURN(const double value, parse_number(has_one_group ? digits : text));
  if (value != std::floor(value)) return make_error(ErrorCode::InvalidArgument, R"("{:.60}" is not an integer)", text);
  return value;
}

Result<> NumberParser::check_decimal_mark() const {
  if (ambiguous_text_) return make_ambiguity_error(*ambiguous_text_);
  return {};
}

}  // namespace crossflow
