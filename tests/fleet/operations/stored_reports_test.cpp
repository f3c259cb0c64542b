#include <gtest/gtest-spi.h>

#include "operations_fixture.hpp"

namespace crossflow {
namespace {

/// Satellite 0 has been silent for 100 s, and the others until now, when the ground node starts with a slow clock.
class StoredReportsTest : public OperationsTest {
 protected:
  void load_reports(Duration downtime, Duration clock_error) {
    for (const NodeId relay : {1, 2}) mesh.disconnect_nodes(0, relay);
    update_routes();
    run_for(100s);
    const Bytes encoded = encode_fleet_table(get_snapshot(), kWallClock);
    set_downlink(0);
    run_for(downtime);
    restart_node(ground_id, [](SimulatedDisk& disk) { disk = SimulatedDisk(2); });
    ASSERT_TRUE(get_snapshot().nodes.empty());
    get_ground().wall_clock.offset -= clock_error;
    get_ground().table->add_stored_reports(encoded, mesh.now);
    ASSERT_EQ(get_snapshot().nodes.size(), 4);
  }
};

TEST_F(StoredReportsTest, SlowClockMakesNoStoredReportCurrent) {
  load_reports(/*downtime=*/0s, /*clock_error=*/300s);
  EXPECT_NEAR(to_seconds(get_max_age()), 100, 4);
  for (const NodeTelemetry& node : get_snapshot().nodes) EXPECT_LT(node.stale_time, mesh.now);
  set_downlink(1000);
  run_for(5s);
  EXPECT_GT(get_snapshot().nodes[kGateway].stale_time, mesh.now);
}

TEST_F(StoredReportsTest, AgeIncludesTheDowntimeDespiteASlowClock) {
  load_reports(/*downtime=*/200s, /*clock_error=*/300s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(to_seconds(get_max_age()), 300, 4), "get_max_age");
}

}  // namespace
}  // namespace crossflow
