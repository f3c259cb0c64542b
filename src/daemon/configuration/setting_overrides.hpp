// The configuration keys that commands from the ground have replaced (docs/operations.md).
#pragma once

#include <map>
#include <string>

#include "base/core/error.hpp"

namespace crossflow {

/// Maps a dotted key to its value in TOML.
using SettingOverrides = std::map<std::string, std::string>;

/// Sets `key`, or removes it if `value` is empty. Fails for a key that grants access to files or that locates the
/// node's state and keys, because the satellite's own file alone decides those.
Result<> set_override(SettingOverrides& overrides, const std::string& key, const std::string& value);
/// Returns TOML with one line for each key.
std::string format_overrides(const SettingOverrides& overrides);
/// Parses the output of format_overrides(), and skips comments.
Result<SettingOverrides> parse_overrides(const std::string& text);

}  // namespace crossflow
