// Parses and combines TOML tables.
#pragma once

#include <toml++/toml.h>

#include "base/core/error.hpp"

namespace crossflow {

/// Each error starts with `source_name` and the line.
Result<toml::table> parse_toml_text(const std::string& source_name, std::string_view text);
/// Copies the keys of `overriding` into `table`. Subtables are merged, and any other value is replaced.
void merge_toml_table(toml::table& table, const toml::table& overriding);

}  // namespace crossflow
