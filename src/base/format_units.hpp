// Sizes and rates for people, with decimal prefixes and three significant digits.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.hpp"

namespace crossflow {

/// Returns text such as "999 B" or "1.50 GB".
std::string format_bytes(std::uint64_t byte_count);
/// Returns text such as "12.5 Mbit/s".
std::string format_rate(BytesPerSecond rate);

}  // namespace crossflow
