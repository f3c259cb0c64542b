// Parses enumerators that users type.
#pragma once

#include <span>
#include <string_view>

#include "base/core/error.hpp"

namespace crossflow {

/// Returns the index of `text` in `names`, ignoring letter case. The error names `setting` and lists `names`.
Result<std::size_t> find_name_index(std::string_view setting, std::span<const std::string_view> names,
                                    std::string_view text);

/// `names` lists the enumerators in the order of their values, from 0.
template <typename Enum>
Result<Enum> parse_enum(std::string_view setting, std::span<const std::string_view> names, std::string_view text) {
  ASSIGN_OR_RETURN(const std::size_t index, find_name_index(setting, names, text));
  return static_cast<Enum>(index);
}

}  // namespace crossflow
