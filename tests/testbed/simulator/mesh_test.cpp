// Whole nodes on simulated links and disks. has_kept_promises() includes the hash of every released file.
#include "node/satellite/satellite_node.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

TransferStatus get_transfer_status(Simulation& simulation, const Scenario& scenario, RowIndex row) {
  const SimulatedHost& host = simulation.get_hosts()[scenario.transfers[row].node];
  return host.get_satellite()->get_sender().get_status(scenario.get_file_key(row)).value();
}

TEST(MeshTest, OneGenerationIsSplitOverPathsRecodedByRelaysAndDecodedOnTheGround) {
  TestScenario scenario(4, 3, 1);
  for (const NodeIndex relay : {1, 2, 3}) {
    scenario.add_link(0, relay, {.rate = 0.25_mbps, .delay = 10ms});
    scenario.add_link(relay, scenario.get_station(relay - 1), {.rate = 8_mbps, .delay = 2ms, .loss = 0.25});
  }
  scenario.add_file(0, 88'000, /*start_s=*/5);
  SimulationSetup setup = make_audited_setup(scenario);
  setup.hosts[0].node.express_file_bytes = 0;
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();

  ASSERT_TRUE(has_kept_promises(record));
  const SenderCounters source = list_statistics(record, 0).at(0).sender;
  EXPECT_LE(source.original_symbols, kMaxGenerationSymbols);
  EXPECT_EQ(source.repair_symbols, 0U) << "only the relays' mixtures may replace the lost packets";
  std::uint64_t relayed_symbols = 0;
  for (const NodeIndex relay : {1, 2, 3}) {
    const NodeStatistics statistics = list_statistics(record, relay).at(0);
    const LinkCounters& downlink = statistics.ports.at(1).counters;
    const LinkCounters station = list_statistics(record, scenario.get_station(relay - 1)).at(0).ports.at(0).counters;
    EXPECT_GT(statistics.forwarder.relayed_symbols, 10U);
    EXPECT_LT(station.received_data_packets, downlink.sent_data_packets);
    EXPECT_GT(downlink.sent_repair_packets + downlink.sent_proactive_packets, 0U);
    relayed_symbols += statistics.forwarder.relayed_symbols;
  }
  EXPECT_EQ(relayed_symbols, source.original_symbols) << "the paths must carry disjoint symbols";
  EXPECT_EQ(list_statistics(record, scenario.get_ground_node(0)).at(0).receiver.non_innovative_symbols, 0U);
}

TEST(MeshTest, RelayHoldsDataWithinItsBufferWhileItsDownlinkIsDownAndResumes) {
  TestScenario scenario = make_chain_scenario({.rate = 40_mbps, .delay = 10ms, .loss = 0.05});
  scenario.relay_buffer_bytes = 512 << 10;
  scenario.links.push_back(scenario.links[1]);
  scenario.links[1].end_s = 1;
  scenario.links[1].planned_end_s = scenario.links[2].start_s = 15;
  scenario.add_file(0, 20'000'000);
  Simulation simulation(scenario, make_audited_setup(scenario));

  simulation.run_until(14);
  const NodeStatistics relay = simulation.get_hosts()[1].get_report()->node;
  EXPECT_GT(relay.relay_buffer_bytes, scenario.relay_buffer_bytes / 2);
  EXPECT_LE(relay.max_relay_buffer_bytes, scenario.relay_buffer_bytes);
  EXPECT_EQ(get_transfer_status(simulation, scenario, 0).state, TransferState::Sending);

  const RunRecord record = simulation.finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(record.deliveries[0].acknowledged_s, 35);
  const ForwarderCounters forwarder = list_statistics(record, 1).at(0).forwarder;
  EXPECT_EQ(forwarder.age_limit_dropped_symbols + forwarder.hop_limit_dropped_symbols, 0U);
}

TEST(MeshTest, SenderKeepsItsCopyWhileTheUplinkIsLostForHalfAnHour) {
  TestScenario scenario = make_chain_scenario();
  scenario.duration_s = 1801;
  scenario.add_file(0, 2'000'000);
  SimulationSetup setup = make_audited_setup(scenario);
  add_link_fault(
      setup,
      {LinkFaultKind::OneWayOutage, {scenario.get_station(0), scenario.get_ground_node(0)}, to_virtual_time(1), 30min});
  Simulation simulation(scenario, std::move(setup));

  simulation.run_until(1800);
  EXPECT_EQ(inspect_spool(scenario, simulation.get_hosts()[0].get_disk(), /*compares_content=*/true).value(),
            (SpooledCopies{{0, CopyState::Intact}}));
  const RunRecord record = simulation.finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(record.deliveries[0].acknowledged_s, 1801 + 15);
}

TEST(MeshTest, TwoThousandSmallFilesOverlapOnALongRoundTrip) {
  TestScenario scenario = make_chain_scenario({.rate = 20_mbps, .delay = 115ms, .loss = 0.05});
  for (int index = 0; index < 2000; ++index) scenario.add_file(0, 1000, /*start_s=*/1);
  const RunRecord record = Simulation(scenario, make_simulation_setup(scenario)).finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_LT(record.description.end_s, 1 + 30 * 0.5) << "expected at most 30 round trips";
}

TEST(MeshTest, SourceKilledAt90PercentSendsLessThan15PercentAfterItsRestart) {
  constexpr std::uint64_t kFileBytes = 100'000'000;
  TestScenario scenario(3, 2, 3);
  const LinkConditions link{.rate = 20_mbps, .delay = 10ms, .loss = 0.05};
  for (const NodeIndex relay : {1, 2}) {
    scenario.add_link(0, relay, link);
    scenario.add_link(relay, scenario.get_station(relay - 1), link);
  }
  scenario.scale = 0.01;  // The file is then striped over the ground nodes.
  scenario.add_file(0, kFileBytes);
  Simulation simulation(scenario, make_simulation_setup(scenario));
  do {
    simulation.run_until(simulation.get_time_s() + 0.02);
    ASSERT_FALSE(simulation.is_finished());
  } while (get_transfer_status(simulation, scenario, 0).sent_bytes < kFileBytes * 9 / 10);
  simulation.get_hosts()[0].kill_process();

  const RunRecord record = simulation.finish_run();
  ASSERT_TRUE(has_kept_promises(record));
  const std::uint64_t symbol_count = list_statistics(record, 0).at(1).forwarder.source_symbols;
  const double sent_fraction = static_cast<double>(symbol_count * SymbolFormat().get_symbol_bytes()) / kFileBytes;
  RecordProperty("sent_fraction", fmt::format("{:.4f}", sent_fraction));
  EXPECT_GT(sent_fraction, 0.09);
  EXPECT_LT(sent_fraction, 0.15);
}

TEST(MeshTest, NodesOfAForeignAuthorityGetNoSessionAndNoData) {
  TestScenario scenario(2, 2, 2);
  const NodeIndex foreign_nodes[] = {1, scenario.get_station(1), scenario.get_ground_node(1)};
  scenario.add_link(0, 1);
  scenario.add_link(1, scenario.get_station(1));
  scenario.add_link(0, scenario.get_station(0)).start_s = 20;
  scenario.add_file(0, 500'000);
  SimulationSetup setup = make_audited_setup(scenario);
  for (const NodeIndex node : foreign_nodes) setup.hosts[node].authority_id = 1;
  const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();

  ASSERT_TRUE(has_kept_promises(record));
  EXPECT_GT(record.deliveries[0].released_s, 20);
  EXPECT_EQ(list_statistics(record, 1).at(0).hop_distance, 1U) << "the foreign nodes must offer a working path";
  EXPECT_EQ(list_statistics(record, 0).at(0).ports.at(0).counters.sessions_established, 0U);
  for (const NodeIndex node : foreign_nodes) {
    const NodeStatistics statistics = list_statistics(record, node).at(0);
    for (const PortStatistics& port : statistics.ports) EXPECT_EQ(port.counters.received_data_packets, 0U);
  }
}

TEST(MeshTest, AlteredAndReplayedPacketsAreRejectedAtTheNextHop) {
  for (const LinkFaultKind kind : {LinkFaultKind::Corruption, LinkFaultKind::Replay}) {
    SCOPED_TRACE(to_string(kind));
    TestScenario scenario = make_chain_scenario();
    scenario.add_file(0, 10'000'000);
    SimulationSetup setup = make_audited_setup(scenario);
    add_link_fault(setup, {kind, {1}, to_virtual_time(-kWarmUpSeconds), 1h, /*severity=*/0.3});
    const RunRecord record = Simulation(scenario, std::move(setup)).finish_run();

    ASSERT_TRUE(has_kept_promises(record));
    EXPECT_GT(list_statistics(record, 1).at(0).ports.at(0).counters.rejected_packets, 500U);
    const ReceiverCounters receiver = list_statistics(record, scenario.get_ground_node(0)).at(0).receiver;
    const NodeStatistics source = list_statistics(record, 0).at(0);
    EXPECT_EQ(source.ports.at(0).counters.sessions_established, 1U);
    EXPECT_EQ(receiver.corrupt_segments, 0U);
    EXPECT_EQ(receiver.received_symbols, source.sender.original_symbols);
  }
}

TEST(MeshTest, TenantOnOneSatelliteGetsItsShareBesideTenantsOnSix) {
  TestScenario scenario = make_grid_scenario(100'000'000);
  scenario.add_file(20, 2'000'000'000, 0, "delta");
  scenario.policy["delta"].fleet_terms.weight = 2;
  scenario.policy["alpha"].fleet_terms.weight = 0.2;
  scenario.duration_s = 65;
  scenario.drain_s = 0;
  scenario.must_drain = false;
  const RunRecord record =
      Simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false)).finish_run();
  EXPECT_TRUE(has_kept_promises(record));
  EXPECT_EQ(record.scores.window_count, 4 * 6U);
  EXPECT_GT(record.scores.efficiency, 0.9);
}

struct RecoveryCase {
  std::string name;
  std::optional<NodeIndex> node;  ///< nullopt for the busiest satellite that has neither files nor a downlink.
  std::size_t max_recovery_s;
  std::size_t max_settling_s = max_recovery_s;  ///< From then on, each single second must decode 90%.
  std::uint64_t seed = 1;
};

NodeIndex find_busiest_relay(const Scenario& scenario, double time_s) {
  Simulation simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false));
  simulation.run_until(time_s);
  return std::ranges::max(scenario.list_nodes(Role::Satellite), {}, [&](NodeIndex node) {
    const NodeStatistics statistics = simulation.get_hosts()[node].get_report()->node;
    return statistics.flows.empty() && statistics.hop_distance > 1 ? statistics.forwarder.relayed_symbols : 0;
  });
}

