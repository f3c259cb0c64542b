#include "testbed/run_record/time_table.hpp"

#include <gmock/gmock.h>

#include "tests/testbed/scenario/sample_scenario.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

TEST(TimeTableTest, DividesEachFileIntoItsIntervals) {
  const Scenario scenario = load_scenario({.transfers = "0,far,a,2e6\n10,near,a,2e7"});
  RunObservations observations{.submissions = {{0, -2, -1}, {1, 10, 11}},
                               .releases = {{scenario.get_file_key(0), 4}},
                               .outcomes = {{0, 7}},
                               .decode_intervals = {{0, 2, 3}, {0, 1, 2.5}, {1, 12, 20}}};
  const std::string table = format_time_table(evaluate_run(scenario, {.end_s = 100}, observations));
  EXPECT_THAT(table, HasSubstr("net of loss, s | 30.0 |"));
  EXPECT_THAT(table, HasSubstr("| Last receipt, s | - |"));
  EXPECT_THAT(table, HasSubstr("| First to last byte | 2.00; 2.00 | -; - |"));
  EXPECT_THAT(table, HasSubstr("| Last byte to the receipt | 4.00; 4.00 | -; - |"));
  EXPECT_THAT(table, HasSubstr("| 10.0 | 12.0 | - | - |\n| row-0 | far |"));
}

TEST(TimeTableTest, SumsTheHostsUntilMostSatellitesHaveFinished) {
  const Scenario scenario = load_scenario({.transfers = "0,far,a,1e9"});
  const RunObservations observations{.decodes = {{0, 5, 0, 500'000'000}},
                                     .outcomes = {{0, 10}},
                                     .host_samples = {{0, 0},
                                                      {0, 10, 40, 5, {{"ground", 10}, {"idle", 30}}},
                                                      {0, 20, 80, 5, {{"ground", 10}, {"idle", 70}}},
                                                      {1, 0},
                                                      {1, 4, 16, 0, {{"idle", 8}}},
                                                      {1, 6},
                                                      {1, 10, 16, 0, {{"idle", 16}}},  // Resumed at 6 s.
                                                      {2, 0},
                                                      {2, 10, 40, 0, {{"idle", 10}}}}};
  const std::string table = format_time_table(evaluate_run(scenario, {.end_s = 20}, observations));
  EXPECT_THAT(table, HasSubstr("| ground |  | 25.0 (25.0, 0) | 20.00 |"));
  EXPECT_THAT(table, HasSubstr("| idle | 50.0 (75.0, 1) | 75.0 (75.0, 0) |"));
  EXPECT_THAT(table, HasSubstr("| (disk busy) | 0.0 (0.0, 2) | 50.0 (50.0, 0) |"));
}

}  // namespace
}  // namespace crossflow
