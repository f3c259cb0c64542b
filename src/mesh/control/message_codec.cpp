#include "mesh/control/message_codec.hpp"

#include <algorithm>
#include <cmath>

#include "base/wire/protobuf_bytes.hpp"

namespace crossflow {
namespace {

constexpr double kMagnitudeStepsPerOctave = 128;
constexpr std::uint32_t kUnitMagnitudeCode = 8192;
constexpr std::uint32_t kMaxMagnitudeCode = 16383;
constexpr Duration kMaxDuration = kValidPeriods * kMaxRoundPeriod;

/// False for NaN too.
bool is_bounded(float value) { return value >= 0 && value <= 0x1p100F; }

bool is_valid_satellite(const control::Satellite& satellite) {
  return std::ranges::all_of(satellite.flows(), [](const control::Flow& flow) { return is_bounded(flow.min_rate()); });
}

bool is_valid_account(const control::Account& account) {
  return is_bounded(std::abs(account.credit_bytes())) && is_bounded(account.recent_share()) &&
         is_bounded(account.express_debt_seconds()) && is_bounded(account.start_debt_seconds()) &&
         is_bounded(account.shortfall_bytes());
}

bool is_valid_distribution(const control::Distribution& distribution) {
  for (std::int64_t remaining_count = distribution.entries_size(); const auto& entry : distribution.entries()) {
    if (entry.descendant_count() > --remaining_count) return false;
  }
  return !distribution.entries().empty() && distribution.period_ms() > 0 &&
         distribution.shares().tenants_size() == distribution.shares().shares_size();
}

}  // namespace

std::uint32_t encode_magnitude(double value) {
  if (!(value > 0)) return 0;
  const double code = kUnitMagnitudeCode + kMagnitudeStepsPerOctave * std::log2(value);
  return static_cast<std::uint32_t>(std::lround(std::clamp<double>(code, 1, kMaxMagnitudeCode)));
}

double decode_magnitude(std::uint32_t code) {
  const double exponent = static_cast<double>(std::min(code, kMaxMagnitudeCode)) - kUnitMagnitudeCode;
  return code == 0 ? 0 : std::exp2(exponent / kMagnitudeStepsPerOctave);
}

std::uint32_t encode_milliseconds(Duration duration) {
  return static_cast<std::uint32_t>(std::clamp(duration, Duration{}, kMaxDuration) / 1ms);
}

Duration decode_milliseconds(std::uint32_t code) { return std::min<Duration>(code * 1ms, kMaxDuration); }

bool differs_relatively(double first, double second, double tolerance) {
  return std::abs(first - second) > tolerance * std::max(first, second);
}

Result<control::Message> parse_control_message(ByteView bytes) {
  ASSIGN_OR_RETURN(control::Message message, parse_protobuf<control::Message>(bytes));
  const std::pair<const char*, bool> checks[] = {
      {"send_time", message.send_time() >= 0 && message.send_time() <= kMaxTimeCode},
      {"backhaul_ratio", message.backhaul_ratio() <= kUnitMagnitudeCode},
      {"ground_route", message.ground_route().distance() <= kMaxRouteDistance},
      {"uplink_route", message.uplink_route().distance() <= kMaxRouteDistance},
      {"reports", std::ranges::all_of(message.reports(), is_valid_satellite, &control::Report::satellite)},
      {"distributions", std::ranges::all_of(message.distributions(), is_valid_distribution)}};
  for (const auto& [field, is_valid] : checks) {
    if (!is_valid) return make_error(ErrorCode::Corrupt, "control message field '{}' is out of range", field);
  }
  return message;
}

Result<control::Summary> parse_summary(ByteView bytes) {
  ASSIGN_OR_RETURN(control::Summary summary, parse_protobuf<control::Summary>(bytes));
  if (std::ranges::all_of(summary.satellites(), is_valid_satellite) &&
      std::ranges::all_of(summary.accounts(), is_valid_account)) {
    return summary;
  }
  return make_error(ErrorCode::Corrupt, "summary of {} bytes has a number that is out of range", bytes.size());
}

}  // namespace crossflow
