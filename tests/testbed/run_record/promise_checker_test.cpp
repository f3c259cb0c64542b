// Each test starts from a run that keeps every promise, and shows that one change of the observations is caught.
#include "testbed/run_record/promise_checker.hpp"

#include <gmock/gmock.h>

#include "testbed/run_record/run_directory.hpp"
#include "testbed/run_record/run_record.hpp"
#include "testbed/scenario/generated_content.hpp"
#include "tests/testbed/scenario/sample_scenario.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum Promise;
using enum SubmissionOutcome;

/// Row 0 is in the spool from 1 s to 11 s, and row 1 from 21 s to 31 s. They do not fit in it together.
class PromiseCheckerTest : public testing::Test {
 protected:
  PromiseCheckerTest() {
    for (const RowIndex row : {0, 1}) {
      const double start_s = 1 + 20 * row;
      const Digest hash = compute_content_hash(scenario_, row);
      observations_.submissions.push_back({row, start_s, start_s + 1, Accepted, hash});
      observations_.releases.push_back(
          {scenario_.get_file_key(row), start_s + 9, scenario_.make_submit_request(row).name, 600, hash});
      observations_.outcomes.push_back({row, start_s + 10});
    }
    observations_.submissions.push_back({2, 50, 51, Accepted});
  }

  [[nodiscard]] RunRecord evaluate_record() const { return evaluate_run(scenario_, description_, observations_); }

  [[nodiscard]] std::vector<Promise> find_violations() const {
    std::vector<Promise> promises;
    for (const RunRecord record = evaluate_record(); const Violation& violation : record.violations)
      promises.push_back(violation.promise);
    return promises;
  }

  [[nodiscard]] std::size_t count_unchecked() const {
    return observations_.submissions.size() - get_verdict(evaluate_record(), ExplicitRefusal).checked_count;
  }

  Scenario scenario_ = load_scenario({.settings = "duration_s = 100\nspool_bytes = 1000",
                                      .links = "",
                                      .transfers = "1,far,a,600\n5,far,b,600\n50,far,a,600,,0\n101,far,a,1"});
  RunDescription description_{.command = "emulate", .end_s = 100};
  RunObservations observations_;
};

TEST_F(PromiseCheckerTest, CorrectRunPassesAndIsWritten) {
  EXPECT_THAT(find_violations(), IsEmpty());
  const TemporaryDirectory directory;
  require_value(write_run_record(evaluate_record(), directory.get_path()));
  const std::string deliveries = require_value(read_text_file(directory.get_path() + "/deliveries.csv"));
  EXPECT_THAT(deliveries, HasSubstr("\n0,row-0,600," + to_hex(compute_content_hash(scenario_, 0)) + ",2,10,11,0,,"));
  EXPECT_THAT(deliveries, HasSubstr("\n2,row-0,600,,51,10,51,0,,"));
  EXPECT_THAT(deliveries, HasSubstr("\n3,row-3,1,,,,,0,,"));
  const std::string summary = require_value(read_text_file(directory.get_path() + "/summary.json"));
  EXPECT_THAT(summary, HasSubstr(R"("passed": true)"));
  EXPECT_THAT(summary, HasSubstr(R"("min_share_ratio": null)"));
}

TEST_F(PromiseCheckerTest, CatchesAcknowledgementWithoutEarlierRelease) {
  observations_.outcomes[1].time_s = 29;
  EXPECT_THAT(find_violations(), ElementsAre(VerifiedDelivery));
  observations_.releases.clear();
  EXPECT_THAT(find_violations(), ElementsAre(VerifiedDelivery, VerifiedDelivery));
  EXPECT_THAT(format_run_summary(evaluate_record()), HasSubstr("row 1 (b on far) was acknowledged at 29.000 s"));
}

TEST_F(PromiseCheckerTest, CatchesLostFile) {
  scenario_.must_drain = false;
  observations_.outcomes[1].is_acknowledged = false;
  EXPECT_THAT(find_violations(), ElementsAre(NoLoss));
}

