// What the fleet remembers about its stores and its nodes.
#include <gtest/gtest.h>

#include "fleet/agent/node_registry.hpp"
#include "fleet/agent/store_checkpoint_replica.hpp"
#include "fleet/channel/fleet.pb.h"
#include "testbed/virtual_fleet/test_fleet.hpp"

namespace crossflow {
namespace {

KnownStores make_stores(std::uint64_t head) {
  KnownStores stores;
  for (NodeId node = 0; node < 8; ++node)
    stores[{.creation_time_ms = 1'800'000'000'000, .id = 7, .lineage_id = 7}][{node, 1'800'000'000'000, 1}] = head;
  return stores;
}

auto has_head(std::uint64_t head) {
  return
      [=](TestFleetNode& node) { return node.agent->get_store_checkpoint_replica().get_stores() == make_stores(head); };
}

void announce_head(TestFleet& fleet, std::uint64_t head) {
  fleet.nodes[0].agent->get_store_checkpoint_replica().merge_stores(make_stores(head));
  fleet.nodes[0].has_input = true;
}

TEST(StoreCheckpointReplicaTest, HeadsOfEightBusyGroundNodesSpreadInUnder100BitsPerSecond) {
  TestFleet fleet(3);
  fleet.connect_nodes(0, 1);
  fleet.connect_nodes(1, 2);
  for (std::uint64_t head = 1; head <= 600; ++head) {
    announce_head(fleet, head);
    fleet.run_for(1s);
  }
  EXPECT_LT(fleet.nodes[0].sent_bytes * 8 / 600, 100U);
  EXPECT_TRUE(fleet.run_until_all(61s, has_head(600)));
}

TEST(StoreCheckpointReplicaTest, SurvivesPowerLossAndReplacesDamagedFileFromNeighbor) {
  TestFleet fleet(2);
  fleet.connect_nodes(0, 1);
  announce_head(fleet, 5);
  fleet.run_for(1s);
  ASSERT_TRUE(fleet.nodes[0].disk.flip_bit("state/fleet/stores.1"));
  fleet.restart_node(0);
  fleet.restart_node(1);
  EXPECT_TRUE(fleet.nodes[0].agent->get_store_checkpoint_replica().get_stores().empty());
  fleet.connect_nodes(0, 1);
  EXPECT_TRUE(fleet.run_until_all(1s, has_head(5)));
}

TEST(IdentityFaultTest, EndsWithTheRevocationOfTheClonedKey) {
  TestFleet fleet(1);
  TestFleetNode& node = fleet.nodes[0];
  node.role = Role::Ground;
  fleet.restart_node(0);
  fleet.run_for(300s);
  for (const std::uint32_t instance : {1, 2, 1}) {
    fleet::NodeAnnouncement announcement;
    announcement.set_id(7);
    announcement.set_name("satellite");
    announcement.set_instance(instance);
    announcement.set_uptime_ms(fleet.now.time_since_epoch() / 1ms);
    ASSERT_TRUE(node.agent->get_registry().handle_announcement(0, announcement));
    node.has_input = true;
    fleet.run_for(20s);
  }
  const auto count_faults = [&] {
    std::vector<ComponentFault> faults;
    node.agent->add_faults(faults);
    return std::ranges::count(faults, "identity", &ComponentFault::component);
  };
  ASSERT_EQ(count_faults(), 1);
  node.credentials->add_revoked(7);
  EXPECT_EQ(count_faults(), 0);
}

class NodeRegistryTest : public testing::Test {
 protected:
  /// Returns whether the registry then reports a duplicate.
  bool receive_announcement(std::uint32_t instance, Duration uptime, Duration arrival_time) {
    fleet::NodeAnnouncement announcement;
    announcement.set_id(1);
    announcement.set_name("satellite");
    announcement.set_instance(instance);
    announcement.set_uptime_ms(uptime / 1ms);
    EXPECT_TRUE(registry_.handle_announcement(0, announcement));
    registry_.poll(TimePoint(arrival_time));
    return registry_.get_entries().front().is_duplicated;
  }

  TestFleetNode transport_{9};
  const NodeIdentity identity_{9, Role::Ground, "ground"};
  OperationsRouter router_{identity_, transport_, /*seed=*/1};
  NodeRegistry registry_{identity_, 1, "", router_};
};

TEST_F(NodeRegistryTest, ReportsOverlappingProcessesUntilOneHasEnded) {
  EXPECT_FALSE(receive_announcement(1, 100s, 100s));
  EXPECT_FALSE(receive_announcement(2, 8s, 110s));
  EXPECT_TRUE(receive_announcement(1, 160s, 160s));
  EXPECT_FALSE(receive_announcement(1, 300s, 300s));
}

TEST_F(NodeRegistryTest, ReportsClonesInSeparatePassesUntilBothAreSilent) {
  EXPECT_FALSE(receive_announcement(1, 1000s, 1000s));
  EXPECT_TRUE(receive_announcement(2, 2000s, 2000s));
  EXPECT_TRUE(receive_announcement(2, 2060s, 2060s));
  registry_.poll(TimePoint(5000s));
  EXPECT_FALSE(registry_.get_entries().front().is_duplicated);
}

TEST_F(NodeRegistryTest, RestartIsNoDuplicateIfTheOnlyOldAnnouncementWasDelayed) {
  EXPECT_FALSE(receive_announcement(1, 8s, 20s));
  EXPECT_FALSE(receive_announcement(2, 4s, 20s));
  EXPECT_FALSE(receive_announcement(2, 16s, 26s));
  EXPECT_FALSE(receive_announcement(2, 32s, 42s));
}

TEST_F(NodeRegistryTest, DelayedAnnouncementOfRestartedNodeIsNoDuplicate) {
  EXPECT_FALSE(receive_announcement(1, 40s, 40s));
  EXPECT_FALSE(receive_announcement(2, 16s, 117s));
  EXPECT_FALSE(receive_announcement(1, 100s, 130s));
  EXPECT_FALSE(receive_announcement(2, 32s, 133s));
}

}  // namespace
}  // namespace crossflow
