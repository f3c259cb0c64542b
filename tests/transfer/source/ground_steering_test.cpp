#include "transfer/source/ground_steering.hpp"

#include <gtest/gtest.h>

#include "mesh/forwarding/ground_selector.hpp"
#include "transfer/format/status_format.pb.h"

namespace crossflow {
namespace {

constexpr TimePoint kStartTime{};
constexpr std::uint32_t kAddressCount = 3000;

/// Three ground nodes, whose IDs equal their ports at a station.
class GroundSteeringTest : public testing::Test {
 protected:
  GroundSteeringTest() {
    for (const NodeId node : {1, 2, 3}) selector_.add_ground_node(node, node);
  }

  void set_first_percentage(std::uint32_t percentage) {
    status_format::GroundWeights weights;
    for (const NodeId node : {1, 2, 3}) {
      weights.add_nodes(node);
      weights.add_percentages(node == 1 ? percentage : 100);
    }
    steering_.set_weights(weights, kStartTime);
  }

  [[nodiscard]] double measure_first_fraction(bool is_small_file, TimePoint now = kStartTime) const {
    double count = 0;
    for (std::uint32_t key = 0; key < kAddressCount; ++key)
      count += selector_.select_port(steering_.steer_address({key}, is_small_file, now)) == 1 ? 1 : 0;
    return count / kAddressCount;
  }

  GroundSelector selector_;
  GroundSteering steering_;
};

TEST_F(GroundSteeringTest, NodeGetsAddressesInProportionToItsWeight) {
  set_first_percentage(0);
  EXPECT_EQ(measure_first_fraction(/*is_small_file=*/false), 0);
  set_first_percentage(50);
  EXPECT_NEAR(measure_first_fraction(/*is_small_file=*/false), 0.5 / 2.5, 0.03);
  EXPECT_NEAR(measure_first_fraction(/*is_small_file=*/true), 0.25 / 2.25, 0.03);
}

TEST_F(GroundSteeringTest, WeightsExpire) {
  set_first_percentage(0);
  EXPECT_EQ(measure_first_fraction(/*is_small_file=*/false, kStartTime + kGroundWeightLifetime - 1ns), 0);
  EXPECT_NEAR(measure_first_fraction(/*is_small_file=*/false, kStartTime + kGroundWeightLifetime), 1.0 / 3, 0.03);
}

TEST_F(GroundSteeringTest, KeepsNodeIdsAndTheKeysOfOtherNodes) {
  set_first_percentage(0);
  const GroundAddress node_address{1, /*is_node_id=*/true};
  EXPECT_EQ(steering_.steer_address(node_address, /*is_small_file=*/false, kStartTime), node_address);
  for (std::uint32_t key = 0; key < kAddressCount; ++key) {
    if (selector_.select_port({key}) == 1) continue;
    ASSERT_EQ(steering_.steer_address({key}, /*is_small_file=*/true, kStartTime).value, key);
  }
}

TEST_F(GroundSteeringTest, LikelyAddressesCoverStreamsThatOtherWeightsHaveSteered) {
  EXPECT_EQ(steering_.list_likely_addresses({7}, kStartTime).size(), 1U);
  std::uint32_t found_count = 0;
  for (std::uint32_t key = 0; key < kAddressCount; ++key) {
    set_first_percentage(0);
    const auto port = selector_.select_port(steering_.steer_address({key}, /*is_small_file=*/false, kStartTime));
    set_first_percentage(100);
    for (const GroundAddress address : steering_.list_likely_addresses({key}, kStartTime))
      found_count += selector_.select_port(address) == port ? 1 : 0;
  }
  EXPECT_NEAR(found_count, 0.985 * kAddressCount, 0.015 * kAddressCount);
}

}  // namespace
}  // namespace crossflow