TenantSecond sum_tenants(const RunRecord& record, std::size_t second) {
  TenantSecond sum;
  for (const TenantSecond& tenant : record.scores.seconds[second]) {
    sum.decoded += tenant.decoded;
    sum.share += tenant.share;
  }
  return sum;
}

class RecoveryTest : public testing::TestWithParam<RecoveryCase> {};

/// Runs to the end. Returns the bytes of the innovative symbols that reach the ground nodes in each second, other than
/// `killed_node`.
std::vector<double> measure_innovative_bytes(Simulation& simulation, const Scenario& scenario, NodeIndex killed_node) {
  std::vector<double> byte_counts;
  std::uint64_t previous_count = 0;
  while (static_cast<double>(byte_counts.size()) < scenario.duration_s) {
    simulation.run_until(static_cast<double>(byte_counts.size() + 1));
    std::uint64_t symbol_count = 0;
    for (const NodeIndex node : scenario.list_nodes(Role::Ground)) {
      if (node == killed_node) continue;
      const ReceiverCounters counters = simulation.get_hosts()[node].get_report()->node.receiver;
      symbol_count += counters.received_symbols - counters.non_innovative_symbols;
    }
    byte_counts.push_back(static_cast<double>((symbol_count - previous_count) * SymbolFormat().get_symbol_bytes()));
    previous_count = symbol_count;
  }
  return byte_counts;
}

