#include "testbed/fleet_trials/random_workload.hpp"

#include <algorithm>
#include <numeric>

#include "testbed/fleet_trials/fleet_parameters.hpp"

namespace crossflow {
namespace {

constexpr double kMaxTenants = 300;
constexpr std::uint32_t kMaxFiles = 4000;
/// Twice what the ideal protocol needs, so that most fleets with churn or a narrow link still pass its check.
constexpr double kMinTenantPacketsPerSecond = 12;
constexpr double kMinMeanFileBytes = 32'000;

enum class ArrivalPattern : std::uint8_t { Onboard, Poisson, LateStart, Bursts };

class WorkloadGenerator {
 public:
  WorkloadGenerator(Scenario& scenario, double capacity_bytes, RandomChoices& random)
      : scenario_(scenario),
        capacity_bytes_(capacity_bytes),
        random_(random),
        satellite_count_(scenario.list_nodes(Role::Satellite).size()),
        first_busy_satellite_(random.draw_below(satellite_count_)) {}

  WorkloadParameters generate_workload() && {
    draw_parameters();
    std::vector<double> weights(workload_.tenant_count - workload_.burst_tenant_count);
    for (double& weight : weights) weight = random_.draw_log_uniform(1, workload_.weight_spread);
    const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
    for (const double weight : weights) {
      using enum ArrivalPattern;
      if (workload_.has_endless_tenant && scenario_.policy.empty()) {
        add_tenant(weight, 4 * capacity_bytes_, Onboard);
        continue;
      }
      const double load = workload_.load * random_.draw_log_uniform(0.3, 3);
      add_tenant(weight, capacity_bytes_ * weight / total_weight * load,
                 random_.draw_element<ArrivalPattern>({Onboard, Onboard, Poisson, Poisson, LateStart}));
    }
    for (std::uint32_t index = 0; index < workload_.burst_tenant_count; ++index) {
      const double weight = random_.draw_log_uniform(1, 1000) * std::ranges::max(weights);
      const double duty_cycle = random_.draw_log_uniform(0.02, 0.5) / workload_.burst_tenant_count;
      add_tenant(weight, capacity_bytes_ * duty_cycle, ArrivalPattern::Bursts);
    }
    std::ranges::stable_sort(scenario_.transfers, {}, &ScenarioTransfer::start_s);
    return workload_;
  }

 private:
  void draw_parameters() {
    // The number of tenants with the lowest weight that the capacity could serve.
    const double weight_budget =
        std::max(1.0, capacity_bytes_ / scenario_.duration_s / scenario_.mtu / kMinTenantPacketsPerSecond);
    workload_.tenant_count =
        random_.draw_log_integer(1, static_cast<std::uint32_t>(std::min(kMaxTenants, weight_budget)));
    if (random_.draw_event(0.8))
      workload_.weight_spread = std::pow(weight_budget / workload_.tenant_count, random_.draw_uniform(0.3, 1));
    workload_.min_weight = random_.draw_log_uniform(0.001, 100);
    if (random_.draw_event(0.35)) workload_.burst_tenant_count = random_.draw_integer(1, 3);
    workload_.tenant_count += workload_.burst_tenant_count;
    workload_.file_count = random_.draw_log_integer(std::max(workload_.tenant_count, satellite_count_), kMaxFiles);
    workload_.load = random_.draw_log_uniform(0.5, 5);
    workload_.has_endless_tenant = random_.draw_event(0.7);
    workload_.has_min_rates = random_.draw_event(0.25);
    workload_.has_domain_terms = random_.draw_event(0.2);
    workload_.has_priorities = random_.draw_event(0.5);
  }

  TenantTerms draw_terms(double relative_weight) {
    TenantTerms terms{round_to_thousandths(std::clamp(workload_.min_weight * relative_weight, 0.001, 1e6))};
    if (workload_.has_min_rates && random_.draw_event(0.5)) {
      const double equal_mbps = capacity_bytes_ / scenario_.duration_s / kBytesPerMegabit / workload_.tenant_count;
      terms.min_rate = round_rate(equal_mbps * random_.draw_uniform(0.1, 1.8));
    }
    return terms;
  }

