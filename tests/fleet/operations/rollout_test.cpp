#include "fleet/operations/rollout.hpp"

#include <gmock/gmock.h>

namespace crossflow {
namespace {

/// Node 0 is a station. Every other node is a satellite with one held command, whose ID is the node's.
class RolloutTest : public testing::Test {
 protected:
  void create_fleet(NodeId satellite_count, std::uint32_t canary_count, std::uint32_t max_active_count) {
    for (NodeId id = 0; id <= satellite_count; ++id) {
      summaries.push_back(std::make_shared<telemetry::Summary>());
      summaries.back()->set_id(id);
      summaries.back()->set_role(static_cast<std::uint32_t>(id == 0 ? Role::Station : Role::Satellite));
      snapshot.nodes.push_back(
          {.name = fmt::format("{:04}", id), .summary = summaries.back(), .stale_time = snapshot.time});
      if (id == 0) continue;
      records[id].command.id = id;
      commands::Command& body = records[id].command.body;
      body.set_node_name(snapshot.nodes.back().name);
      body.set_sequence(2);
      body.mutable_rollout()->set_canary_count(canary_count);
      body.mutable_rollout()->set_max_active_count(max_active_count);
      body.mutable_rollout()->set_max_failure_count(1);
    }
  }

  void add_link(NodeId first, NodeId second) {
    for (const auto& [id, peer_id] : {std::pair(first, second), std::pair(second, first)}) {
      telemetry::Summary::Link& link = *summaries[id]->add_links();
      link.set_peer_id(peer_id);
      link.set_is_usable(true);
    }
  }

  void create_star(NodeId satellite_count, std::uint32_t canary_count, std::uint32_t max_active_count) {
    create_fleet(satellite_count, canary_count, max_active_count);
    for (NodeId id = 1; id <= satellite_count; ++id) add_link(0, id);
  }

  std::set<NodeId> release_commands() {
    std::set<NodeId> ids;
    for (const auto& [id, stage] : select_releases(records, list_rollouts(records), snapshot)) {
      records[id].stage = stage;
      ids.insert(id);
    }
    return ids;
  }

  std::string get_stop_reason() { return list_rollouts(records).front().get_stop_reason(); }

  /// Counts the nodes that have a path through none of `down_ids`.
  std::size_t count_connected_nodes(const std::set<NodeId>& down_ids) {
    std::set<NodeId> reached{0};
    for (std::vector<NodeId> stack{0}; !stack.empty();) {
      const NodeId id = stack.back();
      stack.pop_back();
      for (const auto& link : summaries[id]->links()) {
        if (reached.insert(link.peer_id()).second && !down_ids.contains(link.peer_id()))
          stack.push_back(link.peer_id());
      }
    }
    return reached.size();
  }

  std::vector<std::shared_ptr<telemetry::Summary>> summaries;
  FleetSnapshot snapshot;
  CommandRecords records;
};

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(RolloutTest, ReleasesNoOtherUntilAllCanariesHaveSucceeded) {
  create_star(9, /*canary_count=*/2, /*max_active_count=*/3);
  EXPECT_THAT(release_commands(), ElementsAre(1, 2));
  records[1].state = CommandState::Succeeded;
  EXPECT_THAT(release_commands(), IsEmpty());
  records[2].state = CommandState::Withdrawn;
  EXPECT_THAT(release_commands(), ElementsAre(3));
  records[3].state = CommandState::Succeeded;
  EXPECT_THAT(release_commands(), ElementsAre(4, 5, 6));
  records[5].state = CommandState::Succeeded;
  EXPECT_THAT(release_commands(), ElementsAre(7));
}

TEST_F(RolloutTest, StopsAtAFailedCanary) {
  create_star(3, /*canary_count=*/1, /*max_active_count=*/3);
  EXPECT_THAT(release_commands(), ElementsAre(1));
  records[1].state = CommandState::Failed;
  EXPECT_THAT(release_commands(), IsEmpty());
  EXPECT_EQ(get_stop_reason(), "the canary 0001 has failed");
}

TEST_F(RolloutTest, StopsAfterMoreFailuresThanItsLimit) {
  create_star(3, /*canary_count=*/0, /*max_active_count=*/1);
  for (const NodeId id : {1, 2}) {
    EXPECT_THAT(release_commands(), ElementsAre(id));
    records[id].state = CommandState::Failed;
  }
  EXPECT_THAT(release_commands(), IsEmpty());
  EXPECT_EQ(get_stop_reason(), "2 satellites have failed, and the limit is 1");
}

TEST_F(RolloutTest, HoldsASatelliteThatIsOutOfContactOrHasAnEarlierCommand) {
  create_star(3, /*canary_count=*/0, /*max_active_count=*/3);
  snapshot.nodes[1].stale_time -= 1s;
  records[9].command.id = 9;
  records[9].command.body.set_node_name("0002");
  EXPECT_THAT(release_commands(), ElementsAre(3));
  snapshot.nodes[1].stale_time = snapshot.time;
  records[9].state = CommandState::Succeeded;
  EXPECT_THAT(release_commands(), ElementsAre(1, 2));
}

TEST_F(RolloutTest, RestartsTheRelaysOfAChainAlone) {
  create_fleet(3, /*canary_count=*/0, /*max_active_count=*/3);
  for (NodeId id = 0; id < 3; ++id) add_link(id, id + 1);
  for (const NodeId id : {3, 1, 2}) {
    EXPECT_THAT(release_commands(), ElementsAre(id));
    EXPECT_THAT(release_commands(), IsEmpty());
    records[id].state = CommandState::Succeeded;
  }
}

TEST_F(RolloutTest, KeepsEverySatelliteOfATorusConnected) {
  constexpr NodeId kCount = 600;
  constexpr NodeId kPlaneSize = 30;
  create_fleet(kCount, /*canary_count=*/0, /*max_active_count=*/kCount);
  for (NodeId index = 0; index < kCount; ++index) {
    add_link(index + 1, (index + kPlaneSize) % kCount + 1);
    add_link(index + 1, index - index % kPlaneSize + (index + 1) % kPlaneSize + 1);
    if (index % 97 == 0) add_link(0, index + 1);
  }
  std::set<NodeId> active_ids;
  for (int step = 0; list_rollouts(records).front().get_state() == "running"; ++step) {
    ASSERT_LT(step, 40);
    active_ids.merge(release_commands());
    ASSERT_EQ(count_connected_nodes(active_ids), kCount + 1);
    // Half of the commands stay active, so later releases must respect them.
    std::erase_if(active_ids, [&](NodeId id) {
      if ((id + step) % 2 == 0) records[id].state = CommandState::Succeeded;
      return is_final(records[id].state);
    });
  }
}

}  // namespace
}  // namespace crossflow
