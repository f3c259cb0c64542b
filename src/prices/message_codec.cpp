#include "prices/message_codec.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "prices/tenant_fraction.hpp"

namespace crossflow::prices {
namespace {

constexpr std::uint32_t kUnitMagnitudeCode = 8192;
constexpr std::uint32_t kMaxMagnitudeCode = 16383;
constexpr double kPriceStepsPerUnit = 2048;
constexpr std::int32_t kMaxPriceCode = 64 * 2048;

bool is_magnitude(std::uint32_t code) { return code <= kMaxMagnitudeCode; }
bool is_positive_magnitude(std::uint32_t code) { return code > 0 && is_magnitude(code); }
bool is_fraction(std::uint32_t code) { return code > 0 && code <= kUnitMagnitudeCode; }
bool is_price(std::int32_t code) { return code >= -kMaxPriceCode && code <= kMaxPriceCode; }

bool are_port_prices(const google::protobuf::RepeatedField<std::int32_t>& codes) {
  return std::cmp_less_equal(codes.size(), kMaxPlannedPorts) && std::ranges::all_of(codes, is_price);
}

bool are_tenant_keys(const google::protobuf::RepeatedField<std::uint32_t>& keys) {
  return std::cmp_less_equal(keys.size(), kMaxActiveTenants) &&
         std::ranges::adjacent_find(keys, std::greater_equal()) == keys.end();
}

bool is_valid_report(const proto::Report& report) {
  if (!is_price(report.price()) || !are_port_prices(report.boundary_prices())) return false;
  std::uint32_t min_port = 0;
  for (const proto::ReportedLink& link : report.links()) {
    if (link.port() < min_port || std::cmp_greater_equal(link.port(), report.boundary_prices_size())) return false;
    if (link.has_peer() && link.peer() == report.node()) return false;
    if (!is_positive_magnitude(link.outward_capacity()) || !is_positive_magnitude(link.inward_capacity())) return false;
    min_port = link.port() + 1;
  }
  return report.claims_size() % kMagnitudesPerClaim == 0 &&
         std::cmp_less_equal(report.claims_size() / kMagnitudesPerClaim, kMaxReportedClaims) &&
         std::ranges::all_of(report.claims(), is_magnitude);
}

bool is_activity(std::uint32_t code) {
  static const std::uint32_t kMaxActivityCode = encode_magnitude(kMaxActivitySeconds);
  return code <= kMaxActivityCode;
}
bool is_compensation(std::int32_t code) { return std::abs(decode_price(code)) <= 1; }

template <typename Column, typename Predicate>
bool is_valid_column(const Column& column, int row_count, Predicate is_valid_cell) {
  return column.size() == row_count && std::ranges::all_of(column, is_valid_cell);
}

bool is_valid_usage(const proto::Usage& usage) {
  const int row_count = usage.tenant_keys_size();
  return are_tenant_keys(usage.tenant_keys()) &&
         is_valid_column(usage.backlogged_flow_counts(), row_count,
                         [](auto count) { return count <= kMaxFlowCount; }) &&
         is_valid_column(usage.satisfied_fractions(), row_count, is_magnitude) &&
         is_valid_column(usage.share_rates(), row_count, is_magnitude) &&
         is_valid_column(usage.send_rates(), row_count, is_magnitude) && is_magnitude(usage.downlink_capacity()) &&
         is_magnitude(usage.admitted_rate()) && is_magnitude(usage.downlink_rate()) &&
         is_magnitude(usage.satellite_count()) && usage.height() <= kMaxRouteDistance;
}

bool are_valid_fractions(const proto::Fractions& table) {
  const int row_count = table.tenant_keys_size();
  return are_tenant_keys(table.tenant_keys()) && is_valid_column(table.fractions(), row_count, is_fraction) &&
         is_valid_column(table.compensations(), row_count, is_compensation) &&
         is_valid_column(table.activities(), row_count, is_activity);
}

bool are_valid_scales(const proto::Scales& scales) {
  return is_positive_magnitude(scales.reference_level()) && is_positive_magnitude(scales.rate_scale()) &&
         is_magnitude(scales.satellite_count()) && scales.price_offset() >= 0 && is_price(scales.price_offset()) &&
         scales.price_decrement() >= 0 && decode_price(scales.price_decrement()) <= 1;
}

}  // namespace

std::int32_t encode_price(double price) {
  return static_cast<std::int32_t>(
      std::lround(std::clamp<double>(price * kPriceStepsPerUnit, -kMaxPriceCode, kMaxPriceCode)));
}

double decode_price(std::int32_t code) { return code / kPriceStepsPerUnit; }

Result<ParsedPriceMessage> parse_price_message(ByteView bytes) {
  Result<ParsedPriceMessage> parsed;
  auto& [message, plan] = *parsed;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::Corrupt, "price message of {} bytes is not valid protobuf", bytes.size());
  }
  const std::pair<const char*, bool> checks[] = {
      {"boundary_price", is_price(message.boundary_price())},
      {"domain_route", message.domain_route().distance() <= kMaxRouteDistance},
      {"fleet_route", message.fleet_route().distance() <= kMaxRouteDistance},
      {"plan", !message.has_plan() ||
                   (plan.emplace().ParseFromString(message.plan()) && are_port_prices(plan->boundary_prices()))},
      {"usage", is_valid_usage(message.usage())},
      {"scales", !message.has_scales() || are_valid_scales(message.scales())},
      {"fractions", !message.has_fractions() || are_valid_fractions(message.fractions())}};
  for (const auto& [field, is_valid] : checks) {
    if (!is_valid) return make_error(ErrorCode::Corrupt, "price message field '{}' is out of range", field);
  }
  return parsed;
}

Result<> parse_report_list(const std::string& bytes, proto::ReportList& list) {
  if (list.ParseFromString(bytes) && std::all_of(list.reports().begin(), list.reports().end(), is_valid_report))
    return {};
  return make_error(ErrorCode::Corrupt, "report list of {} bytes is malformed", bytes.size());
}

}  // namespace crossflow::prices