  void add_tenant(double relative_weight, double total_bytes, ArrivalPattern pattern) {
    const std::string tenant = fmt::format("tenant-{:03}", scenario_.policy.size());
    const std::vector<std::uint64_t> sizes = draw_sizes(std::max(total_bytes, kMinMeanFileBytes));
    const std::vector<NodeIndex> satellites = draw_satellites();
    TenantPolicy& policy = scenario_.policy[tenant];
    policy.fleet_terms = draw_terms(relative_weight);
    if (workload_.has_domain_terms && random_.draw_event(0.4)) {
      policy.domain_terms[scenario_.nodes[satellites.front()].domain] =
          draw_terms(relative_weight * random_.draw_log_uniform(0.5, 8));
    }
    const double period_s = random_.draw_log_uniform(2, 30);
    const double phase = random_.draw_fraction();
    for (const std::uint64_t size_bytes : sizes) {
      const double start_s = round_to_thousandths(draw_start_s(pattern, period_s, phase));
      scenario_.transfers.push_back({start_s, random_.draw_element(satellites), tenant, size_bytes, draw_priority()});
    }
  }

  /// The sizes of one tenant are all equal, or span up to six orders of magnitude.
  std::vector<std::uint64_t> draw_sizes(double total_bytes) {
    const double count = workload_.file_count * random_.draw_log_uniform(0.1, 4) / workload_.tenant_count;
    std::vector<double> parts(static_cast<std::size_t>(std::clamp(count, 1.0, total_bytes / kMinMeanFileBytes)));
    const double spread = random_.draw_event(0.25) ? 1 : random_.draw_log_uniform(1, 1e6);
    for (double& part : parts) part = random_.draw_log_uniform(1, spread);
    const double bytes_per_part = total_bytes / std::accumulate(parts.begin(), parts.end(), 0.0);
    std::vector<std::uint64_t> sizes(parts.size());
    std::ranges::transform(parts, sizes.begin(), [&](double part) { return std::llround(part * bytes_per_part); });
    return sizes;
  }

  /// Half of the tenants have their files in the same 15% of the fleet.
  std::vector<NodeIndex> draw_satellites() {
    const NodeIndex range = random_.draw_event(0.5) ? satellite_count_ : 1 + satellite_count_ * 15 / 100;
    std::vector<NodeIndex> satellites(random_.draw_log_integer(1, 2 * range));
    for (NodeIndex& satellite : satellites)
      satellite = (first_busy_satellite_ + random_.draw_below(range)) % satellite_count_;
    return satellites;
  }

  double draw_start_s(ArrivalPattern pattern, double period_s, double phase) {
    switch (pattern) {
      case ArrivalPattern::Onboard:
        return 0;
      case ArrivalPattern::Poisson:
        return random_.draw_uniform(0, scenario_.duration_s);
      case ArrivalPattern::LateStart:
        return phase * scenario_.duration_s / 2;
      case ArrivalPattern::Bursts:
        break;
    }
    return (random_.draw_below(static_cast<std::uint64_t>(scenario_.duration_s / period_s)) + phase) * period_s;
  }

  Priority draw_priority() {
    if (!workload_.has_priorities || random_.draw_event(0.6)) return Priority::Normal;
    return random_.draw_event(0.25) ? Priority::Urgent : Priority::Bulk;
  }

  Scenario& scenario_;
  double capacity_bytes_;
  RandomChoices& random_;
  NodeIndex satellite_count_;
  NodeIndex first_busy_satellite_;
  WorkloadParameters workload_;
};

}  // namespace

WorkloadParameters add_random_workload(Scenario& scenario, double capacity_bytes, RandomChoices& random) {
  return WorkloadGenerator(scenario, capacity_bytes, random).generate_workload();
}

}  // namespace crossflow
