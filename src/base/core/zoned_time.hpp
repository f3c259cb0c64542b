// Times that other programs or people have written.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <optional>
#include <string>

#include "base/core/time.hpp"

namespace crossflow {

/// Parses an RFC 3339 time with any offset and precision, and clamps it to the years 1970 to 2262.
inline std::optional<WallTime> parse_zoned_time(const std::string& text) {
  std::tm fields{};
  const char* rest = ::strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &fields);
  // %Y also accepts "27", as the year 27.
  if (rest == nullptr || text.find('-') < 4) return std::nullopt;
  const std::string fraction(rest, *rest == '.' ? 1 + std::strspn(rest + 1, "0123456789") : 0);
  rest = ::strptime(rest + fraction.size(), "%z", &fields);
  const bool has_valid_date = (std::chrono::year(fields.tm_year + 1900) / (fields.tm_mon + 1) / fields.tm_mday).ok();
  const std::chrono::seconds offset(fields.tm_gmtoff);
  if (rest == nullptr || *rest != '\0' || !has_valid_date || std::chrono::abs(offset) >= 24h) return std::nullopt;
  constexpr auto kLimit = std::chrono::floor<std::chrono::seconds>(Duration::max()) - 1s;
  return WallTime(std::clamp(std::chrono::seconds(::timegm(&fields)) - offset, 0s, kLimit)) +
         std::chrono::round<Duration>(std::chrono::duration<double>(std::strtod(fraction.c_str(), nullptr)));
}

}  // namespace crossflow
