#include "base/naming/removal_terms.hpp"

#include "base/core/timestamp.hpp"
#include "base/core/zoned_time.hpp"

namespace crossflow {
namespace {
constexpr std::pair<std::string_view, Duration> kUnits[] = {{"d", 24h}, {"h", 1h}, {"m", 1min}, {"s", 1s}};
constexpr Duration kMaxLifetime = 3650 * 24h;
}  // namespace

Result<RemovalTerms> parse_expiry(const std::string& text) {
  if (const std::optional<WallTime> time = parse_zoned_time(text)) return RemovalTerms{.expiry_time = time};
  char* suffix = nullptr;
  const double count = std::strtod(text.c_str(), &suffix);
  // A number without a unit is refused, because a wrong guess would delete files.
  for (const auto& [name, unit] : kUnits) {
    if (const double seconds = count * to_seconds(unit); name == suffix && seconds >= 1 && seconds <= kMaxLifetime / 1s)
      return RemovalTerms{.lifetime = std::chrono::ceil<std::chrono::seconds>(from_seconds(seconds))};
  }
  return make_error(ErrorCode::InvalidArgument,
                    "expire is {:?}; expected a duration from 1s to 3650d with the unit s, m, h or d, or a time with a "
                    "zone, such as 2027-03-01T12:00:00Z",
                    text);
}

Result<RemovalTerms> parse_removal_terms(bool is_evictable, const std::optional<std::string>& expiry) {
  ASSIGN_OR_RETURN(RemovalTerms terms, expiry ? parse_expiry(*expiry) : RemovalTerms());
  terms.is_evictable = is_evictable;
  return terms;
}

std::string format_expiry(const RemovalTerms& terms) {
  for (const auto& [name, unit] : kUnits) {
    if (terms.lifetime && *terms.lifetime % unit == 0s) return fmt::format("{}{}", *terms.lifetime / unit, name);
  }
  return terms.expiry_time ? format_timestamp(*terms.expiry_time) : "";
}

}  // namespace crossflow
