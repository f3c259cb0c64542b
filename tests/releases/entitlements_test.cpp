#include "releases/entitlements.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/timestamp.hpp"
#include "releases/entitlement_groups.hpp"
#include "storage/rollback_detection/guarded_store.hpp"
#include "storage/store_backends/open_store.hpp"
#include "tests/storage/test_support.hpp"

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

TEST(EntitlementsTest, HandoverBetweenUnconnectedGroundNodesLosesNothingOfItsSlot) {
  const std::uint64_t byte_count = sum_samples({{"a", {1}, 10}, {"a", {2}, 200}, {"b", {2}, 10}, {"b", {1}, 200}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(byte_count, 4000), "4000");
}

}  // namespace
}  // namespace crossflow
