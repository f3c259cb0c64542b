#include "node/ground/ground_relay.hpp"

#include <gtest/gtest.h>

#include "mesh/forwarding/ground_selector.hpp"
#include "node/common/port_set.hpp"
#include "node/ground/backhaul.pb.h"
#include "testbed/simulated_credentials/simulated_credentials.hpp"

namespace crossflow {
namespace {

/// The relay of ground node `id`, whose first station selects only node 1, and whose second selects only node 2.
class RelayOfTwoStations : private PortObserver {
 public:
  explicit RelayOfTwoStations(NodeId id, bool is_first_outranked = false)
      : credentials_(make_simulated_credentials({.id = id, .role = Role::Ground})), relay(id, ports_) {
    for (const PortIndex port : {0, 1}) {
      backhaul::Message message;
      message.mutable_station_report()->add_ground_nodes(port + 1);
      // An outranked node is in neither list, also in the reports of earlier versions.
      if (!is_first_outranked || port == 0) message.mutable_station_report()->add_bypassed_ground_nodes(2 - port);
      relay.handle_report(port, message.station_report());
    }
  }

 private:
  void on_batch(RelayedBatch /*entry*/, TimePoint /*now*/) override {}
  void on_message(PortIndex /*port*/, MessageChannel /*channel*/, ByteView /*message*/, TimePoint /*now*/) override {}

  const Rate rate_ = Rate::from_bytes_per_second(1e6);
  const NodeSettings settings_{.ports = {{rate_, rate_}, {rate_, rate_}}};
  std::unique_ptr<Credentials> credentials_;
  PortSet ports_{settings_, *credentials_, *this, nullptr, /*seed=*/1, TimePoint()};

 public:
  GroundRelay relay;
};

TEST(GroundRelayTest, NodesThatStationsAvoidForTheirPathsAgreeOnTheOwner) {
  RelayOfTwoStations first(1);
  RelayOfTwoStations second(2);
  for (std::uint32_t value = 0; value < 20; ++value) {
    EXPECT_NE(first.relay.find_missed_owner(0, {value}).has_value(),
              second.relay.find_missed_owner(1, {value}).has_value());
  }
}

TEST(GroundRelayTest, NodeThatIsAvoidedForItsStoreOwnsNothing) {
  RelayOfTwoStations first(1, /*is_first_outranked=*/true);
  for (std::uint32_t value = 0; value < 20; ++value) EXPECT_EQ(first.relay.find_missed_owner(0, {value}), 2);
}

TEST(GroundRelayTest, SlowPathOutranksNoNodeWhileAllStoresHaveFaults) {
  GroundSelector selector;
  for (const PortIndex port : {0, 1}) {
    selector.add_ground_node(port, port + 1);
    selector.set_fault_level(port, 1);
  }
  selector.set_path_state(1, PathState::Slow);
  EXPECT_FALSE(selector.is_selectable(1));
  EXPECT_FALSE(selector.is_outranked(1));
  selector.set_fault_level(0, 0);
  EXPECT_TRUE(selector.is_outranked(1));
  EXPECT_FALSE(selector.is_outranked(0));
}

}  // namespace
}  // namespace crossflow