TEST_F(PromiseCheckerTest, CatchesCorruptReleaseEvenWithoutClientHash) {
  observations_.releases[0].sha256->back() ^= 1;
  EXPECT_THAT(find_violations(), ElementsAre(VerifiedDelivery, IntactSingleRelease));
  observations_.submissions[0].sha256.reset();
  EXPECT_THAT(find_violations(), ElementsAre(VerifiedDelivery, IntactSingleRelease));
  observations_.releases[0].sha256.reset();
  EXPECT_THAT(find_violations(), ElementsAre(VerifiedDelivery, IntactSingleRelease));
}

TEST_F(PromiseCheckerTest, CatchesPartialReleaseEvenWithoutPayload) {
  description_.has_payload = false;
  --observations_.releases[0].size_bytes;
  EXPECT_THAT(find_violations(), ElementsAre(VerifiedDelivery, IntactSingleRelease));
}

TEST_F(PromiseCheckerTest, CatchesSecondAndForeignRelease) {
  observations_.releases.push_back(observations_.releases[0]);
  EXPECT_THAT(find_violations(), ElementsAre(IntactSingleRelease));
  observations_.releases.back().key.tenant = "b";
  EXPECT_THAT(evaluate_record().violations.at(0).message, HasSubstr("b/row-0, which no client submitted"));
}

TEST_F(PromiseCheckerTest, RefusalNeedsAFullSpoolOrDisk) {
  observations_.submissions.push_back({1, 5, 5.1, Refused});
  EXPECT_THAT(find_violations(), IsEmpty());
  observations_.submissions.push_back({1, 15, 15.1, Refused});
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
  scenario_.faults = {{14, 0, FaultAction::DiskFull, 2}};
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(PromiseCheckerTest, UploadOccupiesTheSpoolUntilItsWriteFails) {
  scenario_.faults = {{16, 0, FaultAction::DiskFull, 1}};
  observations_.submissions.push_back({1, 15, 15.1, Refused});
  observations_.submissions.push_back({0, 14, 16.5, Refused, std::nullopt, "the spool is full"});
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));  // A refusal at admission reserves nothing.
  ObservedSubmission& upload = observations_.submissions.back();
  upload.reason = "state/spool/content/1.partial: No space left on device";
  EXPECT_THAT(find_violations(), IsEmpty());
  upload.start_s = 15.2;
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
  upload.start_s = 14;
  observations_.submissions.push_back({1, 17.1, 17.2, Refused});
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, FailedWriteWithoutAFullDiskDoesNotExplainItself) {
  scenario_.spool_bytes = scenario_.transfers[1].size_bytes * 3 / 2;
  observations_.submissions.push_back({1, 15, 15.1, Refused});
  const auto violations = find_violations();
  ASSERT_THAT(violations, testing::Contains(ExplicitRefusal));
  observations_.submissions.back().reason = "No space left on device";
  EXPECT_EQ(find_violations(), violations);
}

