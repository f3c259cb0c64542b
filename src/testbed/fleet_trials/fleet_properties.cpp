#include "testbed/fleet_trials/fleet_properties.hpp"

#include <set>

#include "base/core/format_units.hpp"
#include "testbed/fleet_trials/random_links.hpp"
#include "testbed/run_record/promise_checker.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kProbeCount = 6;
constexpr double kProbeIntervalSeconds = 3;
constexpr double kProbeDrainSeconds = 12;

// Any change shifts which packets are lost, so two correct runs differ by up to these amounts.
constexpr double kMaxShareRatioChange = 0.05;
constexpr double kMaxTenantBytesChange = 0.05;
constexpr double kMaxLatencyFactor = 1.5;
constexpr double kMaxExtraLatencySeconds = 1;

void add_idle_tenant(Scenario& scenario, RandomChoices& random) {
  // The name sorts first, so the index of every other tenant changes.
  scenario.policy["idle"].fleet_terms = {random.draw_element<double>({1e-6, 1e-5, 1, 1e6}),
                                         random.draw_element<double>({0, 0, 1000}) * 1_mbps};
}

void scale_weights(Scenario& scenario, RandomChoices& random) {
  std::vector<double*> weights;
  for (auto& [tenant, policy] : scenario.policy) {
    weights.push_back(&policy.fleet_terms.weight);
    for (auto& [domain, terms] : policy.domain_terms) weights.push_back(&terms.weight);
  }
  const bool can_increase = std::ranges::all_of(weights, [](const double* weight) { return *weight <= 1000; });
  const bool increases = can_increase && random.draw_event(0.7);
  for (double* weight : weights) *weight = std::round(*weight * 1000) / (increases ? 1 : 1e6);
}

/// Returns the fleet with permanent links, and with only its onboard files or none. With churn or bursts, a file that
/// is a moment late can rightly wait for a whole outage, so latencies would not be comparable.
Scenario make_static_scenario(Scenario scenario, bool keeps_onboard_files) {
  scenario.duration_s = kProbeIntervalSeconds * (kProbeCount + 1);
  scenario.drain_s = kProbeDrainSeconds;
  std::set<LinkEnd> used_terminals;
  for (ScenarioLink link : std::exchange(scenario.links, {})) {
    if (used_terminals.contains(link.a) || used_terminals.contains(link.b)) continue;
    used_terminals.insert({link.a, link.b});
    link.start_s = 0;
    link.end_s = 2 * scenario.get_end_s();
    link.planned_start_s = link.planned_end_s = std::nullopt;
    scenario.links.push_back(link);
  }
  std::erase_if(scenario.transfers,
                [&](const ScenarioTransfer& transfer) { return !keeps_onboard_files || transfer.start_s > 0; });
  return scenario;
}

/// Thresholds in code are usually powers of 10 or of 2.
std::uint64_t round_size_down(double size_bytes, std::uint64_t base) {
  std::uint64_t power = 1;
  while (power * base <= size_bytes) power *= base;
  return power;
}

class PropertyCaseGenerator {
 public:
  PropertyCaseGenerator(const RandomFleet& fleet, FleetProperty property)
      : fleet_(fleet.parameters),
        random_(derive_seed(fleet.scenario.seed, 2)),
        case_{.property = property, .variant = fleet.scenario} {}

  PropertyCase generate_case() && {
    Scenario& scenario = case_.variant;
    switch (case_.property) {
      case FleetProperty::IdleTenant:
        add_idle_tenant(scenario, random_);
        break;
      case FleetProperty::ScaledWeights:
        scale_weights(scenario, random_);
        break;
      case FleetProperty::ExtraLink:
        // Under load, a new link can rightly bring competing data to a file's bottleneck.
        scenario = make_static_scenario(scenario, /*keeps_onboard_files=*/false);
        complete_reference(add_probe_tenant());
        add_extra_link();
        break;
      case FleetProperty::HigherPriority:
        scenario = make_static_scenario(scenario, /*keeps_onboard_files=*/true);
        complete_reference(scenario.transfers.empty() ? add_probe_tenant()
                                                      : random_.draw_element(scenario.transfers).tenant);
        for (const RowIndex row : case_.probe_rows) scenario.transfers[row].priority = Priority::Urgent;
        break;
      case FleetProperty::ExtraByte:
        scenario = make_static_scenario(scenario, /*keeps_onboard_files=*/random_.draw_event(0.6));
        for (ScenarioTransfer& transfer : scenario.transfers)
          transfer.size_bytes = round_size_down(transfer.size_bytes, size_base_);
        complete_reference(add_probe_tenant());
        for (ScenarioTransfer& transfer : scenario.transfers) ++transfer.size_bytes;
        break;
    }
    return std::move(case_);
  }

 private:
  std::string add_probe_tenant() {
    double max_weight = 0;
    for (const auto& [tenant, policy] : case_.variant.policy)
      max_weight = std::max(max_weight, policy.fleet_terms.weight);
    case_.variant.policy["probe"].fleet_terms.weight = max_weight;
    return "probe";
  }

  /// Adds the probes, and copies the scenario so far as the reference. The probes are on one satellite in ascending
  /// size, so that no correct order lets one overtake another.
  void complete_reference(const std::string& tenant) {
    const double max_bytes = fleet_.downlink_mbps * kBytesPerMegabit * kProbeIntervalSeconds;
    std::vector<std::uint64_t> sizes(kProbeCount);
    for (std::uint64_t& size : sizes) size = round_size_down(max_bytes / random_.draw_log_uniform(1, 1000), size_base_);
    std::ranges::sort(sizes);
    for (const std::uint64_t size_bytes : sizes) {
      case_.probe_rows.push_back(case_.variant.transfers.size());
      const double start_s =
          round_to_thousandths(kProbeIntervalSeconds * case_.probe_rows.size() + random_.draw_fraction());
      case_.variant.transfers.push_back({start_s, probe_satellite_, tenant, size_bytes});
    }
    case_.reference = case_.variant;
  }

