#include "testbed/emulator/host_record_file.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "testbed/run_record/run_directory.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

class HostRecordFileTest : public testing::Test {
 protected:
  HostRecordFileTest() {
    RunObservations& observations = record_.observations;
    observations.submissions = {{.outcome = SubmissionOutcome::Refused}};
    observations.violations = {{Promise::NoLoss, "lost"}};
    observations.user_progress = {{.decoded_bytes = 5, .waiting_bytes = 6}};
    observations.user_files = {{1, {"a", "scene"}, 600, 3}};
    observations.user_uploads = {{1, {"a", "scene"}, Priority::Urgent, 600, 1, 2, SubmissionOutcome::Accepted}};
    observations.changed_limits = {{1, 4, 5}};
  }

  /// Writes `record_`, and reads it after the array at each JSON pointer has lost its last `count` elements.
  Result<HostRecord> read_truncated_record(const std::map<std::string, std::size_t>& counts) {
    const std::filesystem::path path = std::filesystem::path(directory_.get_path()) / kPartialRecordFileName;
    require_value(write_host_record(record_, directory_.get_path()));
    nlohmann::json root = nlohmann::json::from_cbor(require_value(read_whole_file(get_posix_file_system(), path)));
    for (const auto& [pointer, count] : counts) {
      auto& elements = root.at(nlohmann::json::json_pointer(pointer)).get_ref<nlohmann::json::array_t&>();
      elements.resize(elements.size() - count);
    }
    require_value(replace_file(get_posix_file_system(), path, nlohmann::json::to_cbor(root)));
    return read_host_record(directory_.get_path());
  }

  TemporaryDirectory directory_;
  HostRecord record_;
};

TEST_F(HostRecordFileTest, KeepsWhatUsersHaveDone) {
  using testing::ElementsAre;
  using testing::FieldsAre;
  HostRecord total;
  HostRecord record = require_value(read_truncated_record({}));
  EXPECT_FALSE(record.has_unlogged_users);
  accumulate_host_record(total, std::move(record));
  const FileKey key{"a", "scene"};
  EXPECT_THAT(total.observations.user_files, ElementsAre(FieldsAre(1, key, 600, 3)));
  EXPECT_THAT(total.observations.user_uploads,
              ElementsAre(FieldsAre(1, key, Priority::Urgent, 600, 1, 2, SubmissionOutcome::Accepted)));
  EXPECT_THAT(total.observations.changed_limits, ElementsAre(FieldsAre(1, 4, 5)));
}

TEST_F(HostRecordFileTest, ReadsTheShorterArraysOfEarlierVersions) {
  const HostRecord record = require_value(read_truncated_record({{"/1/15", 6}, {"/1/15/9/0", 1}}));
  EXPECT_EQ(record.observations.violations.size(), 1);
  EXPECT_EQ(record.observations.user_progress.at(0).decoded_bytes, 5);
  EXPECT_TRUE(require_value(read_truncated_record({{"/1/15", 5}})).has_unlogged_users);
}

TEST_F(HostRecordFileTest, RefusesEveryOtherShortArray) {
  for (const auto& [pointer, count] : std::initializer_list<std::pair<const char*, std::size_t>>{
           {"/1", 1}, {"/1", 16}, {"/1/15", 7}, {"/1/15", 17}, {"/1/15/0/0", 3}, {"/1/15/9/0", 2}}) {
    EXPECT_FALSE(read_truncated_record({{pointer, count}}).has_value()) << pointer << " without " << count;
  }
}

}  // namespace
}  // namespace crossflow
