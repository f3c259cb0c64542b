#include <gmock/gmock.h>

#include "node/satellite/satellite_node.hpp"
#include "testbed/emulator/host_record.hpp"
#include "testbed/emulator/placement.hpp"
#include "testbed/emulator/spool_audit.hpp"
#include "testbed/scenario/generated_content.hpp"
#include "tests/testbed/scenario/sample_scenario.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

TEST(PlacementTest, CutsFewLinksOfATorusWhateverTheNodeOrder) {
  constexpr NodeIndex kSide = 20;
  constexpr NodeIndex kNodeCount = kSide * kSide;
  Scenario scenario{.duration_s = 10, .nodes = std::vector<ScenarioNode>(kNodeCount)};
  scenario.nodes.resize(kNodeCount + 4, {.role = Role::Ground});
  const auto get_end = [](NodeIndex x, NodeIndex y) {
    return LinkEnd{(x % kSide * kSide + y % kSide) * 173 % kNodeCount};
  };
  for (NodeIndex x = 0; x < kSide; ++x) {
    for (NodeIndex y = 0; y < kSide; ++y) {
      scenario.links.push_back({0, 10, get_end(x, y), get_end(x + 1, y)});
      scenario.links.push_back({0, 10, get_end(x, y), get_end(x, y + 1)});
    }
  }
  const std::vector<std::size_t> hosts = assign_hosts(scenario, 4, /*has_shared_store=*/true);
  for (std::size_t host = 0; host < 4; ++host) EXPECT_EQ(std::ranges::count(hosts, host), kNodeCount / 4 + 1);
  // The optimum is 80 of the 800 links, and a random placement cuts 600.
  EXPECT_LE(std::ranges::count_if(scenario.links,
                                  [&](const ScenarioLink& link) { return hosts[link.a.node] != hosts[link.b.node]; }),
            160);
  EXPECT_EQ(assign_hosts(scenario, 4, /*has_shared_store=*/false).back(), 0);
}

TEST(SpoolAuditTest, FindsMissingDamagedAndDeletedFiles) {
  const Scenario scenario = load_scenario({.transfers = "0,far,a,99999\n0,far,a,99999\n0,far,a,10\n0,far,a,10"});
  const TemporaryDirectory directory;
  {
    const auto spool = require_value(Spool::open(get_posix_file_system(), {get_spool_directory(directory.get_path())}));
    for (const RowIndex row : {0, 1, 2}) {
      Bytes content = generate_content(get_content_seed(scenario, row), scenario.transfers[row].size_bytes);
      if (row == 1) content.back() ^= 1;
      require_value(spool_file(*spool, scenario.get_file_key(row), content));
    }
    require_value(set_spool_state(*spool, scenario.get_file_key(2), SpoolState::Acknowledged));
  }
  EXPECT_THAT(
      audit_spool(scenario, directory.get_path(), {0, 1, 2, 3}, /*time_s=*/7),
      ElementsAre(FieldsAre(1, 7, false, HasSubstr("differs"), std::nullopt), FieldsAre(2, 7, true, "", std::nullopt),
                  FieldsAre(3, 7, false, HasSubstr("no record"), std::nullopt)));
}

TEST(HostRecordTest, ToleratesOnlySmallClockDifferences) {
  const Scenario scenario = load_scenario({});
  std::vector<HostRecord> hosts(2);
  hosts[0].observations.releases = {
      {scenario.get_file_key(0), 5, "row-0.bin", 1000, compute_content_hash(scenario, 0)}};
  hosts[1].observations.outcomes = {{0, 4.9}};
  EXPECT_TRUE(evaluate_host_records(scenario, hosts, /*clock_tolerance_s=*/0.25).has_passed());
  EXPECT_FALSE(evaluate_host_records(scenario, hosts, /*clock_tolerance_s=*/0.05).has_passed());
}

TEST(HostRecordTest, WarnsIfAnyHostLackedCpuTime) {
  const Scenario scenario = load_scenario({});
  std::vector<HostRecord> hosts(2);
  EXPECT_THAT(evaluate_host_records(scenario, hosts, 0).description.warnings, testing::IsEmpty());
  hosts[1].late_timer_fraction = 0.5;
  EXPECT_THAT(format_run_summary(evaluate_host_records(scenario, hosts, 0)), HasSubstr("lacked CPU time (50%"));
}

}  // namespace
}  // namespace crossflow
