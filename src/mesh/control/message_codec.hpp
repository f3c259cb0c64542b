// Number formats, limits and validation of control messages.
#pragma once

#include "base/core/bytes.hpp"
#include "base/core/time.hpp"
#include "mesh/control/control_message.pb.h"

namespace crossflow {

/// A longer route counts as unreachable.
inline constexpr unsigned kMaxRouteDistance = 200;
/// These bound a node's memory. The satellites beyond them send without an allocation.
inline constexpr std::size_t kMaxDomains = 4096;
inline constexpr std::size_t kMaxDomainMembers = 8192;
inline constexpr Duration kMaxRoundPeriod = 60s;
/// An announcement stays valid for this many periods, so a coordinator survives the loss or delay of three.
inline constexpr int kValidPeriods = 4;
/// About 35 years, so that sums of times do not overflow.
inline constexpr std::int64_t kMaxTimeCode = std::int64_t{1} << 50;

/// Encodes 0, or a value from 2^-64 to 2^64 in steps of 0.5%. Both functions saturate outside that range.
std::uint32_t encode_magnitude(double value);
double decode_magnitude(std::uint32_t code);
inline double round_to_magnitude(double value) { return decode_magnitude(encode_magnitude(value)); }

/// Both functions saturate at 0 and at kValidPeriods x kMaxRoundPeriod.
std::uint32_t encode_milliseconds(Duration duration);
Duration decode_milliseconds(std::uint32_t code);

/// Returns whether two non-negative values differ by more than `tolerance` times the larger one.
bool differs_relatively(double first, double second, double tolerance);

/// Calls `convert` for every time in the message, and stores its result.
template <typename Convert>
void convert_times(control::Message& message, Convert convert) {
  for (control::Announcement& announcement : *message.mutable_announcements())
    announcement.set_time(convert(announcement.time()));
  for (control::Distribution& distribution : *message.mutable_distributions())
    distribution.set_start_time(convert(distribution.start_time()));
  for (control::Report& report : *message.mutable_reports()) {
    for (control::ContactEnd& end : *report.mutable_contact_ends()) end.set_time(convert(end.time()));
  }
}

/// These fail unless every count and every number that decoding does not saturate is within its limits.
Result<control::Message> parse_control_message(ByteView bytes);
Result<control::Summary> parse_summary(ByteView bytes);

}  // namespace crossflow
