#include "base/core/timestamp.hpp"

#include <fmt/chrono.h>

#include <cstdio>
#include <ctime>

namespace crossflow {

std::string format_timestamp(WallTime time) {
  const auto microseconds = std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch());
  const auto seconds = std::chrono::floor<std::chrono::seconds>(microseconds);
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}Z", fmt::gmtime(seconds.count()), (microseconds - seconds).count());
}

Result<WallTime> parse_timestamp(const std::string& text) {
  std::tm fields{};
  unsigned fraction = 0;
  const char* rest = ::strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &fields);
  if (rest == nullptr || std::sscanf(rest, ".%6uZ", &fraction) != 1) {
    return make_error(ErrorCode::Corrupt, R"("{}" is not an RFC 3339 time)", text);
  }
  const auto time = std::chrono::seconds(::timegm(&fields)) + std::chrono::microseconds(fraction);
  constexpr auto kLimit = std::chrono::floor<std::chrono::microseconds>(Duration::max());
  return WallTime(std::clamp(time, -kLimit, kLimit));
}

}  // namespace crossflow