TEST_F(PromiseCheckerTest, FailedWriteOfACountedFileAddsNoLoad) {
  scenario_.spool_bytes = 2 * scenario_.transfers[0].size_bytes + scenario_.transfers[1].size_bytes;
  scenario_.faults = {{5.4, 0, FaultAction::DiskFull, 1}};
  observations_.submissions.push_back({0, 4, 5.5, Refused, std::nullopt, "No space left on device"});
  observations_.submissions.push_back({1, 5, 5.1, Refused});
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, UserFileExplainsRefusalsOnlyWhileItCanOccupyTheSpool) {
  observations_.submissions.push_back({1, 15, 15.1, Refused});
  observations_.releases.push_back({.key = {"a", "scene"}, .time_s = 12});
  ObservedUserUpload& upload = observations_.user_uploads.emplace_back(
      ObservedUserUpload{0, {"a", "scene"}, Priority::Normal, 600, 11, 12, Accepted});
  ObservedUserFile& file = observations_.user_files.emplace_back(ObservedUserFile{0, upload.key, 600, 16});
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(count_unchecked(), 0);
  file.finished_s = 13;
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
  file.finished_s.reset();
  EXPECT_THAT(find_violations(), IsEmpty());
  file.size_bytes = 10;
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
  file.size_bytes = 600;
  upload.node = file.node = 1;
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
  upload.node = file.node = 0;
  upload.start_s = upload.end_s = 16;
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, UnacceptedUploadExplainsRefusalsOnlyWithItsDeclaredSizeAndDuration) {
  observations_.submissions.push_back({1, 15, 15.1, Refused});
  const auto check_upload = [this](std::uint64_t size_bytes, double start_s, double end_s, SubmissionOutcome outcome) {
    observations_.user_uploads = {{0, {"a", "scene"}, Priority::Normal, size_bytes, start_s, end_s, outcome}};
    EXPECT_EQ(count_unchecked(), 0);
    return find_violations();
  };
  for (const SubmissionOutcome outcome : {Rejected, Unanswered}) {
    EXPECT_THAT(check_upload(600, 12, 16, outcome), IsEmpty());
    EXPECT_THAT(check_upload(10, 12, 16, outcome), ElementsAre(ExplicitRefusal));
    EXPECT_THAT(check_upload(600, 12, 13, outcome), ElementsAre(ExplicitRefusal));
    EXPECT_THAT(check_upload(600, 16, 17, outcome), ElementsAre(ExplicitRefusal));
  }
  EXPECT_THAT(check_upload(600, 12, 16, Refused), ElementsAre(ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, UploadOfUndeclaredSizeLeavesOnlyConcurrentRefusalsForSpaceUnchecked) {
  observations_.submissions.push_back({1, 15, 15.1, Refused});
  observations_.user_uploads = {{0, {"a", "scene"}, Priority::Normal, std::nullopt, 12, 16, Rejected}};
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(count_unchecked(), 1);
  EXPECT_THAT(evaluate_record().description.warnings, ElementsAre(HasSubstr("not checked")));
  for (const ObservedSubmission& refusal : {ObservedSubmission{1, 18, 18.1, Refused}, {1, 15, 15.1, Rejected}}) {
    observations_.submissions.back() = refusal;
    EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
  }
}

TEST_F(PromiseCheckerTest, OnlyAUserFileThatWaitsWithAHigherPriorityHoldsBackAnother) {
  observations_.submissions.push_back({1, 15, 15.1, Refused});
  const auto check_refusal = [this](const char* tenant, Priority priority, double time_s) {
    observations_.user_uploads = {{0, {tenant, "scene"}, priority, 900, time_s, time_s, Refused}};
    return find_violations();
  };
  EXPECT_THAT(check_refusal("b", Priority::Urgent, 13), IsEmpty());
  EXPECT_THAT(check_refusal("b", Priority::Urgent, 11), ElementsAre(ExplicitRefusal));
  EXPECT_THAT(check_refusal("b", Priority::Normal, 13), ElementsAre(ExplicitRefusal));
  EXPECT_THAT(check_refusal("a", Priority::Urgent, 13), ElementsAre(ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, OvercountedRefusalsExcuseNothing) {
  observations_.submissions.push_back({1, 15, 15.1, Refused});
  NodeReport& report = observations_.reports.emplace_back();
  report.identity.name = scenario_.nodes[0].name;
  report.intake.refused_files = 2;
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, ChangedLimitsLeaveOnlyConcurrentAttemptsUnchecked) {
  for (const ObservedSubmission& attempt :
       {ObservedSubmission{1, 5, 5.1, Rejected}, {1, 15, 15.1, Refused}, {1, 5, 5.1, Accepted}}) {
    observations_.submissions.resize(3);
    observations_.submissions.push_back(attempt);
    observations_.changed_limits = {{0, attempt.start_s - 1, attempt.start_s}};
    EXPECT_THAT(find_violations(), IsEmpty());
    EXPECT_EQ(count_unchecked(), 1);
    for (const ChangedLimits& interval : {ChangedLimits{1, 0, 100}, {0, 2.5, 3}, {0, 16, 17}}) {
      observations_.changed_limits = {interval};
      EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
    }
  }
}

TEST_F(PromiseCheckerTest, OriginalRowThatIsAnsweredAfterItsDuplicatesReceiptIsSpooledAgain) {
  observations_.submissions[2] = {2, 1, 2, Accepted, observations_.submissions[0].sha256};
  observations_.submissions[0].start_s = 9;
  observations_.submissions[0].end_s = 11.5;
  observations_.submissions.push_back({1, 15, 15.1, Refused});
  observations_.outcomes.push_back({0, 17});
  EXPECT_THAT(find_violations(), IsEmpty());
  observations_.outcomes.back().time_s = 13;
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, RespooledDuplicateExplainsRefusalsOnlyUntilItsReceipt) {
  observations_.submissions.push_back({1, 60, 60.1, Refused});
  EXPECT_THAT(find_violations(), IsEmpty());
  for (const double receipt_s : {50.5, 55.0}) {
    observations_.outcomes.push_back({0, receipt_s});
    EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal)) << receipt_s;
    observations_.outcomes.pop_back();
  }
}

TEST_F(PromiseCheckerTest, DuplicateThatIsAcceptedAtTheTimeOfTheFirstReceiptStaysUntilItsOwn) {
  observations_.submissions[2] = {2, 10.9, 11, Accepted};
  observations_.submissions.push_back({1, 15, 15.1, Refused});
  observations_.outcomes.push_back({.row = 0, .time_s = 17, .duplicate_row = 2});
  EXPECT_THAT(find_violations(), IsEmpty());
  observations_.outcomes.push_back({0, 18});  // A repeated receipt is no evidence of a spooled copy.
  for (const double receipt_s : {11.0, 13.0}) {
    observations_.outcomes[2].time_s = receipt_s;
    EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal)) << receipt_s;
  }
}

