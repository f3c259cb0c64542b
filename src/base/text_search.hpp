// The rule by which satellites and ground nodes match a file against an operator's search text.
#pragma once

#include <algorithm>
#include <string_view>

namespace crossflow {

/// Returns whether one of `fields` contains `text`. Ignores the case of ASCII letters, whatever the locale is.
inline bool matches_search(std::initializer_list<std::string_view> fields, std::string_view text) {
  const auto to_lower = [](char byte) { return byte >= 'A' && byte <= 'Z' ? byte - 'A' + 'a' : byte; };
  return text.empty() || std::ranges::any_of(fields, [&](std::string_view field) {
           return !std::ranges::search(field, text, {}, to_lower, to_lower).empty();
         });
}

}  // namespace crossflow
