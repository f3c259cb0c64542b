// The text form of a time in records, logs and the API.
#pragma once

#include <string>

#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

/// Returns RFC 3339 in UTC with microseconds, such as 2027-03-01T12:00:00.000000Z.
std::string format_timestamp(WallTime time);
/// Parses the output of format_timestamp().
Result<WallTime> parse_timestamp(const std::string& text);

}  // namespace crossflow
