#include "testbed/fault_trials/random_scenario.hpp"

#include "testbed/random_trials/random_choices.hpp"
#include "testbed/simulator/virtual_time.hpp"

namespace crossflow {
namespace {

constexpr double kUsualDurationSeconds = 12;
/// Lets outages exceed the timeouts that are measured in minutes. It is rare, because it costs several usual trials.
constexpr double kLongDurationSeconds = 300;
constexpr double kLongDurationProbability = 0.02;
constexpr double kDrainSeconds = 120;
constexpr double kMaxFileSize = 500'000;

// Terminals 0 and 1 form a chain of all satellites, and terminals 2 and 3 re-pair.
constexpr PortIndex kFirstChurningTerminal = 2;
constexpr PortIndex kDownlinkTerminal = 4;

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(std::uint64_t seed)
      : random_(derive_seed(seed, 0)), scenario_{.name = fmt::format("seed {}", seed), .seed = seed} {}

  Scenario generate_scenario() && {
    scenario_.duration_s = random_.draw_event(kLongDurationProbability) ? kLongDurationSeconds : kUsualDurationSeconds;
    scenario_.drain_s = kDrainSeconds;
    scenario_.must_drain = false;  // A cancelled or damaged file is never acknowledged.
    scenario_.mtu = random_.draw_element<std::size_t>({576, 1500, 1500, 1500, 9000});
    scenario_.relay_buffer_bytes = random_.draw_element<std::uint64_t>({256 << 10, 1 << 20, 4 << 20});
    if (random_.draw_event(0.2)) scenario_.spool_bytes = kMaxFileSize;
    scenario_.backhaul_delay = from_seconds(random_.draw_log_uniform(0.001, 0.1));
    scenario_.backhaul_rate = Rate::from_megabits_per_second(random_.draw_log_uniform(2, 50));
    add_nodes();
    if (scenario_.seed % 5 == 3) assign_regions();
    scenario_.has_ground_links = scenario_.seed % 5 != 4;
    add_permanent_links();
    add_churning_links();
    add_workload();
    return std::move(scenario_);
  }

 private:
  void add_nodes() {
    satellite_count_ = random_.draw_integer(2, 6);
    const std::uint32_t domain_count = random_.draw_integer(1, 3);
    for (std::uint32_t index = 0; index < satellite_count_; ++index) {
      scenario_.nodes.push_back(
          {fmt::format("sat-{}", index), Role::Satellite, fmt::format("domain-{}", random_.draw_below(domain_count))});
    }
    for (const auto& [role, max_count] : {std::pair(Role::Station, 2), std::pair(Role::Ground, 3)}) {
      const std::uint32_t count = random_.draw_integer(1, max_count);
      for (std::uint32_t index = 0; index < count; ++index) {
        scenario_.nodes.push_back({fmt::format("{}-{}", to_string(role), index), role});
      }
    }
  }

  /// With several stations and ground nodes, half of these fleets have two regions.
  void assign_regions() {
    const std::vector<NodeIndex> stations = scenario_.list_nodes(Role::Station);
    const std::vector<NodeIndex> ground_nodes = scenario_.list_nodes(Role::Ground);
    if (stations.size() < 2 || ground_nodes.size() < 2 || scenario_.seed % 2 == 0) return;
    for (const std::vector<NodeIndex>& nodes : {stations, ground_nodes}) {
      for (const NodeIndex node : nodes) scenario_.nodes[node].region = node == nodes.front() ? "east" : "west";
    }
  }

  ScenarioLink draw_link(LinkEnd a, LinkEnd b, double start_s, double end_s) {
    ScenarioLink link{start_s, end_s, a, b};
    link.conditions.rate = Rate::from_megabits_per_second(random_.draw_log_uniform(0.8, 5));
    link.conditions.delay = from_seconds(random_.draw_log_uniform(0.001, 0.06));
    link.conditions.loss = random_.draw_uniform(0, 0.1);
    if (a.terminal == kDownlinkTerminal && random_.draw_event(0.5)) link.reverse_rate = 0.25_mbps;
    link.is_planned = random_.draw_event(0.8);
    return link;
  }

  /// Sometimes makes the acquisition late, or the end a surprise.
  void add_temporary_link(ScenarioLink link) {
    if (random_.draw_event(0.3)) link.planned_start_s = link.start_s - random_.draw_uniform(0, 2);
    if (random_.draw_event(0.3)) link.planned_end_s = link.end_s + random_.draw_uniform(0, 3);
    scenario_.links.push_back(link);
  }

  void add_permanent_link(LinkEnd a, LinkEnd b) {
    double start_s = 0;
    if (random_.draw_event(0.25)) {
      const double first_end_s = random_.draw_uniform(0.1, 0.7) * scenario_.duration_s;
      add_temporary_link(draw_link(a, b, 0, first_end_s));
      start_s = first_end_s + random_.draw_uniform(0.01, 0.3) * scenario_.duration_s;
    }
    scenario_.links.push_back(draw_link(a, b, start_s, 2 * scenario_.get_end_s()));
  }