// The decoded bytes of one second vary by 8% at a constant arrival rate, and exclude what a dead ground node has lost.
// The recovery is therefore timed by the innovative symbols, and the decoded bytes have limits of their own.
TEST_P(RecoveryTest, GoodputReturnsTo90PercentOfWhatRemainsPossible) {
  constexpr std::size_t kFaultSecond = 10;
  TestScenario scenario = make_grid_scenario(100'000'000);
  // The drain is not scored. It delivers the stream headers without which the last second's bytes have no tenant.
  scenario.drain_s = 3;
  scenario.must_drain = false;
  scenario.seed = GetParam().seed;
  const std::optional<NodeIndex> fixed_node = GetParam().node;
  const NodeIndex node = fixed_node ? *fixed_node : find_busiest_relay(scenario, kFaultSecond);
  scenario.faults.push_back({kFaultSecond, node, FaultAction::Kill, 1000});
  Simulation simulation(scenario, make_simulation_setup(scenario, {}, /*has_payload=*/false));
  const std::vector<double> innovative_bytes = measure_innovative_bytes(simulation, scenario, node);
  const RunRecord record = simulation.finish_run();

  ASSERT_TRUE(has_kept_promises(record));
  const NodeStatistics killed_node = list_statistics(record, node).at(0);
  if (GetParam().name == "Coordinator") {
    ASSERT_GT(killed_node.control.coordinated_rounds, 10U);
  }
  if (GetParam().name.starts_with("Relay")) {
    ASSERT_GT(killed_node.forwarder.relayed_symbols, 1000U);
  }
  std::size_t recovery_s = 0;
  std::string ratios;
  TenantSecond total;
  for (std::size_t second = kFaultSecond; second < record.scores.seconds.size(); ++second) {
    const TenantSecond sum = sum_tenants(record, second);
    ASSERT_GT(sum.share, 3 * kTestLink.rate.to_bytes_per_second());
    if (innovative_bytes.at(second) < 0.9 * sum.share) recovery_s = second + 1 - kFaultSecond;
    ratios += fmt::format(" {:.2f}", innovative_bytes[second] / sum.share);
    if (second < kFaultSecond + GetParam().max_recovery_s) continue;
    const bool is_settled = second >= kFaultSecond + GetParam().max_settling_s;
    EXPECT_GE(sum.decoded, (is_settled ? 0.9 : 0.85) * sum.share) << "second " << second;
    if (second + 1 < record.scores.seconds.size()) {
      const TenantSecond next = sum_tenants(record, second + 1);
      EXPECT_GT(sum.decoded + next.decoded, 0.9 * (sum.share + next.share)) << "two seconds from " << second;
    }
    total.decoded += sum.decoded;
    total.share += sum.share;
  }
  EXPECT_GT(total.decoded, 0.93 * total.share);
  RecordProperty("ratios", ratios);
  EXPECT_LE(recovery_s, GetParam().max_recovery_s) << "goodput / bound in each second:" << ratios;
}

INSTANTIATE_TEST_SUITE_P(SingleFaults, RecoveryTest,
                         testing::Values(RecoveryCase{"Relay", std::nullopt, 3},
                                         RecoveryCase{"RelayWithDownlink", 8, 3}, RecoveryCase{"Coordinator", 0, 3},
                                         RecoveryCase{"Station", 25, 3}, RecoveryCase{"GroundNode", 30, 4, 10},
                                         RecoveryCase{"GroundNodeSeed2", 30, 4, 10, 2},
                                         RecoveryCase{"GroundNodeSeed3", 30, 4, 10, 3}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace crossflow
