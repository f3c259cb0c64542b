#include "mesh/control/backhaul_divider.hpp"

namespace crossflow {
namespace {

/// A cut without a backlog is offered this multiple of its use.
constexpr double kHeadroomRatio = 1.25;
/// Of its proportional part. A downlink without any capacity would leave the routes and the rounds.
constexpr double kMinOfferedFraction = 0.01;
/// The downlinks of one cut return to equal ratios with this time constant. It is many rounds, because the cut divides
/// again if its crosslinks cannot make up for that.
constexpr Duration kEqualizationTime = 5s;

/// The downlinks that have one BackhaulClaim::cut_id.
struct Cut {
  std::vector<BackhaulUser*> users;
  BytesPerSecond capacity = 0;
  BytesPerSecond offered_rate = 0;
  BargainingProblem::Flow flow{.weight = 0};
};

/// Returns the bargained rates of `flows`, as separate tenants behind one link.
std::vector<BytesPerSecond> share_capacity(BytesPerSecond capacity, std::vector<BargainingProblem::Flow> flows) {
  for (std::uint32_t index = 0; BargainingProblem::Flow & flow : flows) flow.tenant = index++;
  std::vector<TenantUsage> remote_usage(flows.size());
  return solve_bargaining({{capacity}, {}, std::move(flows), std::move(remote_usage)}).flow_rates;
}

void divide_cut(const Cut& cut, BytesPerSecond rate, Duration elapsed) {
  const double equalization = to_seconds(elapsed) / to_seconds(elapsed + kEqualizationTime);
  std::vector<BargainingProblem::Flow> flows;
  flows.reserve(cut.users.size());
  for (const BackhaulUser* user : cut.users) {
    const double ratio = user->ratio + equalization * (cut.offered_rate / cut.capacity - user->ratio);
    flows.push_back({.weight = ratio * user->capacity, .demand = user->capacity});
  }
  const std::vector<BytesPerSecond> rates = share_capacity(rate, std::move(flows));
  for (std::size_t index = 0; BackhaulUser * user : cut.users) user->ratio = rates[index++] / user->capacity;
}

}  // namespace

void divide_backhaul(std::span<BackhaulUser* const> users, BytesPerSecond ground_capacity, Duration elapsed) {
  BytesPerSecond downlink_capacity = 0;
  for (const BackhaulUser* user : users) downlink_capacity += user->capacity;
  const double proportional_ratio =
      ground_capacity > 0 ? ground_capacity / std::max(ground_capacity, downlink_capacity) : 0;
  std::map<MemberId, Cut> cuts;
  BytesPerSecond claimed_capacity = 0;
  for (BackhaulUser* user : users) {
    const bool is_bargaining = user->claim && proportional_ratio < 1 && proportional_ratio * user->capacity > 0;
    if (!is_bargaining || user->ratio == 0) user->ratio = proportional_ratio;
    if (!is_bargaining) continue;
    claimed_capacity += proportional_ratio * user->capacity;
    Cut& cut = cuts[user->claim->cut_id];
    cut.users.push_back(user);
    cut.capacity += user->capacity;
    cut.offered_rate += user->ratio * user->capacity;
    cut.flow.weight += user->claim->weight;
    cut.flow.min_rate += user->claim->min_rate;
    cut.flow.demand += std::min(user->capacity, user->claim->demand.value_or(user->capacity));
  }
  if (cuts.empty()) return;

  std::vector<BargainingProblem::Flow> flows;
  flows.reserve(cuts.size());
  for (const auto& [id, cut] : cuts) flows.push_back(cut.flow);
  const std::vector<BytesPerSecond> shares = share_capacity(claimed_capacity, std::move(flows));
  for (std::size_t index = 0; const auto& [id, cut] : cuts) {
    const BytesPerSecond proportional_rate = proportional_ratio * cut.capacity;
    const BytesPerSecond share = shares[index++];
    const BytesPerSecond rate = share < cut.flow.demand && cut.flow.weight > 0
                                    ? std::max(share, kMinOfferedFraction * proportional_rate)
                                    : std::max(std::min(kHeadroomRatio * share, claimed_capacity), proportional_rate);
    divide_cut(cut, rate, elapsed);
  }
}

}  // namespace crossflow
