// Describes a response of /v1/progress/{id} for people.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/core/error.hpp"

namespace crossflow {

/// Returns the target of the request for the file or product `id`.
std::string make_progress_target(const std::string& tenant, const std::string& id);
Result<std::string> format_progress(const nlohmann::ordered_json& progress);

}  // namespace crossflow