  void add_permanent_links() {
    for (NodeIndex node = 1; node < satellite_count_; ++node) add_permanent_link({node - 1, 1}, {node, 0});
    NodeIndex satellite = draw_satellite();
    for (const NodeIndex station : scenario_.list_nodes(Role::Station)) {
      add_permanent_link({satellite, kDownlinkTerminal}, {station, 0});
      satellite = draw_other_satellite(satellite);
    }
  }

  void add_churning_links() {
    std::map<LinkEnd, double> busy_until_s;
    for (std::uint32_t count = random_.draw_integer(0, 2 * satellite_count_); count > 0; --count) {
      const LinkEnd a{draw_satellite(), kFirstChurningTerminal + random_.draw_integer(0, 1)};
      const LinkEnd b{draw_other_satellite(a.node), kFirstChurningTerminal + random_.draw_integer(0, 1)};
      const double start_s = std::max(busy_until_s[a], busy_until_s[b]) + random_.draw_log_uniform(0.001, 2);
      if (start_s >= scenario_.duration_s) continue;
      const double end_s =
          std::min(scenario_.duration_s, start_s + random_.draw_uniform(0.05, 0.6) * scenario_.duration_s);
      add_temporary_link(draw_link(a, b, start_s, end_s));
      busy_until_s[a] = busy_until_s[b] = end_s;
    }
  }

  void add_workload() {
    std::vector<std::string> tenants(random_.draw_integer(1, 3));
    for (std::size_t index = 0; index < tenants.size(); ++index) {
      tenants[index] = fmt::format("tenant-{}", index);
      scenario_.policy[tenants[index]].fleet_terms = {random_.draw_log_uniform(0.5, 4),
                                                      random_.draw_event(0.3) ? 0.5_mbps : Rate()};
    }
    const NodeIndex busy_satellite = draw_satellite();
    const RowIndex file_count = random_.draw_integer(8, 28);
    for (RowIndex row = 0; row < file_count; ++row) {
      scenario_.transfers.push_back({.start_s = random_.draw_uniform(-0.15, 0.9) * scenario_.duration_s,
                                     .node = random_.draw_event(0.5) ? busy_satellite : draw_satellite(),
                                     .tenant = random_.draw_element(tenants),
                                     .size_bytes = draw_file_size(),
                                     .priority = static_cast<Priority>(random_.draw_below(3))});
    }
    for (std::uint32_t count = random_.draw_integer(0, 3); count > 0; --count) {
      const RowIndex row = random_.draw_below(file_count);
      ScenarioTransfer duplicate = scenario_.transfers[row];
      duplicate.start_s = random_.draw_uniform(duplicate.start_s, scenario_.duration_s);
      duplicate.duplicate_of = row;
      scenario_.transfers.push_back(duplicate);
    }
    for (NodeIndex node = 0; node < satellite_count_; ++node) {
      scenario_.transfers.push_back({scenario_.duration_s, node, tenants.front(), random_.draw_integer(1, 40'000)});
    }
  }

  std::uint64_t draw_file_size() {
    if (random_.draw_event(0.05)) return random_.draw_integer(0, 1);
    if (random_.draw_event(0.1)) {
      const std::uint64_t segment_boundary = std::uint64_t{1} << random_.draw_integer(14, 17);
      return segment_boundary - 1 + random_.draw_integer(0, 2);
    }
    return random_.draw_log_uniform(random_.draw_event(0.3) ? 50'000 : 100, kMaxFileSize);
  }

  NodeIndex draw_satellite() { return random_.draw_below(satellite_count_); }
  NodeIndex draw_other_satellite(NodeIndex node) {
    return (node + random_.draw_integer(1, satellite_count_ - 1)) % satellite_count_;
  }

  RandomChoices random_;
  Scenario scenario_;
  std::uint32_t satellite_count_ = 0;
};

}  // namespace

Scenario make_random_scenario(std::uint64_t seed) { return ScenarioGenerator(seed).generate_scenario(); }

void add_removal_terms(Scenario& scenario) {
  RandomChoices random(derive_seed(scenario.seed, 41));
  scenario.spool_bytes = random.draw_log_uniform(1.15, 2) * kMaxFileSize;
  const ScenarioTransfer first = scenario.transfers.front();
  for (std::uint32_t count = random.draw_integer(8, 20); count > 0; --count) {
    const std::uint32_t priority = random.draw_below(3);
    scenario.transfers.push_back(
        {first.start_s + random.draw_uniform(0, 0.4) + 0.3 * priority, first.node,
         random.draw_event(0.7) ? first.tenant : random.draw_element(scenario.transfers).tenant,
         random.draw_integer(1, 200'000), static_cast<Priority>(priority)});
  }
  for (ScenarioTransfer& transfer : scenario.transfers) {
    RemovalTerms& terms = transfer.removal;
    terms.is_evictable = random.draw_event(0.6);
    const Duration lifetime = from_seconds(random.draw_log_uniform(0.3, 10));
    if (random.draw_event(0.2)) {
      terms.lifetime = lifetime;
    } else if (random.draw_event(0.25)) {
      terms.expiry_time = kSimulatedWallClock.to_wall_time(to_virtual_time(transfer.start_s)) + lifetime;
    }
    if (transfer.duplicate_of) terms = scenario.transfers[*transfer.duplicate_of].removal;
  }
}

}  // namespace crossflow
