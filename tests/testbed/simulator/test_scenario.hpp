// Builds small scenarios in memory, and reads figures from their run records.
#pragma once

#include <gtest/gtest.h>

#include "testbed/fault_trials/link_faults.hpp"

namespace crossflow {

inline constexpr LinkConditions kTestLink{.rate = 8_mbps, .delay = 10ms, .loss = 0.05};

/// The satellites come first, so a satellite's NodeIndex is its number. Links use the next free terminals.
struct TestScenario : Scenario {
  TestScenario(std::size_t satellite_count, std::size_t station_count, std::size_t ground_node_count);

  [[nodiscard]] NodeIndex get_station(std::size_t index) const { return list_nodes(Role::Station).at(index); }
  [[nodiscard]] NodeIndex get_ground_node(std::size_t index) const { return list_nodes(Role::Ground).at(index); }
  /// The link is up for the whole run.
  ScenarioLink& add_link(NodeIndex satellite, NodeIndex peer, const LinkConditions& conditions = kTestLink);
  void add_file(NodeIndex satellite, std::uint64_t size_bytes, double start_s = 0, const std::string& tenant = "alpha");

 private:
  std::map<NodeIndex, PortIndex> terminal_counts_;
};

/// Satellite 0, relay 1, one station and one ground node, in a line.
TestScenario make_chain_scenario(const LinkConditions& conditions = kTestLink);
/// A torus of 5 x 5 satellites in two domains, with 5 stations and 3 ground nodes. Satellites 1, 8, 10, 17 and 24 have
/// the downlinks. Three tenants on satellites 2, 3, 6, 7, 12 and 13 each have `bytes_per_flow` in 20 files.
TestScenario make_grid_scenario(std::uint64_t bytes_per_flow);

/// Returns a setup that audits the spools at every step, and does not check fairness.
SimulationSetup make_audited_setup(const Scenario& scenario);
testing::AssertionResult has_kept_promises(const RunRecord& record);
/// Returns the statistics of each process of `node`, oldest first.
std::vector<NodeStatistics> list_statistics(const RunRecord& record, NodeIndex node);

}  // namespace crossflow
