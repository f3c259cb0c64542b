// The cost of the record of acceptances, and the error of the estimates that it gives. Each test prints its figures.
#include "base/wire/protobuf_bytes.hpp"
#include "fleet/agent/fleet_agent.hpp"
#include "fleet/channel/operations_router.hpp"
#include "ground/acceptances/acceptance_table.hpp"
#include "ground/queries/arrival_estimate.hpp"
#include "node/common/node.hpp"
#include "testbed/random_trials/random_choices.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"
#include "tests/testbed/simulator/test_scenario.hpp"

namespace crossflow {
namespace {

SimulationSetup make_setup(const Scenario& scenario, bool records_acceptances = true) {
  SimulationSetup setup = make_simulation_setup(scenario, {.poll_interval = 10ms}, /*has_payload=*/false);
  setup.description.checks_fairness = false;
  for (HostSettings& host : setup.hosts) host.node.records_acceptances = records_acceptances;
  return setup;
}

AcceptanceList read_queued_files(Simulation& simulation, const std::string& tenant) {
  StoreSet stores;
  const CatalogReader catalog = CatalogReader::open(simulation.get_catalog().get_database(), stores).value();
  return list_acceptances(catalog, {.tenant = tenant, .state = "queued"}).value();
}

/// Returns the bytes that `node` has sent on its first port.
double get_sent_bytes(Simulation& simulation, NodeIndex node) {
  return static_cast<double>(simulation.get_hosts()[node].get_report()->node.ports.at(0).counters.sent_bytes);
}

TEST(AcceptanceTest, ThirtySatellitesBehindASlowDownlinkReportAheadOfTheirDataWithoutCrowdingIt) {
  constexpr NodeIndex kSatelliteCount = 30;
  constexpr std::size_t kFileCount = 100;
  TestScenario scenario(kSatelliteCount, 1, 1);
  scenario.duration_s = 400;
  scenario.add_link(0, scenario.get_station(0), {.rate = 1_mbps, .delay = 10ms, .loss = 0.02});
  for (NodeIndex satellite = 0; satellite < kSatelliteCount; ++satellite) {
    if (satellite > 0)
      scenario.add_link((satellite - 1) / 3, satellite, {.rate = 100_mbps, .delay = 5ms, .loss = 0.02});
    for (std::size_t index = 0; index < kFileCount; ++index) scenario.add_file(satellite, 100'000);
  }
  double released_counts[2];
  double uplink_bytes[2];
  for (const bool records_acceptances : {false, true}) {
    Simulation simulation(scenario, make_setup(scenario, records_acceptances));
    const auto count_rows = [&](const char* sql) {
      return simulation.get_catalog().get_database().read_rows({sql}).value()[0][0].get_unsigned();
    };
    if (records_acceptances) {
      do {
        simulation.run_until(simulation.get_time_s() + 1);
      } while (simulation.get_time_s() < 1 ||
               (simulation.get_time_s() < 60 &&
                count_rows("SELECT COUNT(*) FROM (SELECT file_id FROM acceptances UNION SELECT file_id FROM files)") <
                    kSatelliteCount * kFileCount));
      fmt::print("all files were recorded after {:.0f} s\n", simulation.get_time_s());
      EXPECT_LT(simulation.get_time_s(), 20);
    }
    simulation.run_until(300);
    released_counts[records_acceptances] = static_cast<double>(count_rows("SELECT COUNT(*) FROM releases"));
    uplink_bytes[records_acceptances] = get_sent_bytes(simulation, scenario.get_station(0));
  }
  fmt::print("released {} files instead of {}, with {:.0f} B/s of uplink instead of {:.0f}\n", released_counts[1],
             released_counts[0], uplink_bytes[1] / 300, uplink_bytes[0] / 300);
  EXPECT_GT(released_counts[1], 0.95 * released_counts[0]);
  EXPECT_LT((uplink_bytes[1] - uplink_bytes[0]) / 300 / kSatelliteCount, 50);
}

TEST(AcceptanceTest, OneOfEightGroundNodesRecordsAndAnotherOneTakesOver) {
  constexpr NodeIndex kSatelliteCount = 20;
  TestScenario scenario(kSatelliteCount, 1, 8);
  scenario.duration_s = 100;
  scenario.add_link(0, scenario.get_station(0));
  for (NodeIndex satellite = 0; satellite < kSatelliteCount; ++satellite) {
    if (satellite > 0) scenario.add_link((satellite - 1) / 3, satellite);
    for (const double start_s : {0, 20}) scenario.add_file(satellite, 500'000'000, start_s);
  }
  Simulation simulation(scenario, make_setup(scenario));
  Database& database = simulation.get_catalog().get_database();
  simulation.run_until(-1);
  ASSERT_TRUE(database.run_schema_script(
      "CREATE TABLE writes (satellite TEXT, batch_number BIGINT); CREATE TRIGGER count_writes AFTER UPDATE ON"
      " satellite_reports BEGIN INSERT INTO writes VALUES (new.satellite, new.batch_number); END"));
  simulation.run_until(15);
  EXPECT_EQ(read_queued_files(simulation, "alpha").match_count, kSatelliteCount);
  simulation.get_hosts()[scenario.get_ground_node(0)].set_conditions({.is_stopped = true}, to_virtual_time(15));
  simulation.run_until(40);
  EXPECT_EQ(read_queued_files(simulation, "alpha").match_count, 2 * kSatelliteCount);
  const SqlRow counts =
      database.read_rows({"SELECT COUNT(*), COUNT(DISTINCT satellite || ' ' || batch_number) FROM writes"}).value()[0];
  EXPECT_GE(counts[0].get_unsigned(), 2 * kSatelliteCount);
  EXPECT_EQ(counts[0].get_unsigned(), counts[1].get_unsigned());
}

TEST(AcceptanceTest, RestartedRecorderRequestsTheCertificateBeforeTheTimeout) {
  TestScenario scenario = make_chain_scenario();
  scenario.duration_s = 100;
  scenario.add_file(0, 500'000'000, /*start_s=*/15);
  Simulation simulation(scenario, make_setup(scenario));
  simulation.run_until(5);
  SimulatedHost& recorder = simulation.get_hosts()[scenario.get_ground_node(0)];
  recorder.set_conditions({.is_stopped = true}, to_virtual_time(5));
  simulation.run_until(6);
  recorder.set_conditions({}, to_virtual_time(6));
  simulation.run_until(17);
  EXPECT_EQ(read_queued_files(simulation, "alpha").match_count, 1U);
}

/// Changes the batches that a station relays.
class FaultyRelay final : public OperationsEndpoint {
 public:
  std::string satellite;
  std::function<void(acceptances::SignedBatch&)> change_batch;

  void handle_message(const OperationsMessage& /*message*/, TimePoint /*now*/) override {}
  void handle_transit(OperationsMessage& message, TimePoint /*now*/) override {
    acceptances::SignedBatch batch;
    if (message.topic != OperationsTopic::Acceptances || message.route.node_name != satellite || !change_batch ||
        !batch.ParseFromString(message.payload))
      return;
    change_batch(batch);
    message.payload = batch.SerializeAsString();
  }
};

TEST(AcceptanceTest, CatalogTakesNoBatchThatARelayHasChangedSignedOrReplayed) {
  TestScenario scenario = make_chain_scenario();
  scenario.duration_s = 1000;
  for (const double start_s : {5, 20}) scenario.add_file(0, 5'000'000'000, start_s);
  FaultyRelay relay;
  relay.satellite = scenario.nodes[0].name;
  Simulation simulation(scenario, make_setup(scenario));
  simulation.run_until(-4.9);
  simulation.get_hosts()[scenario.get_station(0)].get_node()->get_fleet_agent().get_operations_router().add_endpoint(
      relay);
  std::optional<acceptances::SignedBatch> first_batch;
  const auto run_relay = [&](double duration_s, const auto& change_batch) {
    std::size_t batch_count = 0;
    relay.change_batch = [&](acceptances::SignedBatch& batch) {
      ++batch_count;
      change_batch(batch);
    };
    simulation.run_until(simulation.get_time_s() + duration_s);
    EXPECT_GT(batch_count, 0U);
    return read_queued_files(simulation, "alpha").match_count;
  };
  EXPECT_EQ(run_relay(20, [&](auto& batch) { first_batch = first_batch.value_or(batch); }), 1U);
  // An empty inventory would make the file missing.
  const auto replace_inventory = [](acceptances::SignedBatch& signed_batch) {
    acceptances::Batch batch;
    ASSERT_TRUE(batch.ParseFromString(signed_batch.batch()));
    batch.set_previous_stream_id(batch.stream_id());
    batch.set_stream_id(2);
    batch.set_number(1);
    batch.set_ends_inventory(true);
    batch.clear_entries();
    signed_batch.set_batch(batch.SerializeAsString());
  };
  EXPECT_EQ(run_relay(15, replace_inventory), 1U);
  const auto other_satellite = make_simulated_credentials(scenario.get_identity(1));
  EXPECT_EQ(run_relay(40,
                      [&](acceptances::SignedBatch& batch) {
                        replace_inventory(batch);
                        batch.set_signature(to_field(
                            other_satellite->sign(SignaturePurpose::Acceptances, as_byte_view(batch.batch()))));
                        batch.set_certificate(to_field(other_satellite->get_certificate()));
                      }),
            1U);
  EXPECT_EQ(run_relay(100, [](auto&) {}), 2U);
  ASSERT_TRUE(declare_files_lost(simulation.get_catalog().get_database(), relay.satellite, /*is_only_missing=*/false,
                                 WallTime(1s)));
  const WallTime report_time = read_queued_files(simulation, "alpha").reports.at(relay.satellite).time;
  EXPECT_EQ(run_relay(30, [&](auto& batch) { batch = first_batch.value(); }), 0U);
  EXPECT_EQ(read_queued_files(simulation, "alpha").reports.at(relay.satellite).time, report_time);
  EXPECT_EQ(run_relay(100, [](auto&) {}), 2U);
}

enum class Backlog : std::uint8_t {
  Static,
  SlowSatellite,  ///< The links of one satellite limit it.
  Growing         ///< Two thirds as many files follow within 400 s.
};

/// Returns the relative errors of the times to the release, sorted, as estimated at three moments of a backlog.
std::vector<double> measure_errors(Backlog kind, std::uint64_t seed) {
  TestScenario scenario = make_grid_scenario(0);
  scenario.seed = seed;
  scenario.duration_s = 2000;
  scenario.transfers.clear();
  for (ScenarioLink& link : scenario.links) {
    link.conditions.rate /= 4;
    if (kind == Backlog::SlowSatellite && (link.a.node == 2 || link.b.node == 2)) link.conditions.rate = 0.15_mbps;
  }
  RandomChoices random(seed);
  for (int index = 0; index < (kind == Backlog::Growing ? 500 : 300); ++index) {
    scenario.add_file(random.draw_element<NodeIndex>({2, 3, 3, 3, 6, 6, 7, 12, 13}),
                      static_cast<std::uint64_t>(random.draw_log_uniform(5e4, 5e6)),
                      index < 300 ? 0 : random.draw_fraction() * 400,
                      random.draw_element<std::string>({"alpha", "alpha", "alpha", "beta", "beta", "gamma"}));
  }
  Simulation simulation(scenario, make_setup(scenario));
  std::multimap<FileKey, std::pair<double, double>> estimates;
  for (const double time_s : {15, 60, 120}) {
    simulation.run_until(time_s);
    const WallTime now = kSimulatedWallClock.to_wall_time(to_virtual_time(time_s));
    for (const char* tenant : {"alpha", "beta", "gamma"}) {
      const AcceptanceList backlog = read_queued_files(simulation, tenant);
      for (std::size_t index = 0; const std::optional<WallTime> time : estimate_arrivals(backlog, now))
        estimates.insert({backlog.rows[index++].key, {time_s, time ? to_seconds(*time - now) : INFINITY}});
    }
  }
  const RunRecord record = simulation.finish_run();
  std::vector<double> errors;
  for (RowIndex row = 0; row < record.deliveries.size(); ++row) {
    for (auto [entry, end] = estimates.equal_range(scenario.get_file_key(row)); entry != end; ++entry) {
      const auto [time_s, estimated_s] = entry->second;
      // A shorter wait is within the age of a report.
      if (const double wait_s = record.deliveries[row].released_s.value() - time_s; wait_s > 10)
        errors.push_back(std::abs(estimated_s - wait_s) / wait_s);
    }
  }
  std::ranges::sort(errors);
  fmt::print("{} estimates: median error {:.0f}%, p90 {:.0f}%\n", errors.size(), 100 * errors.at(errors.size() / 2),
             100 * errors[errors.size() * 9 / 10]);
  return errors;
}

/// The parameter is the backlog, and the limit of the median error.
class ArrivalEstimateTest : public testing::TestWithParam<std::pair<Backlog, double>> {};

TEST_P(ArrivalEstimateTest, EstimatesFollowTheBacklog) {
  const std::vector<double> errors = measure_errors(GetParam().first, /*seed=*/3 + GTEST_FLAG_GET(random_seed));
  EXPECT_LT(errors[errors.size() / 2], GetParam().second);
}

INSTANTIATE_TEST_SUITE_P(Backlogs, ArrivalEstimateTest,
                         testing::Values(std::pair(Backlog::Static, 0.3), std::pair(Backlog::SlowSatellite, 0.5),
                                         std::pair(Backlog::Growing, 0.4)));

}  // namespace
}  // namespace crossflow
