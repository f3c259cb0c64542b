// Aligned columns for a terminal.
#pragma once

#include <string>
#include <vector>

#include "api/common/control_characters.hpp"

namespace crossflow {

using TextRows = std::vector<std::vector<std::string>>;

/// Returns one line for each row, with masked cells. All rows must have the same size.
std::string format_text_table(const TextRows& rows, std::string_view indent = "");

}  // namespace crossflow
