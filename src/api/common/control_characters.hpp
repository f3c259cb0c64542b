// Makes text safe for a terminal.
#pragma once

#include <string>

namespace crossflow {

/// Overwrites control characters with '?', so that another party's text cannot start a line or control the terminal.
std::string mask_control_characters(std::string text);

}  // namespace crossflow
