#include "prices/fleet_size_filter.hpp"

#include "prices/message_codec.hpp"

namespace crossflow::prices {
namespace {

constexpr double kSatelliteCountTolerance = 0.05;
constexpr double kLargerFleetRatio = 2;
/// A new count is confirmed once this many consecutive sums agree on it, or after kMaxUnconfirmedSums.
constexpr unsigned kMinAgreeingSums = 3;
constexpr double kAgreementTolerance = 0.025;
constexpr unsigned kMaxUnconfirmedSums = 7;
/// Outlasts an election, during which the future root can be alone. Its sums then omit most tenants.
constexpr unsigned kMaxPartialSums = 15;

}  // namespace

FleetSizeFilter::Verdict FleetSizeFilter::add_count(double satellite_count) {
  const double previous_count = std::exchange(previous_count_, satellite_count);
  if (differs_relatively(satellite_count, previous_count, kAgreementTolerance)) agreeing_sum_count_ = 0;
  agreeing_sum_count_ = std::min(kMinAgreeingSums, agreeing_sum_count_ + 1);

  const bool is_partial = kLargerFleetRatio * satellite_count <= confirmed_count_;
  if (is_partial && ++partial_sum_count_ <= kMaxPartialSums) return {};
  if (!is_partial && agreeing_sum_count_ < kMinAgreeingSums) {
    // Values that were derived from a much smaller fleet are worse than those from any such sums.
    if (is_much_larger(satellite_count)) return {.updates_fractions = true, .updates_scales = true};
    if (differs_relatively(satellite_count, confirmed_count_, kSatelliteCountTolerance) &&
        ++unconfirmed_sum_count_ <= kMaxUnconfirmedSums) {
      // A wrong sum harms a fraction less than waiting does, but a single high count is usually a repeated subtree.
      const double high_count = (1 + kSatelliteCountTolerance) * confirmed_count_;
      return {.updates_fractions = satellite_count < high_count || previous_count >= high_count};
    }
  }
  set_confirmed_count(satellite_count);
  return {.updates_fractions = true, .updates_scales = true};
}

void FleetSizeFilter::set_confirmed_count(double satellite_count) {
  confirmed_count_ = satellite_count;
  unconfirmed_sum_count_ = partial_sum_count_ = 0;
}

bool FleetSizeFilter::is_much_larger(double satellite_count) const {
  return satellite_count > kLargerFleetRatio * confirmed_count_;
}

}  // namespace crossflow::prices
