// Announcements and allocations that arrive late or never.
#include <gtest/gtest.h>

#include "base/wire/protobuf_bytes.hpp"
#include "mesh/control/message_codec.hpp"
#include "tests/mesh/control/control_mesh.hpp"

namespace crossflow {
namespace {

constexpr BytesPerSecond kDownlinkRate = 1e6;
constexpr Duration kPeriod = 200ms;

/// Satellite 0 is the coordinator, and has the downlink and a backlog. Satellite 1 is its neighbor.
class LateMessageTest : public testing::Test {
 protected:
  LateMessageTest() {
    for (NodeId id = 0; id < 2; ++id) mesh.add_satellite();
    mesh.connect_nodes(0, 1, 3 * kDownlinkRate);
    mesh.connect_nodes(0, mesh.add_station(), kDownlinkRate);
    mesh.add_flow(0, /*tenant=*/1);
    mesh.run_for(3s);
  }

  void pause_node(NodeId id, Duration duration) {
    mesh.get_node(id).is_paused = true;
    mesh.run_for(duration);
    mesh.get_node(id).is_paused = false;
  }

  void drop_member_allocations(Duration duration) {
    for (const TimePoint end = mesh.get_time() + duration; mesh.get_time() < end; mesh.run_step()) {
      for (auto& [arrival, part] : mesh.get_node(1).ports[0].inbox) {
        control::Message message = parse_control_message(ByteView(part).subspan(1)).value();
        message.clear_distributions();
        part = encode_protobuf(message);
        part.insert(part.begin(), 0);
      }
    }
  }

  ControlMesh mesh;
};

TEST_F(LateMessageTest, CoordinatorIsReplacedAfterTwoRoundsEvenAfterALateAnnouncement) {
  pause_node(1, 3 * kPeriod);
  mesh.run_for(2s);
  const ControlCounters& counters = mesh.get_controller(1).get_counters();
  const std::uint64_t change_count = counters.coordinator_changes;
  pause_node(0, 2 * kPeriod + 50ms);
  EXPECT_EQ(counters.coordinator_changes, change_count + 1);
}

TEST_F(LateMessageTest, CoordinatorIsReplacedAfterTwoRoundsDespiteVaryingLatency) {
  for (int round = 0; round < 30; ++round) {
    mesh.get_node(1).is_paused = true;
    while (mesh.get_node(1).ports[0].inbox.empty()) mesh.run_step();
    pause_node(1, round % 2 == 0 ? 100ms : 160ms);
    mesh.run_step();
  }
  const ControlCounters& counters = mesh.get_controller(1).get_counters();
  const std::uint64_t change_count = counters.coordinator_changes;
  pause_node(0, 2 * kPeriod + 50ms);
  EXPECT_EQ(counters.coordinator_changes, change_count + 1);
}

TEST_F(LateMessageTest, LostAllocationsCostNoShare) {
  constexpr int kLostRoundCount = 8;
  constexpr int kRoundCount = 50;
  const auto sum_grants = [&] {
    double round_count = 0;
    for (int round = 0; round < kRoundCount; ++round) {
      mesh.run_for(kPeriod);
      round_count += mesh.get_granted_rate(1) / (kDownlinkRate / 2);
    }
    return round_count;
  };
  mesh.add_flow(1, /*tenant=*/2);
  drop_member_allocations((kLostRoundCount + 1) * kPeriod);
  // Tenant 1 has not used the lost grants, so half of the refund is a common credit, and void.
  const double round_count = sum_grants();
  EXPECT_GT(round_count, kRoundCount + kLostRoundCount / 2);
  EXPECT_LT(round_count, kRoundCount + kLostRoundCount / 2 + 1);
}

}  // namespace
}  // namespace crossflow
