#include "ground/releases/entitlements.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/core/timestamp.hpp"
#include "ground/ledger/rollback_detection/guarded_store.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/queries/entitlement_groups.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

TEST(EntitlementsTest, SumsAddUpAcrossARestartButNotAcrossGroundNodes) {
  const TemporaryDirectory directory;
  GuardedStore ground(make_directory_location(get_posix_file_system(), directory.get_path()), {}, {.seed = 1}, 1);
  require_value(SampleFile({"imaging", "scene"}, 1, 10).deliver_file(ground));
  const auto records = require_value(open_store_backend(directory.get_path(), {.is_read_only = true}));
  const WallTime start_time = std::chrono::floor<std::chrono::hours>(kStartTime);
  const auto read_bytes = [&] { return require_value(read_entitlements(*records, start_time, start_time + 1h)); };
  // Each process also records a tenant of its own, which shows that it has written.
  const auto run_process = [&](const std::string& name, Duration time) {
    EntitlementRecorder(directory.get_path(), name)
        .add_sample({{{1}, {{"imaging", 1000}, {name, 1}}}}, start_time + time, TimePoint());
    const auto has_written = [&] {  // The shared record is the last.
      const std::string key = "entitlements/" + format_timestamp(start_time).substr(0, 10);
      return require_value(records->read_record(key)).value_or("").find(name) != std::string::npos;
    };
    for (int count = 0; count < 6000 && !has_written(); ++count) std::this_thread::sleep_for(10ms);
    return read_bytes()["imaging"];
  };
  EXPECT_EQ(run_process("first", 10s), 1000);
  EXPECT_EQ(run_process("concurrent", 10s), 1000);
  EXPECT_EQ(run_process("restarted", 60s), 2000);
}

/// Returns the recorded bytes of two samples of 1,000 bytes, which are 2 s apart.
double record_two_samples(bool stops_recorder) {
  const TemporaryDirectory directory;
  GuardedStore ground(make_directory_location(get_posix_file_system(), directory.get_path()), {}, {.seed = 1}, 1);
  require_value(SampleFile({"imaging", "scene"}, 1, 10).deliver_file(ground));
  const auto records = require_value(open_store_backend(directory.get_path(), {.is_read_only = true}));
  const WallTime start_time = std::chrono::floor<std::chrono::hours>(kStartTime);
  const auto read_bytes = [&] {
    return require_value(read_entitlements(*records, start_time, start_time + 1h))["imaging"];
  };
  std::optional<EntitlementRecorder> recorder(std::in_place, directory.get_path(), "ground");
  recorder->add_sample({{{1}, {{"imaging", 1000}}}}, start_time, TimePoint());
  for (int count = 0; count < 6000 && read_bytes() == 0; ++count) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(read_bytes(), 1000);
  recorder->add_sample({{{1}, {{"imaging", 1000}}}}, start_time + 2s, TimePoint() + 2s);
  const auto stop_time = std::chrono::steady_clock::now();
  if (stops_recorder) recorder.reset();
  const bool has_timed_out = std::chrono::steady_clock::now() - stop_time >= 3s;
  // On a busy disk, the last write can outlast the destructor's timeout.
  for (int count = 0; has_timed_out && count < 2000 && read_bytes() < 2000; ++count) std::this_thread::sleep_for(10ms);
  return read_bytes();
}

TEST(EntitlementsTest, LastSamplesOfAStoppedGroundNodeAreRecorded) {
  EXPECT_EQ(record_two_samples(/*stops_recorder=*/true), 2000);
}