TEST_F(PromiseCheckerTest, DefaultQuotaExplainsOnlyRefusalsAboveIt) {
  scenario_.transfers[3].size_bytes = 301;
  observations_.submissions.push_back({3, 5, 5.1, Refused});
  EXPECT_THAT(find_violations(), IsEmpty());
  scenario_.transfers[3].size_bytes = 300;
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, OnlyARecentlyRefusedFileOfHigherPriorityHoldsBackAnother) {
  scenario_.transfers[3].size_bytes = 1;
  scenario_.transfers[3].tenant = scenario_.transfers[1].tenant;
  observations_.submissions.push_back({1, 5, 5.1, Refused});
  observations_.submissions.push_back({3, 6, 6.1, Refused});
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
  scenario_.transfers[1].priority = Priority::Urgent;
  EXPECT_THAT(find_violations(), IsEmpty());
  observations_.submissions.push_back({3, 8.2, 8.3, Refused});
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, RepeatedFileHoldsBackAnotherUntilItsNextAcceptance) {
  scenario_.transfers[3].tenant = scenario_.transfers[1].tenant;
  scenario_.transfers[1].priority = Priority::Urgent;
  observations_.outcomes[0].time_s = 45;  // Row 0 fills the spool until then.
  observations_.submissions.push_back({1, 40, 40.1, Refused});
  observations_.submissions.push_back({3, 41, 41.1, Refused});
  EXPECT_THAT(find_violations(), IsEmpty());
  observations_.submissions.push_back({1, 40.5, 40.6, Accepted});
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, RejectionNeedsAFileLargerThanTheSpool) {
  observations_.submissions.push_back({3, 5, 5.1, Rejected});
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal));
  scenario_.transfers[3].size_bytes = 1001;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(PromiseCheckerTest, LimitOfAnEmptySpoolIsExactInBothDirections) {
  scenario_.spool_bytes = 1005;  // Its 90% are rounded up to 905 bytes.
  scenario_.must_drain = false;
  for (const bool has_quota : {false, true}) {
    if (has_quota) scenario_.policy.at("a").fleet_terms.spool_quota_bytes = 1005;
    const std::uint64_t max_bytes = has_quota ? 1005 : 905;
    for (const SubmissionOutcome outcome : {Accepted, Refused, Rejected}) {
      observations_.submissions.push_back({3, 15, 15.1, outcome});
      for (const std::uint64_t size : {max_bytes, max_bytes + 1}) {
        scenario_.transfers[3].size_bytes = size;
        const bool is_correct = (outcome == Accepted) == (size == max_bytes);
        EXPECT_EQ(find_violations(), is_correct ? std::vector<Promise>() : std::vector{ExplicitRefusal}) << size;
      }
      observations_.submissions.pop_back();
    }
  }
}