  /// The link starts at or beside the probes' satellite, and is often much slower than the others.
  void add_extra_link() {
    const NodeIndex satellite_count = fleet_.get_satellite_count();
    const NodeIndex satellite = (probe_satellite_ + random_.draw_event(0.3)) % satellite_count;
    const bool is_downlink = random_.draw_event(0.6);
    const NodeIndex peer = is_downlink ? satellite_count + random_.draw_below(fleet_.station_count)
                                       : (satellite + random_.draw_integer(1, satellite_count - 1)) % satellite_count;
    const double min_mbps = is_downlink ? fleet_.min_downlink_mbps : fleet_.min_crosslink_mbps;
    const double max_mbps = is_downlink ? fleet_.downlink_mbps : fleet_.crosslink_mbps;
    const double mbps = random_.draw_event(0.5) ? min_mbps : random_.draw_log_uniform(min_mbps, max_mbps);
    LinkConditions conditions = random_.draw_element(case_.variant.links).conditions;
    conditions.rate = round_rate(mbps);
    case_.variant.links.push_back(
        {0, 2 * case_.variant.get_end_s(), {satellite, kSpareTerminal}, {peer, kSpareTerminal}, conditions});
  }

  const FleetParameters& fleet_;
  RandomChoices random_;
  PropertyCase case_;
  NodeIndex probe_satellite_ = random_.draw_below(fleet_.get_satellite_count());
  std::uint64_t size_base_ = random_.draw_event(0.5) ? 10 : 2;
};

/// A file that was not released counts until the end of the run.
double get_latency_s(const RunRecord& record, RowIndex row) {
  return record.deliveries[row].released_s.value_or(record.scenario.get_end_s()) -
         record.scenario.transfers[row].start_s;
}

std::optional<std::string> compare_latencies(std::span<const RowIndex> rows, const RunRecord& reference,
                                             const RunRecord& variant, bool allows_speedup) {
  const auto is_much_longer = [](double first_s, double second_s) {
    return first_s > second_s * kMaxLatencyFactor + kMaxExtraLatencySeconds;
  };
  for (const RowIndex row : rows) {
    const double reference_s = get_latency_s(reference, row);
    const double variant_s = get_latency_s(variant, row);
    if (is_much_longer(variant_s, reference_s) || (!allows_speedup && is_much_longer(reference_s, variant_s))) {
      return fmt::format("the latency of {}, with {} bytes, changed from {:.2f} s to {:.2f} s",
                         describe_row(reference.scenario, row), reference.scenario.transfers[row].size_bytes,
                         reference_s, variant_s);
    }
  }
  return std::nullopt;
}

struct TenantTotals {
  double decoded_bytes = 0;
  double max_second_share_bytes = 0;
};

TenantTotals sum_tenant(const RunScores& scores, const std::string& tenant) {
  const std::size_t index = std::ranges::lower_bound(scores.tenants, tenant) - scores.tenants.begin();
  TenantTotals totals;
  for (const std::vector<TenantSecond>& samples : scores.seconds) {
    totals.decoded_bytes += samples[index].decoded;
    totals.max_second_share_bytes = std::max(totals.max_second_share_bytes, samples[index].share);
  }
  return totals;
}

std::optional<std::string> compare_tenant_bytes(const RunScores& reference, const RunScores& variant) {
  for (const std::string& tenant : reference.tenants) {
    const TenantTotals before = sum_tenant(reference, tenant);
    const TenantTotals after = sum_tenant(variant, tenant);
    // One second of the share may be in flight when the run ends.
    const double tolerance = kMaxTenantBytesChange * before.decoded_bytes +
                             std::max(before.max_second_share_bytes, after.max_second_share_bytes);
    if (std::abs(after.decoded_bytes - before.decoded_bytes) <= tolerance) continue;
    return fmt::format("the decoded bytes of {} changed from {} to {}", tenant,
                       format_bytes(std::llround(before.decoded_bytes)),
                       format_bytes(std::llround(after.decoded_bytes)));
  }
  return std::nullopt;
}

std::optional<std::string> compare_share_ratios(const RunScores& reference, const RunScores& variant) {
  if (!reference.worst_window || !variant.worst_window) return std::nullopt;
  const double before = reference.worst_window->ratio;
  const double after = variant.worst_window->ratio;
  if (std::abs(after - before) <= kMaxShareRatioChange) return std::nullopt;
  return fmt::format("min_share_ratio changed from {:.3f} to {:.3f}", before, after);
}

}  // namespace

std::string_view to_string(FleetProperty property) {
  constexpr std::string_view kNames[] = {"idle_tenant", "weights", "extra_link", "priority", "extra_byte"};
  return kNames[static_cast<std::size_t>(property)];
}

PropertyCase make_property_case(const RandomFleet& fleet, FleetProperty property) {
  return PropertyCaseGenerator(fleet, property).generate_case();
}

std::optional<std::string> find_property_violation(const PropertyCase& test_case, const RunRecord& reference,
                                                   const RunRecord& variant) {
  const bool is_improvement =
      test_case.property == FleetProperty::ExtraLink || test_case.property == FleetProperty::HigherPriority;
  std::optional<std::string> violation = compare_latencies(test_case.probe_rows, reference, variant, is_improvement);
  if (!violation && !is_improvement) violation = compare_tenant_bytes(reference.scores, variant.scores);
  if (!violation && !is_improvement) violation = compare_share_ratios(reference.scores, variant.scores);
  return violation;
}

}  // namespace crossflow
