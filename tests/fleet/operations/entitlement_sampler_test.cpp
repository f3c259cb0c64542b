#include <gtest/gtest.h>

#include "testbed/virtual_fleet/operated_fleet.hpp"

namespace crossflow {
namespace {

/// Passes reports directly to a ground node's table. Each has a share of 1,000 bytes a second.
class EntitlementSamplingTest : public testing::Test, protected OperatedFleet {
 protected:
  EntitlementSamplingTest() : OperatedFleet(2, 1) { sample_bytes(0s); }

  void report_share(NodeId id, NodeId peer_id, Duration time) {
    telemetry::Summary summary;
    summary.set_id(id);
    summary.set_role(static_cast<std::uint32_t>(Role::Satellite));
    summary.add_links()->set_peer_id(peer_id);
    summary.mutable_links(0)->set_is_usable(true);
    summary.add_tenants()->set_name("acme");
    summary.mutable_tenants(0)->set_tenant_share(1000);
    OperationsMessage message{OperationsTopic::Summary, summary.SerializeAsString()};
    message.route.node_name = fmt::format("node-{}", id);
    message.creation_time = mesh.now + time;
    get_ground().table->handle_message(message, mesh.now + time);
  }

  EntitlementSample take_sample(Duration time) { return get_ground().table->sample_entitlements(mesh.now + time); }

  double sample_bytes(Duration time) {
    double byte_count = 0;
    for (GroupEntitlements& group : take_sample(time)) byte_count += group.bytes["acme"];
    return byte_count;
  }
};

TEST_F(EntitlementSamplingTest, GroupWithALinkToAnUnheardNodeMayExtendBeyondItsMembers) {
  report_share(0, /*peer_id=*/1, 1s);
  EXPECT_EQ(take_sample(1s).at(0).satellite_ids, (std::set<std::uint32_t>{0, GroupEntitlements::kUnknownSatellite}));
  report_share(1, /*peer_id=*/0, 2s);
  EXPECT_EQ(take_sample(2s).at(0).satellite_ids, (std::set<std::uint32_t>{0, 1}));
}

TEST_F(EntitlementSamplingTest, SharesAddUpOnlyAcrossSatellitesWithoutACrosslink) {
  for (const NodeId id : {0, 1}) report_share(id, /*peer_id=*/2, 1s);
  EXPECT_EQ(sample_bytes(1s), 2000);
  for (const NodeId id : {0, 1}) report_share(id, 1 - id, 2s);
  EXPECT_EQ(sample_bytes(2s), 1000);
}

TEST_F(EntitlementSamplingTest, ShareLastsBetweenSlowReportsButNotAfterTheLastOne) {
  double byte_count = 0;
  for (Duration time = 1s; time <= 100s; time += 1s) {
    if (time == 1s || time == 11s) report_share(0, /*peer_id=*/2, time);
    byte_count += sample_bytes(time);
  }
  EXPECT_EQ(byte_count, 16'000);
}

}  // namespace
}  // namespace crossflow
