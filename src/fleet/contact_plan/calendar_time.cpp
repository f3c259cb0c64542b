#include "fleet/contact_plan/calendar_time.hpp"

#include <ctime>

#include "fleet/documents/fleet_plan.hpp"

namespace crossflow {
namespace {

Result<std::int64_t> parse_time(const std::string& text, const char* format, const char* example) {
  std::tm fields{};
  if (strptime(text.c_str(), format, &fields) == text.data() + text.size()) {
    std::tm normalized = fields;
    const std::int64_t unix_time = timegm(&normalized) - fields.tm_gmtoff;
    if (normalized.tm_mday == fields.tm_mday && unix_time >= 0 && std::cmp_less(unix_time, kMaxPlanTimeMs / 1000))
      return unix_time;
  }
  return make_error(ErrorCode::InvalidArgument, "time {:?} is invalid; expected one from 1970 to 2199, such as {}",
                    text, example);
}

}  // namespace

Result<std::int64_t> parse_iso_time(std::string_view text) {
  return parse_time(std::string(text), "%Y-%m-%dT%H:%M:%S%z", "2027-03-01T12:00:00Z");
}

Result<std::int64_t> parse_ion_time(std::string_view text) {
  return parse_time(std::string(text), "%Y/%m/%d-%H:%M:%S", "2027/03/01-12:00:00");
}

}  // namespace crossflow
