#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {

TestScenario::TestScenario(std::size_t satellite_count, std::size_t station_count, std::size_t ground_node_count) {
  duration_s = 30;
  for (const auto& [role, count] :
       {std::pair(Role::Satellite, satellite_count), std::pair(Role::Station, station_count),
        std::pair(Role::Ground, ground_node_count)}) {
    for (std::size_t index = 0; index < count; ++index) {
      nodes.push_back({fmt::format("{}-{}", to_string(role), index), role, role == Role::Satellite ? "north" : ""});
    }
  }
  relay_buffer_bytes = 4 << 20;
  backhaul_rate = 100_mbps;
}

ScenarioLink& TestScenario::add_link(NodeIndex satellite, NodeIndex peer, const LinkConditions& conditions) {
  links.push_back({0, 1e5, {satellite, terminal_counts_[satellite]++}, {peer, terminal_counts_[peer]++}, conditions});
  return links.back();
}

void TestScenario::add_file(NodeIndex satellite, std::uint64_t size_bytes, double start_s, const std::string& tenant) {
  policy.try_emplace(tenant);
  transfers.push_back({start_s, satellite, tenant, size_bytes});
}

TestScenario make_chain_scenario(const LinkConditions& conditions) {
  TestScenario scenario(2, 1, 1);
  scenario.add_link(0, 1, conditions);
  scenario.add_link(1, scenario.get_station(0), conditions);
  return scenario;
}

TestScenario make_grid_scenario(std::uint64_t bytes_per_flow) {
  constexpr NodeIndex kSide = 5;
  constexpr std::size_t kFilesPerFlow = 20;
  TestScenario scenario(kSide * kSide, 5, 3);
  scenario.scale = 0.01;  // Scales the express and striping limits.
  LinkConditions crosslink = kTestLink;
  crosslink.rate *= 2.5;
  for (NodeIndex node = 0; node < kSide * kSide; ++node) {
    if (node >= 3 * kSide) scenario.nodes[node].domain = "south";
    scenario.add_link(node, node / kSide * kSide + (node + 1) % kSide, crosslink);
    scenario.add_link(node, (node + kSide) % (kSide * kSide), crosslink);
  }
  std::size_t station_index = 0;
  for (const NodeIndex node : {1, 8, 10, 17, 24}) scenario.add_link(node, scenario.get_station(station_index++));
  for (const NodeIndex node : {2, 3, 6, 7, 12, 13}) {
    for (const char* tenant : {"alpha", "beta", "gamma"}) {
      for (std::size_t index = 0; index < kFilesPerFlow; ++index)
        scenario.add_file(node, bytes_per_flow / kFilesPerFlow, 0, tenant);
    }
  }
  return scenario;
}

SimulationSetup make_audited_setup(const Scenario& scenario) {
  SimulationSetup setup = make_simulation_setup(scenario);
  setup.audits_every_step = true;
  setup.description.checks_fairness = false;
  return setup;
}

testing::AssertionResult has_kept_promises(const RunRecord& record) {
  if (record.has_passed()) return testing::AssertionSuccess();
  return testing::AssertionFailure() << record.violations.size()
                                     << " violations; the first: " << record.violations.front().message;
}

std::vector<NodeStatistics> list_statistics(const RunRecord& record, NodeIndex node) {
  std::vector<NodeStatistics> statistics;
  for (const NodeReport& report : record.observations.reports) {
    if (report.identity == record.scenario.get_identity(node)) statistics.push_back(report.node);
  }
  return statistics;
}

}  // namespace crossflow