TEST_F(PromiseCheckerTest, LimitBesideAnotherFileIsExactInBothDirections) {
  scenario_.must_drain = false;
  // Row 0 is of the same tenant, and row 1 of another one, which leaves 400 bytes.
  for (const auto& [start_s, max_bytes] : {std::pair(5.0, 300), std::pair(25.0, 360)}) {
    for (const SubmissionOutcome outcome : {Accepted, Refused}) {
      observations_.submissions.push_back({3, start_s, start_s + 0.1, outcome});
      for (const int size : {max_bytes, max_bytes + 1}) {
        scenario_.transfers[3].size_bytes = size;
        const bool is_correct = (outcome == Accepted) == (size == max_bytes);
        EXPECT_EQ(find_violations(), is_correct ? std::vector<Promise>() : std::vector{ExplicitRefusal}) << size;
      }
      observations_.submissions.pop_back();
    }
  }
}

TEST_F(PromiseCheckerTest, CatchesConcurrentAcceptancesThatOverfillTheSpool) {
  observations_.submissions[1].start_s = 1;
  observations_.submissions[1].end_s = 2;
  EXPECT_THAT(find_violations(), ElementsAre(ExplicitRefusal, ExplicitRefusal));
}

TEST_F(PromiseCheckerTest, RepetitionNeedsNoSpace) {
  observations_.submissions.push_back({0, 5, 5.1, Accepted});
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(PromiseCheckerTest, UnacknowledgedFileFailsOnlyAFinishedRunThatMustDrain) {
  observations_.outcomes.pop_back();
  EXPECT_THAT(find_violations(), ElementsAre(Drain));
  EXPECT_GT(get_verdict(evaluate_record(), NoLoss).checked_count, 0U);
  description_.is_finished = false;
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_EQ(get_verdict(evaluate_record(), NoLoss).checked_count, 0U) << "no spool was audited";
}

TEST(RunDirectoryTest, ReplacesOnlyTheFilesOfAnEarlierRun) {
  const TemporaryDirectory temporary;
  const std::filesystem::path directory = temporary.get_path();
  require_value(write_text_file(directory / "nodes.csv", "a scenario's file"));
  EXPECT_THAT(describe_result(claim_run_directory(directory)), HasSubstr("would replace its entry nodes.csv"));

  rename(directory / "nodes.csv", directory / "notes.txt");
  {
    const FileDescriptor lock = require_value(claim_run_directory(directory));
    require_value(write_run_file(directory, "summary.json", "{}"));
    EXPECT_THAT(describe_result(claim_run_directory(directory)), HasSubstr("another run is using"));
    EXPECT_TRUE(exists(directory / "summary.json"));
  }
  require_value(claim_run_directory(directory));
  EXPECT_FALSE(exists(directory / "summary.json"));
  EXPECT_TRUE(exists(directory / "notes.txt"));

  require_value(write_run_file(directory, "nodes.csv", "a run's file"));
  require_value(write_text_file(directory / "nodes.csv", "an inventory's file"));
  EXPECT_THAT(describe_result(claim_run_directory(directory)), HasSubstr("would replace its entry nodes.csv"));
}

}  // namespace
}  // namespace crossflow
