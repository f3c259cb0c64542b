// Parses records that this program has written as fields with a one-character separator.
#pragma once

#include <algorithm>
#include <charconv>
#include <string_view>

namespace crossflow {

/// Removes the first field and its separator from `text`, and returns the field.
inline std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

/// As take_field(). Returns false unless the field starts with a number.
template <typename Number>
bool take_number(std::string_view& text, char separator, Number& output) {
  const std::string_view field = take_field(text, separator);
  return std::from_chars(field.data(), field.data() + field.size(), output).ec == std::errc();
}

}  // namespace crossflow
