// Serializes nlohmann::json values. The type is a parameter, so that this module does not depend on that library.
#pragma once

#include <string>

namespace crossflow {

/// Replaces invalid UTF-8 with U+FFFD, where Json::dump() would throw. A negative `indent` gives one line.
template <typename Json>
std::string dump_json(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

}  // namespace crossflow
