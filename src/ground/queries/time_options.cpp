#include "ground/queries/time_options.hpp"

#include <map>

#include "base/core/field_parser.hpp"
#include "base/core/timestamp.hpp"
#include "base/core/zoned_time.hpp"

namespace crossflow {
namespace {

/// Adding it to the present time does not overflow.
constexpr Duration kMaxAge = 100 * 365 * 24h;

std::optional<Duration> parse_age(std::string_view text) {
  for (const auto& [suffix, unit] : std::map<char, Duration>{{'s', 1s}, {'m', 1min}, {'h', 1h}, {'d', 24h}}) {
    std::string_view fields = text;
    if (std::uint32_t count = 0; take_number(fields, suffix, count) && text == fmt::format("{}{}", count, suffix))
      return unit * std::min<std::int64_t>(count, kMaxAge / unit);
  }
  return std::nullopt;
}

}  // namespace

Result<std::optional<WallTime>> parse_time_option(std::string_view option, const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  if (const std::optional<Duration> age = parse_age(*text)) return std::max(WallTime::clock::now() - *age, WallTime());
  for (const char* suffix : {"", "T00:00:00Z"}) {
    if (const auto time = parse_zoned_time(*text + suffix)) return time;
  }
  return make_error(ErrorCode::InvalidArgument,
                    "{} is {:?}, expected a value such as 2027-03-01, 2027-03-01T12:00:00Z or 36h", option, *text);
}

Result<Period> parse_period(const std::optional<std::string>& start_text, const std::optional<std::string>& end_text,
                            const std::string& prefix) {
  ASSIGN_OR_RETURN(const auto start_time, parse_time_option(prefix + "since", start_text));
  ASSIGN_OR_RETURN(const auto end_time, parse_time_option(prefix + "until", end_text));
  const Period period{start_time.value_or(WallTime()), end_time.value_or(WallTime::max())};
  if (period.start_time <= period.end_time) return period;
  return make_error(ErrorCode::InvalidArgument, "the period ends at {}, before its start at {}",
                    format_timestamp(period.end_time), format_timestamp(period.start_time));
}

Result<Duration> parse_age_option(std::string_view option, const std::string& text) {
  if (const std::optional<Duration> age = parse_age(text)) return *age;
  return make_error(ErrorCode::InvalidArgument, "{} is {:?}, expected an age such as 0s, 90m, 36h or 7d", option, text);
}

}  // namespace crossflow
