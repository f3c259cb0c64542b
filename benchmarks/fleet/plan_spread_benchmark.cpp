// The virtual time in which a contact plan reaches 600 satellites through 40 uplinks of 0.25 Mbit/s, without loss.
#include <benchmark/benchmark.h>

#include "testbed/virtual_fleet/test_fleet.hpp"

namespace crossflow {
namespace {

constexpr NodeId kSatelliteCount = 600;
constexpr NodeId kSatellitesPerPlane = 30;
constexpr NodeId kStationCount = 40;
constexpr NodeId kGroundId = kSatelliteCount + kStationCount;
constexpr double kUplinkRateMbps = 0.25;

void spread_plan(benchmark::State& state) {
  const auto signer = make_simulated_credentials({9001, Role::Ground, "operator"}, {.is_operator = true});
  const SignedPlan plan = sign_plan(*signer, make_plan(state.range(0)), /*version=*/1).value();
  for (auto _ : state) {
    TestFleet fleet(kGroundId + 1);
    Random random(1);
    for (NodeId id = 0; id < kSatelliteCount; ++id) {
      for (const NodeId offset : {NodeId{1}, kSatellitesPerPlane}) {
        fleet.connect_nodes(id, (id + offset) % kSatelliteCount, /*rate_mbps=*/1000);
      }
    }
    for (NodeId id = kSatelliteCount; id < kGroundId; ++id) {
      fleet.connect_nodes(id, kGroundId, /*rate_mbps=*/1000);
      fleet.connect_nodes(id, random.draw_below(kSatelliteCount), kUplinkRateMbps);
    }
    CROSSFLOW_CHECK(fleet.publish_plan(kGroundId, plan.chunks));
    CROSSFLOW_CHECK(fleet.run_until_all(1h, has_active_plan(plan)));
    const auto plan_bytes = static_cast<double>(plan.chunks.size() * kMaxPlanChunkBytes);
    state.counters["plan_bytes"] = plan_bytes;
    state.counters["spread_s"] = to_seconds(fleet.now.time_since_epoch());
    state.counters["uplink_bound_s"] =
        plan_bytes / Rate::from_megabits_per_second(kStationCount * kUplinkRateMbps).to_bytes_per_second();
  }
}
BENCHMARK(spread_plan)->Arg(300'000)->Iterations(1)->Unit(benchmark::kSecond);  // One day; needs 2 GB of memory.

}  // namespace
}  // namespace crossflow
