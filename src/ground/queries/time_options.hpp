// Parses the times and ages of the commands' options.
#pragma once

#include <optional>

#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

/// Parses the value of `option`: a date, an RFC 3339 time, or an age such as 36h.
Result<std::optional<WallTime>> parse_time_option(std::string_view option, const std::optional<std::string>& text);
/// From `start_time` to before `end_time`.
struct Period {
  WallTime start_time;
  WallTime end_time = WallTime::max();
};
/// Parses the values of `since` and `until`, whose names have `prefix` in an error.
Result<Period> parse_period(const std::optional<std::string>& start_text, const std::optional<std::string>& end_text,
                            const std::string& prefix = "--");
/// Accepts only an age.
Result<Duration> parse_age_option(std::string_view option, const std::string& text);

}  // namespace crossflow
