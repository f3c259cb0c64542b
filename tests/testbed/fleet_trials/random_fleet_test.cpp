#include "testbed/fleet_trials/random_fleet.hpp"

#include <gmock/gmock.h>

#include "testbed/fleet_trials/fleet_properties.hpp"
#include "testbed/fleet_trials/walker_shell.hpp"
#include "testbed/scenario/scenario_writer.hpp"
#include "tests/testbed/scenario/sample_scenario.hpp"

namespace crossflow {
namespace {

TEST(WalkerShellTest, DelaysAndVisibilityFollowTheGeometry) {
  const WalkerShell shell{.plane_count = 1, .plane_size = 30, .altitude_km = 550};
  EXPECT_NEAR(shell.find_crosslink_delay_ms(0, 1, 100).value(), 4.826, 0.001);
  EXPECT_FALSE(shell.find_crosslink_delay_ms(0, 4, 100));
  EXPECT_NEAR(shell.find_downlink_delay_ms(0, {}, 0).value(), 1.835, 0.001);
  EXPECT_TRUE(shell.find_downlink_delay_ms(0, {}, 240));
  EXPECT_FALSE(shell.find_downlink_delay_ms(0, {}, 270));
}

TEST(RandomFleetTest, ShapesCoverEveryTopologyAndSize) {
  std::map<FleetTopology, int> topology_counts;
  std::vector<std::uint32_t> sizes;
  for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
    ++topology_counts[get_fleet_shape(seed).topology];
    sizes.push_back(get_fleet_shape(seed).get_satellite_count());
  }
  EXPECT_THAT(topology_counts,
              testing::AllOf(testing::SizeIs(4), testing::Each(testing::Pair(testing::_, testing::Ge(100)))));
  EXPECT_EQ(std::ranges::min(sizes), 2);
  EXPECT_EQ(std::ranges::max(sizes), 600);
}

TEST(RandomFleetTest, EveryGeneratedScenarioIsValid) {
  const TemporaryDirectory directory;
  const auto expect_valid = [&](const Scenario& scenario) {
    ASSERT_TRUE(write_scenario(scenario, directory.get_path()));
    const Scenario read_back = require_value(read_scenario(directory.get_path()));
    EXPECT_EQ(read_back.policy, scenario.policy);
    EXPECT_EQ(read_back.links.size(), scenario.links.size());
    EXPECT_EQ(read_back.transfers.size(), scenario.transfers.size());
  };
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    if (get_fleet_shape(seed).get_satellite_count() > 100) continue;
    SCOPED_TRACE(seed);
    const RandomFleet fleet = make_random_fleet(seed);
    expect_valid(fleet.scenario);
    expect_valid(make_property_case(fleet, kFleetProperties[seed % std::size(kFleetProperties)]).variant);
  }
}

}  // namespace
}  // namespace crossflow
