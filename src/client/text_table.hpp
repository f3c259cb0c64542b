// Aligned columns for a terminal.
#pragma once

#include <string>
#include <vector>

namespace crossflow {

using TextRows = std::vector<std::vector<std::string>>;

/// Overwrites control characters with '?', so that another party's text cannot start a line or control the terminal.
std::string mask_control_characters(std::string text);
/// Returns one line for each row, with masked cells. All rows must have the same size.
std::string format_text_table(const TextRows& rows, std::string_view indent = "");

}  // namespace crossflow
