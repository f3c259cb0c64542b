// The rule by which satellites and ground nodes match a file against an operator's search text.
#pragma once

#include <initializer_list>
#include <string_view>

namespace crossflow {

/// Returns whether one of `fields` contains `text`. Ignores the letter case of UTF-8 text, whatever the locale is.
bool matches_search(std::initializer_list<std::string_view> fields, std::string_view text);

}  // namespace crossflow
