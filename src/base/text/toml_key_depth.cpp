#include "base/text/toml_key_depth.hpp"

#include <algorithm>
#include <vector>

namespace crossflow {
namespace {

constexpr std::size_t kMaxDepth = 256;

/// Returns the index of the last character of the string whose opening quote is at `start`.
std::size_t find_string_end(std::string_view text, std::size_t start) {
  const char quote = text[start];
  const bool is_multiline = text.substr(start).starts_with(std::string(3, quote));
  const std::string delimiter(is_multiline ? 3 : 1, quote);
  for (std::size_t index = start + delimiter.size(); index < text.size(); ++index) {
    if (quote == '"' && text[index] == '\\') {
      ++index;
    } else if (text.substr(index).starts_with(delimiter)) {
      // The content of a multi-line string may end with quotes.
      return is_multiline ? std::min(text.find_first_not_of(quote, index), text.size()) - 1 : index;
    }
  }
  return text.size() - 1;
}

}  // namespace

Result<> check_toml_key_depth(std::string_view path, std::string_view text) {
  std::vector<std::size_t> enclosing_part_counts{0};  // For the top level, and each open bracket or brace.
  std::size_t part_count = 0;                         // Of all keys that lead to the next value.
  std::size_t dot_count = 0;                          // In the current key or number.
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index);
    } else if (character == '#') {
      index = std::min(text.find('\n', index), text.size()) - 1;
    } else if (character == '.') {
      ++dot_count;
    } else if (character == '=') {
      part_count += std::exchange(dot_count, 0) + 1;
    } else if (character == '[' || character == '{') {
      enclosing_part_counts.push_back(part_count);
    } else if ((character == ']' || character == '}') && enclosing_part_counts.size() > 1) {
      enclosing_part_counts.pop_back();
    } else if (character == '\n' || character == ',') {
      part_count = enclosing_part_counts.back();
      dot_count = 0;
    }
    const bool has_excess_parts = part_count + dot_count + (character == '.' ? 1 : 0) > kMaxDepth;
    if (!has_excess_parts && enclosing_part_counts.size() <= kMaxDepth + 1) continue;
    const auto line_number = std::ranges::count(text.substr(0, index), '\n') + 1;
    return make_error(ErrorCode::InvalidArgument, "{}:{}: {} has more than {} {}", path, line_number,
                      has_excess_parts ? "a dotted key" : "a value", kMaxDepth,
                      has_excess_parts ? "parts" : "nesting levels");
  }
  return {};
}

}  // namespace crossflow
