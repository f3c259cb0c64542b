#include "testbed/emulator/intake_history.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "tests/support/storage_support.hpp"
#include "tests/testbed/scenario/sample_scenario.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using enum SubmissionOutcome;

class IntakeHistoryTest : public testing::Test {
 protected:
  [[nodiscard]] std::unique_ptr<IntakeObserver> open_log(std::uint64_t spool_bytes = 1000) const {
    return require_value(open_intake_log(path_, spool_bytes));
  }

  /// Gives all new events the time `time_s`.
  void read_events(double time_s) {
    require_value(
        read_intake_log(path_, offset_, [&](const IntakeEvent& event) { history_.add_event(event, time_s); }));
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path() + "/intake.log";
  std::uint64_t offset_ = 0;
  Scenario scenario_ = load_scenario({.settings = "duration_s = 9\nspool_bytes = 1000", .transfers = "1,far,a,600"});
  IntakeHistory history_{scenario_, 2};
};

TEST_F(IntakeHistoryTest, RecordsTheOutcomeOfEachUploadOfAUser) {
  const FileKey key{"a", "scene"};
  const auto log = open_log();
  log->observe_upload(scenario_.get_file_key(0), {})->on_accepted(600);
  auto accepted_upload = log->observe_upload(key, {});
  const auto interrupted_upload = log->observe_upload(key, {.size = 0});
  read_events(1);
  log->observe_upload(key, {.priority = Priority::Urgent, .size = 5})->on_refused();
  log->observe_upload(key, {.size = 6});
  std::exchange(accepted_upload, nullptr)->on_accepted(7);
  read_events(2);
  EXPECT_EQ(history_.get_uploads().at(1).end_s, INFINITY);
  const auto restarted_log = open_log();
  read_events(3);
  EXPECT_THAT(history_.get_uploads(), ElementsAre(FieldsAre(2, key, Priority::Normal, std::nullopt, 1, 2, Accepted),
                                                  FieldsAre(2, key, Priority::Normal, 0, 1, 3, Unanswered),
                                                  FieldsAre(2, key, Priority::Urgent, 5, 2, 2, Refused),
                                                  FieldsAre(2, key, Priority::Normal, 6, 2, 2, Rejected)));
  EXPECT_EQ(history_.get_acceptances().at(key).size_bytes, 7);
}

TEST_F(IntakeHistoryTest, RecordsWhenTheLimitsWereNotTheScenarios) {
  FleetPolicy with_quota = scenario_.policy;
  with_quota.at("a").fleet_terms.spool_quota_bytes = 10;
  const auto apply_limits = [this](double time_s, const FleetPolicy& policy, std::uint64_t spool_bytes) {
    open_log(spool_bytes)->on_policy(policy, "");
    read_events(time_s);
  };
  apply_limits(1, scenario_.policy, 1000);
  apply_limits(2, with_quota, 1000);
  apply_limits(3, scenario_.policy, 1000);
  apply_limits(4, scenario_.policy, 999);
  apply_limits(5, {}, 1000);
  EXPECT_THAT(history_.get_changed_limits(), ElementsAre(FieldsAre(2, 2, 3), FieldsAre(2, 4, INFINITY)));
}

}  // namespace
}  // namespace crossflow
