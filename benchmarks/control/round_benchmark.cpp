// The CPU time of one round on a saturated torus, with 15 satellites for each downlink and 20 for each tenant.
#include <benchmark/benchmark.h>

#include "base/core/random.hpp"
#include "mesh/allocation/round_solver.hpp"

namespace crossflow {
namespace {

RoundInput make_round_input(std::uint32_t satellite_count) {
  constexpr std::uint32_t kRingSize = 20;
  Random random(1);
  RoundInput input{.period = 200ms, .activation_delay = 400ms};
  for (std::uint32_t id = 0; id < satellite_count; ++id) {
    SatelliteState& satellite = input.satellites.emplace_back(SatelliteState{.id = id, .max_queue_bytes = 3e7});
    const std::uint32_t ring = id - id % kRingSize;
    PortIndex port = 0;
    for (const std::uint32_t peer :
         {ring + (id + 1) % kRingSize, ring + (id + kRingSize - 1) % kRingSize, (id + kRingSize) % satellite_count,
          (id + satellite_count - kRingSize) % satellite_count}) {
      satellite.links.push_back({port++, peer, 3e8 * (1 - 0.1 * random.draw_fraction()), 6ms});
    }
    if (random.draw_below(15) == 0) satellite.links.push_back({port, std::nullopt, 1.2e8, 4ms});
    const double flow_count = id < satellite_count / 7 ? 12 : 1;
    for (TenantKey tenant = 0, tenant_count = satellite_count / 20; tenant < tenant_count; ++tenant) {
      if (random.draw_fraction() * tenant_count > flow_count) continue;
      const auto rank = static_cast<std::uint32_t>(kRanksPerPriority + 50 + random.draw_below(12));
      satellite.flows.push_back({.tenant = tenant, .classes = {{rank, 1e9 * random.draw_fraction()}}});
    }
  }
  return input;
}

void measure_round(benchmark::State& state) {
  const RoundInput input = make_round_input(static_cast<std::uint32_t>(state.range(0)));
  for ([[maybe_unused]] const auto iteration : state) benchmark::DoNotOptimize(solve_round(input));
}

BENCHMARK(measure_round)->ArgName("satellites")->Arg(60)->Arg(600)->Arg(6000)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace crossflow
