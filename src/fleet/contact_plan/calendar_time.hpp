// Times that operators type, as Unix seconds.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/core/error.hpp"

namespace crossflow {

/// Parses 2027-03-01T12:00:00Z or 2027-03-01T13:00:00+01:00.
Result<std::int64_t> parse_iso_time(std::string_view text);
/// Parses 2027/03/01-12:00:00, which is UTC.
Result<std::int64_t> parse_ion_time(std::string_view text);

}  // namespace crossflow
