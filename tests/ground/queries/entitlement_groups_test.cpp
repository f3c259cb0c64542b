#include "ground/queries/entitlement_groups.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace crossflow {
namespace {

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
