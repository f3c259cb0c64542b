// One coordinator's round: parse every member's report, solve the domain and serialize the plan.
#include <benchmark/benchmark.h>

#include <ctime>

#include "base/random.hpp"
#include "control/domain_coordinator.hpp"
#include "control/message_codec.hpp"

namespace crossflow {
namespace {

constexpr BytesPerSecond kCrosslinkRate = (2500_mbps).to_bytes_per_second();
constexpr BytesPerSecond kDownlinkRate = (1000_mbps).to_bytes_per_second();
constexpr FleetScales kScales{.reference_level = 40 * kDownlinkRate, .rate_scale = kCrosslinkRate};
constexpr Duration kRoundPeriod = 200ms;

/// The domain is two rings joined by rungs, with one border link per satellite. Every satellite has the maximum number
/// of claims, which stands for any number of transfers. Each round redraws all demands and fails 3% of the links.
control::Report generate_report(NodeId id, NodeId member_count, std::uint64_t sequence, Random& random) {
  const NodeId ring_size = member_count / 2;
  const NodeId ring_start = id - id % ring_size;
  std::vector<std::optional<NodeId>> peers = {ring_start + (id + 1) % ring_size,
                                              ring_start + (id + ring_size - 1) % ring_size,
                                              (id + ring_size) % member_count, member_count + id};
  if (id % 15 == 0) peers.emplace_back();
  control::Report report;
  report.set_node(id);
  report.set_sequence(sequence);
  for (PortIndex port = 0; port < peers.size(); ++port) {
    report.add_boundary_prices(encode_price(3.8 + 0.4 * random.draw_fraction()));
    if (random.draw_fraction() < 0.015) continue;
    control::ReportedLink& link = *report.add_links();
    link.set_port(port);
    if (peers[port]) link.set_peer(*peers[port]);
    link.set_outward_capacity(encode_magnitude(peers[port] ? kCrosslinkRate : kDownlinkRate));
    link.set_inward_capacity(link.outward_capacity());
  }
  for (std::size_t claim = 0; claim < kMaxReportedClaims; ++claim) {
    for (const double value : {0.2 * random.draw_fraction(), 0.0, 1e5 * std::pow(1e5, random.draw_fraction())}) {
      report.add_claims(encode_magnitude(value));
    }
  }
  return report;
}

void measure_domain_round(benchmark::State& state) {
  const auto member_count = static_cast<NodeId>(state.range(0));
  Random random(1);
  TimePoint now;
  DomainCoordinator coordinator(0, kRoundPeriod, now);
  std::vector<double> cpu_seconds;
  double newton_iterations = 0;
  double unconverged_rounds = 0;
  for ([[maybe_unused]] auto iteration : state) {
    now += kRoundPeriod;
    control::ReportList reports;
    for (NodeId id = 0; id < member_count; ++id)
      *reports.add_reports() = generate_report(id, member_count, cpu_seconds.size() + 1, random);
    const std::string encoded_reports = reports.SerializeAsString();

    const std::clock_t start = std::clock();
    CROSSFLOW_CHECK(coordinator.handle_reports(encoded_reports, now));
    DomainCoordinator::Round round = coordinator.run_round(kScales, now);
    benchmark::DoNotOptimize(round.plan->SerializeAsString());
    cpu_seconds.push_back(static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);

    state.SetIterationTime(cpu_seconds.back());
    newton_iterations += round.outcome.iteration_count;
    unconverged_rounds += round.outcome.has_converged ? 0 : 1;
  }
  std::ranges::sort(cpu_seconds);
  state.counters["p99_ms"] = 1e3 * cpu_seconds[cpu_seconds.size() * 99 / 100];
  state.counters["newton_iterations"] = benchmark::Counter(newton_iterations, benchmark::Counter::kAvgIterations);
  state.counters["unconverged_rounds"] = unconverged_rounds;
}

BENCHMARK(measure_domain_round)
    ->ArgName("satellites")
    ->Arg(20)
    ->Arg(60)
    ->Arg(600)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace crossflow
