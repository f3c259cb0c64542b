#include <gmock/gmock.h>

#include "testbed/run_record/run_record.hpp"
#include "testbed/run_record/run_recorder.hpp"
#include "tests/testbed/scenario/sample_scenario.hpp"

namespace crossflow {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

constexpr const char* kBacklog = "0,far,a,1e9\n0,near,b,1e9\n";

std::vector<double> compute_shares(SampleScenario sample, const char* transfers = kBacklog) {
  sample.transfers = transfers;
  const Scenario scenario = load_scenario(sample);
  const std::vector<TenantSecond> samples = evaluate_run(scenario, {}, {}).scores.seconds.front();
  return {samples[0].share, samples[1].share};
}

auto match_shares(double first, double second) { return ElementsAre(DoubleNear(first, 500), DoubleNear(second, 500)); }

TEST(ShareTest, FollowsWeightsMinimumRatesAndDomains) {
  EXPECT_THAT(compute_shares({}), match_shares(250'000, 750'000));
  EXPECT_THAT(compute_shares({.tenants = "a,1,4.8\nb,3"}), match_shares(700'000, 300'000));
  EXPECT_THAT(compute_shares({.tenants = "a,1,16\nb,3,4"}), match_shares(800'000, 200'000));
  EXPECT_THAT(compute_shares({.tenants = "a,1\nb,3\na,3,,outer"}), match_shares(500'000, 500'000));
}

TEST(ShareTest, MoreSatellitesBuyNoLargerShare) {
  EXPECT_THAT(compute_shares({}, "0,far,a,1e9\n0,near,a,1e9\n0,near,b,1e9"), match_shares(250'000, 750'000));
  EXPECT_THAT(compute_shares({}, "0,far,a,1000\n0,near,a,1e9\n0,near,b,1e9"), match_shares(250'000, 750'000));
}

TEST(ShareTest, RespectsBottlenecksDemandsAndOutages) {
  EXPECT_THAT(compute_shares({.links = "0,9,near,0,far,1,80,0.8,5,0\n0,9,near,4,gs,0,8,1,5,0"}),
              match_shares(100'000, 900'000));
  EXPECT_THAT(compute_shares({}, "0,far,a,1e9\n0,near,b,50000"), match_shares(950'000, 50'000));
  EXPECT_THAT(compute_shares({.settings = "duration_s = 9\nbackhaul_rate_mbps = 4"}), match_shares(125'000, 375'000));
  EXPECT_THAT(compute_shares({.faults = "0,far,pause,5\n0.5,gs,kill,5"}), match_shares(0, 500'000));
  EXPECT_THAT(compute_shares({.faults = "0,ground-0,kill,5\n0,near,clock_skew,5"}), match_shares(250'000, 750'000));
  EXPECT_THAT(compute_shares({.faults = "0,ground-0,kill,5\n0,ground-1,isolate,5"}), match_shares(0, 0));
}

TEST(ShareTest, BackhaulIsDividedByDemandAndWeight) {
  const SampleScenario sample{.settings = "duration_s = 9\nbackhaul_rate_mbps = 8",
                              .links = "0,9,far,4,gs,1,8,1,5,0\n0,9,near,4,gs,0,8,1,5,0"};
  EXPECT_THAT(compute_shares(sample, "0,far,a,1e9"), match_shares(1'000'000, 0));
  EXPECT_THAT(compute_shares(sample), match_shares(250'000, 750'000));
}

TEST(ShareTest, SlowSatelliteDoesNotLowerItsTenantsMinimumRate) {
  // Tenant a gets 650,000 first. Half of its weight is on `near`, so the other 350,000 are divided 0.5 : 3.
  EXPECT_THAT(compute_shares({.links = "0,9,far,0,near,1,0.4,,5,0\n0,9,near,4,gs,0,8,1,5,0", .tenants = "a,1,5.2\nb,3"},
                             "0,far,a,1e9\n0,near,a,1e9\n0,near,b,1e9"),
              match_shares(700'000, 300'000));
}

TEST(ShareTest, MinimumRatesShrinkOnlyIfNoRoutingMeetsThem) {
  SampleScenario sample{.links = "0,9,far,4,gs,1,8,1,5,0\n0,9,near,4,gs,0,8,1,5,0", .tenants = "a,1,8\nb,3,6.4"};
  const char* const transfers = "0,far,a,1e9\n0,near,a,1e9\n0,near,b,1e9";
  EXPECT_THAT(compute_shares(sample, transfers), match_shares(1'200'000, 800'000));
  sample.tenants = "a,1,24\nb,3,8";
  EXPECT_THAT(compute_shares(sample, transfers), match_shares(1'500'000, 500'000));
}

TEST(ShareTest, MinimumRatesShrinkInProportionBesideASlowSatellite) {
  EXPECT_THAT(compute_shares({.links = "0,9,far,0,near,1,0.4,,5,0\n0,9,near,4,gs,0,8,1,5,0", .tenants = "a,1,8\nb,3,4"},
                             "0,far,a,1e9\n0,near,a,1e9\n0,near,b,1e9"),
              match_shares(666'667, 333'333));
}

TEST(ShareTest, MinimumRateOfOneDomainIsNotDividedWithOtherDomains) {
  EXPECT_THAT(compute_shares({.tenants = "a,1\nb,3\na,1,4.8,outer"}, "0,far,a,1e9\n0,near,a,1e9\n0,near,b,1e9"),
              match_shares(700'000, 300'000));
}

TEST(ShareTest, MinimumRatesOfTwoDomainsAdd) {
  EXPECT_THAT(compute_shares({.tenants = "a,1,1.6\nb,3\na,1,3.2,outer"}, "0,far,a,1e9\n0,near,a,1e9\n0,near,b,1e9"),
              match_shares(700'000, 300'000));
}

TEST(ShareTest, NothingIsDividedByWeightWhileAMinimumRateIsUnmet) {
  EXPECT_THAT(compute_shares({.tenants = "a,1,16\nb,3"}), ElementsAre(DoubleNear(1'000'000, 1), 0));
}

TEST(ScoreTest, StarvedTenantViolatesThePromiseExceptUnderABaseline) {
  const Scenario scenario = load_scenario({.transfers = kBacklog});
  const auto evaluate_rate = [&](std::uint64_t bytes_per_second, RoutingMode routing) {
    RunObservations observations;
    for (std::int32_t second = 0; second < 100; ++second) {
      observations.decodes.push_back({0, second, second * bytes_per_second, bytes_per_second});
      observations.decodes.push_back({1, second, second * 750'000ULL, 750'000});
    }
    return evaluate_run(scenario, {.protocol = {routing}}, observations);
  };
  EXPECT_TRUE(evaluate_rate(201'000, RoutingMode::Bargaining).has_passed());
  EXPECT_TRUE(evaluate_rate(199'000, RoutingMode::Ecmp).has_passed());
  const RunRecord record = evaluate_rate(199'000, RoutingMode::Bargaining);
  ASSERT_EQ(record.violations.size(), 1);
  EXPECT_EQ(record.violations[0].promise, Promise::FairShare);
  EXPECT_NEAR(record.scores.worst_window.value().ratio, 0.796, 1e-4);
  EXPECT_NEAR(record.scores.efficiency.value(), 0.949, 1e-4);
  EXPECT_EQ(record.scores.window_count, 82);
}

TEST(ScoreTest, UserFileExcusesOnlyItsTenantsBargainedShare) {
  const Scenario scenario = load_scenario({.transfers = "0,far,a,1e9"});
  // The user's files of tenant b take the rest of the downlink.
  const auto evaluate_rate = [&](std::uint64_t bytes_per_second, bool has_user_files) {
    RunObservations observations;
    for (std::int32_t second = 0; second < 100; ++second) {
      observations.decodes.push_back({0, second, second * bytes_per_second, bytes_per_second});
      if (has_user_files) observations.user_progress.push_back({second, 1, "b", 1'000'000 - bytes_per_second});
    }
    return evaluate_run(scenario, {}, observations);
  };
  EXPECT_FALSE(evaluate_rate(250'000, /*has_user_files=*/false).has_passed());
  EXPECT_NEAR(evaluate_rate(250'000, /*has_user_files=*/true).scores.efficiency.value(), 1, 1e-3);
  EXPECT_TRUE(evaluate_rate(201'000, /*has_user_files=*/true).has_passed());
  EXPECT_FALSE(evaluate_rate(199'000, /*has_user_files=*/true).has_passed());
}

TEST(ScoreTest, UserFilesBacklogIsADemand) {
  const Scenario scenario = load_scenario({.transfers = "0,far,a,1e9"});
  RunObservations observations;
  for (std::int32_t second = 0; second < 100; ++second) {  // Both tenants get 90% of their shares.
    observations.decodes.push_back({0, second, second * 225'000ULL, 225'000});
    observations.user_progress.push_back({second, 1, "b", 675'000, /*waiting_bytes=*/10'000'000});
  }
  EXPECT_NEAR(evaluate_run(scenario, {}, observations).scores.worst_window.value().ratio, 0.9, 1e-3);
}

TEST(ShareTest, LinksThatAreNeverUpTogetherFormNoPath) {
  EXPECT_THAT(compute_shares({.links = "0,0.5,far,0,near,1,80,,5,0\n0.5,1,near,4,gs,0,8,1,5,0"}),
              match_shares(0, 500'000));
  EXPECT_THAT(compute_shares({.faults = "0,far,kill,0.5\n0.5,gs,kill,5"}), match_shares(0, 500'000));
}

/// Scores 60 s in which tenant a decodes only `decodes`, and the downlink is up in the given intervals.
std::size_t count_windows(const std::vector<std::pair<double, double>>& contacts,
                          const std::string& transfers = "0,near,a,1e9", std::vector<ObservedDecode> decodes = {}) {
  SampleScenario sample{.settings = "duration_s = 60", .links = "", .transfers = transfers};
  for (const auto& [start_s, end_s] : contacts)
    sample.links += fmt::format("{},{},near,4,gs,0,8,1,5,0\n", start_s, end_s);
  return evaluate_run(load_scenario(sample), {}, {.decodes = std::move(decodes)}).scores.window_count;
}

TEST(WindowTest, ContactIsScoredFrom3SecondsOrFrom30IfItOutlastsTheWindow) {
  EXPECT_EQ(count_windows({{10, 12}}), 0);
  EXPECT_EQ(count_windows({{10, 13}}), 1);
  EXPECT_EQ(count_windows({{31, 99}}), 0);
  EXPECT_EQ(count_windows({{30, 99}}), 1);
}

TEST(WindowTest, BacklogWithGapsIsScoredFrom30SecondsInIntervalsOf3) {
  EXPECT_EQ(count_windows({{0, 99}}, "31,near,a,1e9"), 0);
  EXPECT_EQ(count_windows({{0, 99}}, "30,near,a,1e9"), 1);
  EXPECT_EQ(count_windows({{1, 29}, {40, 42}}, "1,near,a,1e9"), 0);
  EXPECT_EQ(count_windows({{1, 28}, {40, 43}}, "1,near,a,1e9"), 1);
}

TEST(WindowTest, SmallFileIsScoredOnlyIfItMakesNoProgress) {
  EXPECT_EQ(count_windows({{0, 99}}, "0,near,a,1000"), 1);
  EXPECT_EQ(count_windows({{0, 99}}, "0,near,a,1000", {{0, 20, 0, 10}}), 0);
}

TEST(ScoreTest, UrgentFilesOfAnySizeHaveTheirOwnLatency) {
  const Scenario scenario = load_scenario({.transfers = "1,far,a,1000,urgent\n1,far,a,1e8,urgent\n1,far,a,1000"});
  const RunObservations observations{.releases = {{scenario.get_file_key(0), 2}, {scenario.get_file_key(1), 5}}};
  EXPECT_THAT(evaluate_run(scenario, {}, observations).scores.latencies.back(), testing::FieldsAre("urgent", 2, 4, 4));
}

TEST(ScoreTest, LeastLatenciesFollowTheShareByPriorityAndThenSize) {
  // Tenant a has 250,000 bytes a second.
  const Scenario scenario = load_scenario(
      {.transfers = "0,near,b,1e9\n0,far,a,2e7\n1.5,far,a,250000\n1,far,a,500000,urgent\n0,far,a,1e6,bulk"});
  const RunScores scores = evaluate_run(scenario, {}, {}).scores;
  const auto& [small, medium, large, urgent] = scores.least_latencies;
  EXPECT_THAT(urgent.p99_s.value(), DoubleNear(2, 0.01));
  EXPECT_THAT(small.p50_s.value(), DoubleNear(2.5, 0.01));
  EXPECT_THAT(small.p99_s.value(), DoubleNear(87, 0.2));
  EXPECT_EQ(medium.p99_s, 100) << "the rate has no limit after the scored time";
}

TEST(ScoreTest, ReceiptsAndReleasesHaveTheirOwnScores) {
  const Scenario scenario = load_scenario({.transfers = "1,far,a,1000\n1,far,a,3000"});
  RunObservations observations{.releases = {{scenario.get_file_key(0), 2}, {scenario.get_file_key(1), 101}},
                               .outcomes = {{0, 7}}};
  EXPECT_EQ(evaluate_run(scenario, {}, observations).scores.last_receipt_s, std::nullopt);
  observations.outcomes.push_back({1, 104});
  const RunScores scores = evaluate_run(scenario, {}, observations).scores;
  EXPECT_EQ(scores.receipt_latencies[0].p99_s, 103);
  EXPECT_EQ(scores.last_receipt_s, 104);
  EXPECT_EQ(scores.released_rate.to_bytes_per_second(), 10);
}

TEST(ScoreTest, ByteDecodedTwiceCountsInItsFirstSecond) {
  const Scenario scenario = load_scenario({});
  RunRecorder recorder(scenario);
  recorder.record_decode({"far", "a", "row-0", 0, 1000}, 7.5);
  recorder.record_decode({"far", "a", "row-0", 100, 100}, 2.1);
  recorder.record_decode({"far", "a", "row-0", 200, 100}, 2.2);
  recorder.record_decode({"far", "a", "row-0", 250, 100}, 2.3);
  recorder.record_decode({"far", "a", "another file", 0, 100}, 2.3);
  const std::vector<FlowProgress> progress = evaluate_run(scenario, {}, recorder.get_observations()).scores.progress;
  EXPECT_THAT(progress, ElementsAre(testing::FieldsAre(2, 0, 0, 250), testing::FieldsAre(7, 0, 0, 750)));
}

TEST(ScoreTest, RefusedBytesCountEachFileOnce) {
  const Scenario scenario = load_scenario({.transfers = "1,far,a,1000\n1,far,a,500"});
  const RunObservations observations{
      .submissions = {{0, 1, 1, SubmissionOutcome::Refused}, {0, 2, 2, SubmissionOutcome::Refused}, {1, 1, 1}}};
  EXPECT_EQ(sum_deliveries(scenario, tabulate_deliveries(scenario, observations)).refused_bytes, 1000U);
}

TEST(ScoreTest, RefusedFileIsDemandFromItsAcceptanceButLateFromItsSubmission) {
  const Scenario scenario = load_scenario({.transfers = "1,far,a,1000"});
  const RunObservations observations{.submissions = {{0, 1, 1, SubmissionOutcome::Refused}, {0, 4, 4.5}},
                                     .releases = {{scenario.get_file_key(0), 9}}};
  const RunScores scores = evaluate_run(scenario, {}, observations).scores;
  EXPECT_EQ(scores.seconds[4][0].demand, 0);
  EXPECT_EQ(scores.seconds[5][0].demand, 1000);
  EXPECT_EQ(scores.latencies[0].p99_s, 8);
}

}  // namespace
}  // namespace crossflow
