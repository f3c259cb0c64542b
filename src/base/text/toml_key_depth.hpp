// toml++ limits the nesting of values, but recurses without a limit for the parts of dotted keys.
#pragma once

#include "base/core/error.hpp"

namespace crossflow {

/// Fails if a key, together with the keys of its enclosing inline tables, has more than 256 parts. Syntax errors are
/// left to the parser. `path` is only for the message.
Result<> check_toml_key_depth(std::string_view path, std::string_view text);

}  // namespace crossflow
