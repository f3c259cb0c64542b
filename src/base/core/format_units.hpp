// Sizes and rates for people, with decimal prefixes and three significant digits.
#pragma once

#include <string>

#include "base/core/units.hpp"

namespace crossflow {

/// Returns text such as "999 B" or "1.50 GB".
std::string format_bytes(ByteCount byte_count);
/// Returns text such as "12.5 Mbit/s".
std::string format_rate(Rate rate);

}  // namespace crossflow
