// Telemetry age and command latency in virtual time, and the CPU time of queries. The mesh re-pairs 0.6% of its links
// each second and has a station for 15 satellites. Each link takes 20 ms one way, and loses no packet.
#include <benchmark/benchmark.h>

#include <nlohmann/json.hpp>

#include "fleet/operations/fleet_text.hpp"
#include "fleet/operations/operations_json.hpp"
#include "testbed/virtual_fleet/operated_fleet.hpp"

namespace crossflow {
namespace {

constexpr NodeId kSatellitesPerStation = 15;
constexpr NodeId kSatellitesPerPlane = 30;
constexpr Duration kChurnInterval = 1s;

using Crosslinks = std::vector<std::pair<NodeId, NodeId>>;

/// Restores `broken`, and replaces it with other links.
void repair_and_break_links(OperatedFleet& fleet, Crosslinks& broken, double rate_mbps) {
  for (const auto& [first, second] : std::exchange(broken, {})) fleet.mesh.connect_nodes(first, second, rate_mbps);
  while (broken.size() < fleet.satellite_count / 80) {
    const auto first = static_cast<NodeId>(fleet.random.draw_below(fleet.satellite_count));
    const NodeId second = (first + (fleet.random.draw_below(2) == 0 ? 1 : kSatellitesPerPlane)) % fleet.satellite_count;
    fleet.mesh.disconnect_nodes(first, second);
    broken.emplace_back(first, second);
  }
  fleet.update_routes();
}

double measure_seconds(const std::function<std::string()>& run_query) {
  const std::clock_t start = std::clock();
  benchmark::DoNotOptimize(run_query().size());
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

/// Each figure covers the node's encoding and the client's parsing and formatting.
void measure_queries(OperatedFleet& fleet, benchmark::State& state) {
  using Json = nlohmann::ordered_json;
  state.counters["status_cpu_s"] =
      measure_seconds([&] { return format_fleet_nodes(Json::parse(encode_fleet_nodes(fleet.get_snapshot(), false))); });
  state.counters["transfers_cpu_s"] = measure_seconds([&] {
    return format_fleet_transfers(Json::parse(encode_fleet_transfers(fleet.get_snapshot(), {.max_count = 1000})));
  });
}

void operate_fleet(benchmark::State& state) {
  const auto satellite_count = static_cast<NodeId>(state.range(0));
  const auto rate_mbps = static_cast<double>(state.range(1));
  for (auto _ : state) {
    OperatedFleet fleet(satellite_count, satellite_count / kSatellitesPerStation);
    fleet.set_load(/*transfer_count=*/4);
    for (NodeId id = 0; id < satellite_count; ++id) {
      for (const NodeId offset : {NodeId{1}, kSatellitesPerPlane})
        fleet.mesh.connect_nodes(id, (id + offset) % satellite_count, rate_mbps);
    }
    for (NodeId id = satellite_count; id < fleet.ground_id; ++id)
      fleet.mesh.connect_nodes(id, fleet.random.draw_below(satellite_count), rate_mbps);
    fleet.update_routes();
    CROSSFLOW_CHECK(fleet.run_until([&] { return fleet.get_max_age() != Duration::max(); }, 60s));

    Crosslinks broken;
    Duration max_age{};
    std::map<std::uint64_t, TimePoint> submit_times;
    std::vector<double> latencies;
    const auto collect_latencies = [&] {
      std::erase_if(submit_times, [&](const auto& entry) {
        if (fleet.get_state(entry.first) != CommandState::Succeeded) return false;
        latencies.push_back(to_seconds(fleet.mesh.now - entry.second));
        return true;
      });
      return false;
    };
    for (int round = 0; round < 30 || !submit_times.empty(); ++round) {
      const TimePoint start_time = fleet.mesh.now;
      repair_and_break_links(fleet, broken, rate_mbps);
      for (int index = 0; index < 10 && round < 30; ++index) {
        const TimePoint submit_time = fleet.mesh.now;
        const commands::Command command = fleet.make_command(fleet.random.draw_below(satellite_count));
        submit_times.emplace(fleet.submit_command(command).value(), submit_time);
      }
      fleet.run_until(collect_latencies, start_time + kChurnInterval - fleet.mesh.now);
      max_age = std::max(max_age, fleet.get_max_age());
    }
    std::ranges::sort(latencies);
    state.counters["max_age_s"] = to_seconds(max_age);
    state.counters["median_command_s"] = latencies[latencies.size() / 2];
    state.counters["max_command_s"] = latencies.back();
    measure_queries(fleet, state);
  }
}
BENCHMARK(operate_fleet)
    ->ArgNames({"satellites", "rate_mbps"})
    ->Args({600, 1000})
    ->Args({600, 20})
    ->Args({6000, 1000})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace crossflow