TEST(EntitlementsTest, LastSamplesOfACrashedGroundNodeAreRecorded) {
  const double byte_count = record_two_samples(/*stops_recorder=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(byte_count, 2000), "2000");
}

struct NodeSample {
  std::string node_name;
  std::set<std::uint32_t> satellite_ids;
  std::uint32_t time_s = 10;
};

/// Each sample has 1,000 bytes, and a record of its own.
std::uint64_t sum_samples(const std::vector<NodeSample>& samples) {
  EntitlementGroups all_groups;
  for (const auto& [node_name, satellite_ids, time_s] : samples) {
    EntitlementGroups groups;
    groups.add_sample(node_name, {{satellite_ids, {{"imaging", 1000}}}}, time_s);
    EXPECT_TRUE(all_groups.add_record(node_name, groups.encode_record()));
  }
  return all_groups.sum_groups()[{"imaging", 0}].byte_count;
}

TEST(EntitlementsTest, OnlyGroupsWithoutACommonSatelliteAddUpAcrossGroundNodes) {
  constexpr std::uint32_t kUnknown = GroupEntitlements::kUnknownSatellite;
  EXPECT_EQ(sum_samples({{"a", {1}}, {"b", {2}}}), 2000);
  EXPECT_EQ(sum_samples({{"a", {1}}, {"a", {2}}, {"b", {2}}, {"b", {3}}}), 3000);
  EXPECT_EQ(sum_samples({{"a", {1}}, {"b", {2}}, {"c", {1, 2}}}), 1000);
  EXPECT_EQ(sum_samples({{"a", {1, kUnknown}}, {"b", {2, kUnknown}}}), 1000);
  EXPECT_EQ(sum_samples({{"a", {1}, 10}, {"a", {1}, 20}, {"b", {1}, 15}}), 2000);
}

TEST(EntitlementsTest, SumOfAReplacedGroundNodeAddsToThatOfItsSuccessor) {
  EXPECT_EQ(sum_samples({{"old", {1}, 10}, {"old", {1}, 30}, {"new", {1}, 31}, {"other", {2}, 20}}), 4000);
  // A concurrent node covers the same bytes as both.
  EXPECT_EQ(sum_samples({{"old", {1}, 10}, {"new", {1}, 30}, {"b", {1}, 10}, {"b", {1}, 30}}), 2000);
}

TEST(EntitlementsTest, ShortShareCountsOnceAlthoughTwoNodesSampleItInDifferentSeconds) {
  EXPECT_EQ(sum_samples({{"a", {1}, 10}, {"a", {1}, 14}, {"b", {1}, 15}, {"b", {1}, 19}}), 2000);
}

TEST(EntitlementsTest, ShortShareCountsOnceAlthoughTheClocksOfTwoNodesDiffer) {
  const std::uint64_t byte_count = sum_samples({{"a", {1}, 10}, {"fast", {1}, 70}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(byte_count, 1000), "1000");
}

TEST(EntitlementsTest, RegionOfAnOlderGroundNodeAddsToThatOfAnUpgradedOne) {
  const TemporaryDirectory directory;
  const auto records = require_value(open_store_backend(directory.get_path(), {.seed = 1}));
  // Both nodes have sampled 1,000 bytes. The older one writes only the shared record, which keeps the largest sum.
  const std::string line = EntitlementSlot{1000, 10, 20}.format_line("imaging");
  ASSERT_TRUE(records->replace_record("entitlements/1970-01-01", line));
  ASSERT_TRUE(records->replace_record("entitlement-groups/1970-01-01.upgraded.1", "satellites 1\n" + line));
  const double byte_count = require_value(read_entitlements(*records, WallTime(), WallTime(1h)))["imaging"];
  EXPECT_GE(byte_count, 1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(byte_count, 2000), "2000");
}

TEST(EntitlementsTest, HandoverBetweenUnconnectedGroundNodesLosesNothingOfItsSlot) {
  const std::uint64_t byte_count = sum_samples({{"a", {1}, 10}, {"a", {2}, 200}, {"b", {2}, 10}, {"b", {1}, 200}});
  EXPECT_EQ(byte_count, 4000);
}

TEST(EntitlementsTest, SatelliteThatReturnsToItsGroundNodeLosesNothingOfItsSlot) {
  EXPECT_EQ(sum_samples({{"a", {1}, 10}, {"b", {1}, 100}, {"a", {1}, 200}}), 3000);
}

/// The node has a share at 10 s and at 200 s, and another has one at 100 s. Returns the first node's record too.
std::pair<std::uint64_t, std::string> sum_interrupted_share(const EntitlementSample& sample_between) {
  const EntitlementSample sample{{{1}, {{"imaging", 1000}}}};
  EntitlementGroups groups;
  groups.add_sample("a", sample, 10);
  groups.add_sample("a", sample_between, 100);
  groups.add_sample("a", sample, 200);
  groups.add_sample("a", sample, 202);
  EntitlementGroups all_groups;
  EXPECT_TRUE(all_groups.add_record("a", groups.encode_record()));
  all_groups.add_sample("b", sample, 100);
  return {all_groups.sum_groups()[{"imaging", 0}].byte_count, groups.encode_record()};
}

TEST(EntitlementsTest, RecordHasAPeriodForEachContactAndEndsWithTheirTotal) {
  const auto [byte_count, record] = sum_interrupted_share({});
  EXPECT_EQ(byte_count, 4000);
  EXPECT_EQ(record, "satellites 1\n10 10 1000 imaging\n200 202 2000 imaging\n10 202 3000 imaging\n");
}

TEST(EntitlementsTest, NodeThatKeepsHearingASatelliteHasOnePeriod) {
  EXPECT_EQ(sum_interrupted_share({{{1}, {}}}).first, 3000);
}

TEST(EntitlementsTest, OverlappingContactsOfTwoGroundNodesLoseNothingOfTheirSlot) {
  EntitlementGroups groups;
  for (const std::uint32_t time_s : {10, 100}) groups.add_sample("a", {{{1}, {{"imaging", 1000}}}}, time_s);
  for (const std::uint32_t time_s : {100, 190}) groups.add_sample("b", {{{1}, {{"imaging", 1000}}}}, time_s);
  const std::uint64_t byte_count = groups.sum_groups()[{"imaging", 0}].byte_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(byte_count, 3000), "3000");
}

}  // namespace
}  // namespace crossflow
