// Parses the times and ages of the commands' options.
#pragma once

#include <optional>

#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

/// Parses the value of `option`: a date, an RFC 3339 time, or an age such as 36h.
Result<std::optional<WallTime>> parse_time_option(std::string_view option, const std::optional<std::string>& text);
/// Accepts only an age.
Result<Duration> parse_age_option(std::string_view option, const std::string& text);

}  // namespace crossflow
