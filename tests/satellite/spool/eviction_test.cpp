// Evictions and reserves. The spool has 10 MB, of which a lone tenant may use 9 MB.
#include <gmock/gmock.h>

#include "satellite/spool/volume_space.hpp"
#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr std::uint8_t kBulk = 0;
constexpr std::uint8_t kNormal = 1;
constexpr std::uint8_t kUrgent = 2;

struct SubmittedFile {
  std::string file_id;
  std::size_t size = 0;
  std::uint8_t priority = kBulk;
  bool is_evictable = false;
  std::string tenant = "acme";
  bool has_known_size = true;
};

class EvictionTest : public testing::Test, protected SpoolFixture {
 protected:
  EvictionTest() { require_value(restart_process()); }

  Result<std::unique_ptr<SpoolWriter>> start_file(const SubmittedFile& file) {
    const auto size = file.has_known_size ? std::optional(file.size) : std::nullopt;
    ASSIGN_OR_RETURN(auto writer,
                     spool->create_writer(file.tenant, size, nullptr, file.file_id, {file.priority, kStartTime}));
    const Bytes content = generate_content(1, file.size);
    for (const ByteView piece : split_buffer(ByteView(content), 300'000)) RETURN_IF_ERROR(writer->append_bytes(piece));
    return writer;
  }

  static Result<SpoolCommit> commit_file(SpoolWriter& writer, const SubmittedFile& file) {
    return writer.commit_file({.key = {file.tenant, file.file_id},
                               .name = "image.tif",
                               .accept_time = kStartTime + 1s,
                               .status = {.priority = file.priority},
                               .removal = {file.is_evictable}},
                              {});
  }

  std::string submit_file(const SubmittedFile& file) {
    return describe_result(start_file(file).and_then([&](const auto& writer) { return commit_file(*writer, file); }));
  }

  /// Adds the evictable bulk files "0", "1" and so on, of 1 MB each.
  void fill_spool(int file_count = 9) {
    for (int index = 0; index < file_count; ++index)
      ASSERT_EQ(submit_file({std::to_string(index), kMegabyte, kBulk, /*is_evictable=*/true}), "ok");
  }

  /// Also checks that every other file is intact.
  std::vector<std::string> list_evicted_ids() {
    std::vector<std::string> file_ids;
    for (const SpoolRecord& record : require_value(spool->list_records({}))) {
      if (record.status.reason == CancellationReason::Evicted) {
        file_ids.push_back(record.key.file_id);
      } else if (!is_final(record.status.state)) {
        EXPECT_TRUE(read_spooled_content(*spool, record) == generate_content(1, record.size)) << record.key.file_id;
      }
    }
    return file_ids;
  }
};

TEST_F(EvictionTest, EvictsTheOldestFilesAndRecordsThatDurably) {
  fill_spool();
  ASSERT_EQ(submit_file({"alert", 1'200'000, kUrgent}), "ok");
  EXPECT_THAT(spool->take_evicted_keys(), testing::UnorderedElementsAre(FileKey{"acme", "0"}, FileKey{"acme", "1"}));
  EXPECT_THAT(spool->take_evicted_keys(), IsEmpty());
  disk.lose_power();
  require_value(restart_process());
  EXPECT_THAT(list_evicted_ids(), ElementsAre("0", "1"));
  EXPECT_EQ(list_content_files().size(), 8);
  EXPECT_EQ(spool->get_usage().used_bytes, 8'200'000);
  EXPECT_EQ(require_value(spool->find_record({"acme", "0"}))->status.update_time, kStartTime + 1s);
  EXPECT_EQ(submit_file({"second", kMegabyte, kNormal}), "ok");
  EXPECT_THAT(list_evicted_ids(), ElementsAre("0", "1", "2"));
}

TEST_F(EvictionTest, NeverEvictsUnmarkedFilesEqualPrioritiesOrOtherTenants) {
  ASSERT_EQ(submit_file({"foreign", 2 * kMegabyte, kBulk, true, "other"}), "ok");
  ASSERT_EQ(submit_file({"unmarked", 3 * kMegabyte, kBulk}), "ok");
  ASSERT_EQ(submit_file({"equal", 3 * kMegabyte, kNormal, true}), "ok");
  ASSERT_EQ(submit_file({"lower", kMegabyte, kBulk, true}), "ok");
  EXPECT_THAT(submit_file({"too-large", 1'200'001, kNormal}), StartsWith("no_space"));
  EXPECT_THAT(list_evicted_ids(), IsEmpty());
  EXPECT_EQ(submit_file({"largest", 1'200'000, kNormal}), "ok");
  EXPECT_THAT(list_evicted_ids(), ElementsAre("lower"));
}

TEST_F(EvictionTest, PrefersLowPrioritiesAndUnstartedFilesAndEvictsNoSuperfluousFile) {
  ASSERT_EQ(submit_file({"normal", 3 * kMegabyte, kNormal, true}), "ok");
  ASSERT_EQ(submit_file({"started", 3 * kMegabyte, kBulk, true}), "ok");
  ASSERT_EQ(submit_file({"small", 1000, kBulk, true}), "ok");
  ASSERT_EQ(submit_file({"large", 3 * kMegabyte - 1000, kBulk, true}), "ok");
  spool->mark_started({"acme", "started"});
  ASSERT_EQ(submit_file({"alert", 2 * kMegabyte, kUrgent}), "ok");
  EXPECT_THAT(list_evicted_ids(), ElementsAre("large"));
}

TEST_F(EvictionTest, StreamEvictsOnlyOnceItIsCommitted) {
  ASSERT_EQ(submit_file({"unmarked", 6 * kMegabyte}), "ok");
  fill_spool(3);
  EXPECT_THAT(submit_file({"stream", 3 * kMegabyte + 1, kUrgent, false, "acme", /*has_known_size=*/false}),
              StartsWith("no_space"));
  EXPECT_TRUE(start_file({"abandoned", 3 * kMegabyte, kUrgent}));
  EXPECT_THAT(list_evicted_ids(), IsEmpty());
  EXPECT_EQ(submit_file({"stream", 2 * kMegabyte, kUrgent, false, "acme", /*has_known_size=*/false}), "ok");
  EXPECT_THAT(list_evicted_ids(), ElementsAre("0", "1"));
}

TEST_F(EvictionTest, ConcurrentUploadsClaimSeparateBytesAndLeaveOtherTenantsTheirSpace) {
  fill_spool();
  const SubmittedFile first{"first", 5 * kMegabyte, kUrgent};
  const SubmittedFile second{"second", 4 * kMegabyte, kUrgent};
  const auto first_writer = require_value(start_file(first));
  auto second_writer = require_value(start_file(second));
  EXPECT_THAT(submit_file({"third", 1, kUrgent}), StartsWith("no_space"));
  EXPECT_TRUE(start_file({"foreign", 900'000, kBulk, false, "other"}));
  require_value(commit_file(*first_writer, first));
  second_writer.reset();
  EXPECT_EQ(list_evicted_ids().size(), 5);
  EXPECT_EQ(spool->get_usage().used_bytes, 9 * kMegabyte);
  EXPECT_THAT(submit_file({"bulk", 1}), StartsWith("no_space"));
}

TEST_F(EvictionTest, DeliveryDuringAnUploadMakesItsEvictionUnnecessary) {
  fill_spool();
  const SubmittedFile file{"alert", kMegabyte, kUrgent};
  const auto writer = require_value(start_file(file));
  require_value(set_spool_state(*spool, {"acme", "5"}, SpoolState::Acknowledged));
  EXPECT_THAT(submit_file({"bulk", 1}), StartsWith("no_space"));
  require_value(commit_file(*writer, file));
  EXPECT_THAT(list_evicted_ids(), IsEmpty());
}

TEST_F(EvictionTest, CommitEvictsNothingForAnotherUploadThatThenFails) {
  fill_spool();
  const SubmittedFile file{"alert", kMegabyte, kUrgent};
  const auto writer = require_value(start_file(file));
  require_value(set_spool_state(*spool, {"acme", "5"}, SpoolState::Acknowledged));
  auto abandoned_writer = require_value(start_file({"abandoned", kMegabyte, kUrgent}));
  require_value(commit_file(*writer, file));
  abandoned_writer.reset();
  EXPECT_THAT(list_evicted_ids(), IsEmpty());
  EXPECT_THAT(submit_file({"bulk", 1}), StartsWith("no_space"));
}

TEST_F(EvictionTest, EvictsAlthoughAnotherTenantHasLoweredTheLimitDuringTheUpload) {
  fill_spool();
  const SubmittedFile file{"alert", 9 * kMegabyte, kUrgent};
  const auto writer = require_value(start_file(file));
  ASSERT_EQ(submit_file({"foreign", 900'000, kBulk, false, "other"}), "ok");
  require_value(commit_file(*writer, file));
  EXPECT_EQ(spool->get_usage().used_bytes, 9'900'000);
}

TEST_F(EvictionTest, EmptyFileEvictsTheExcessOfATenantAboveItsLimit) {
  fill_spool();
  ASSERT_EQ(submit_file({"at-limit", 0, kUrgent}), "ok");
  EXPECT_THAT(list_evicted_ids(), IsEmpty());
  spool->set_quotas({{"acme", 7 * kMegabyte}}, {});
  EXPECT_TRUE(start_file({"abandoned", 0, kUrgent}));
  EXPECT_THAT(submit_file({"bulk", 0}), StartsWith("no_space"));
  EXPECT_THAT(list_evicted_ids(), IsEmpty());
  ASSERT_EQ(submit_file({"marker", 0, kUrgent}), "ok");
  EXPECT_THAT(list_evicted_ids(), ElementsAre("0", "1"));
  EXPECT_THAT(submit_file({"bulk", 1}), StartsWith("no_space"));
}

TEST_F(EvictionTest, StreamEvictsExactlyTheExcessOfATenantAboveItsLimit) {
  fill_spool();
  spool->set_quotas({{"acme", 8 * kMegabyte}}, {});
  ASSERT_EQ(submit_file({"empty", 0, kUrgent, false, "acme", /*has_known_size=*/false}), "ok");
  EXPECT_THAT(list_evicted_ids(), ElementsAre("0"));
  spool->set_quotas({{"acme", 7 * kMegabyte}}, {});
  ASSERT_EQ(submit_file({"stream", kMegabyte, kUrgent, false, "acme", /*has_known_size=*/false}), "ok");
  EXPECT_THAT(list_evicted_ids(), ElementsAre("0", "1", "2"));
}

TEST_F(EvictionTest, StartEvictsNothingForACompletedFileAlthoughTheLimitIsLower) {
  fill_spool();
  ASSERT_EQ(submit_file({"alert", kMegabyte, kUrgent}), "ok");
  settings.capacity_bytes /= 2;
  require_value(restart_process());
  require_value(spool->recover_state());
  EXPECT_THAT(list_evicted_ids(), ElementsAre("0"));
}

TEST_F(EvictionTest, UrgentUploadLeavesAConcurrentOneItsEvictableFiles) {
  ASSERT_EQ(submit_file({"normal", 5 * kMegabyte, kNormal, true}), "ok");
  fill_spool(4);
  const SubmittedFile file{"scene", 4 * kMegabyte, kNormal};
  const auto writer = require_value(start_file(file));
  ASSERT_EQ(submit_file({"alert", 4 * kMegabyte, kUrgent}), "ok");
  require_value(commit_file(*writer, file));
  EXPECT_LE(spool->get_usage().used_bytes, 9 * kMegabyte);
}

TEST_F(EvictionTest, RepeatedSubmissionEvictsNothing) {
  ASSERT_EQ(submit_file({"alert", kMegabyte, kUrgent}), "ok");
  require_value(set_spool_state(*spool, {"acme", "alert"}, SpoolState::Acknowledged));
  fill_spool();
  EXPECT_THAT(submit_file({"alert", kMegabyte, kUrgent}), StartsWith("no_space"));
  EXPECT_THAT(list_evicted_ids(), IsEmpty());
}

TEST_F(EvictionTest, OnlyAnAcknowledgementOverrulesAnEviction) {
  fill_spool();
  ASSERT_EQ(submit_file({"alert", kMegabyte, kUrgent}), "ok");
  for (const SpoolState state : {SpoolState::Active, SpoolState::Failed, SpoolState::Cancelling}) {
    require_value(set_spool_state(*spool, {"acme", "0"}, state));
    EXPECT_THAT(list_evicted_ids(), ElementsAre("0"));
  }
  require_value(set_spool_state(*spool, {"acme", "0"}, SpoolState::Acknowledged));
  EXPECT_THAT(list_evicted_ids(), IsEmpty());
  EXPECT_EQ(spool->get_usage().used_bytes, 9 * kMegabyte);
}

TEST_F(EvictionTest, PowerLossAtAnyOperationEvictsExactlyIfTheFileIsStored) {
  settings.capacity_bytes = 2'300'000;
  require_value(restart_process());
  fill_spool(2);
  const SimulatedDisk full_disk = disk.take_snapshot();
  std::string result;
  for (int operation_count = 0, remaining_count = -1; remaining_count < 0; ++operation_count) {
    spool.reset();
    process.reset();
    disk = full_disk.take_snapshot();
    require_value(restart_process());
    remaining_count = operation_count;
    process->set_operation_hook([&](std::string_view, const std::string&) {
      if (remaining_count-- == 0) disk.lose_power();
      return Result<>();
    });
    result = submit_file({"alert", 500'000, kUrgent});
    process->set_operation_hook({});
    require_value(restart_process());
    if (spool->needs_check()) require_value(spool->recover_state());
    EXPECT_EQ(list_evicted_ids().size(), require_value(spool->find_record({"acme", "alert"})) ? 1 : 0)
        << operation_count;
    EXPECT_THAT(spool->list_faults(), IsEmpty()) << operation_count;
  }
  EXPECT_EQ(result, "ok");
  EXPECT_THAT(list_evicted_ids(), ElementsAre("0"));
}

TEST_F(EvictionTest, FileIsConfirmedOnlyAfterItsEvictionsDespiteAnErrorAtAnyOperation) {
  settings.capacity_bytes = 2'300'000;
  require_value(restart_process());
  fill_spool(2);
  const SimulatedDisk full_disk = disk.take_snapshot();
  for (int operation_count = 0, remaining_count = -1; remaining_count < 0; ++operation_count) {
    spool.reset();
    process.reset();
    disk = full_disk.take_snapshot();
    require_value(restart_process());
    remaining_count = operation_count;
    process->set_operation_hook([&](std::string_view, const std::string&) {
      return remaining_count-- <= 0 ? make_error(ErrorCode::Io, "injected") : Result<>();
    });
    const bool is_accepted = submit_file({"alert", 500'000, kUrgent}) == "ok";
    process->set_operation_hook({});
    const bool is_stored = require_value(spool->find_record({"acme", "alert"})).has_value();
    if (!is_accepted && is_stored) require_value(spool->confirm_file({"acme", "alert"}));
    EXPECT_EQ(spool->take_evicted_keys().size(), is_stored ? 1 : 0) << operation_count;
  }
}

TEST_F(EvictionTest, ReserveKeepsSpaceFromOtherTenantsAndExceedsTheDefaultLimit) {
  spool->set_quotas({{"acme", 10 * kMegabyte}}, {{"defence", 4 * kMegabyte}});
  fill_spool(6);
  EXPECT_THAT(submit_file({"more", 1}), HasSubstr("4000000 bytes are reserved for other tenants"));
  EXPECT_THAT(submit_file({"more", 1, kBulk, false, "other"}), StartsWith("no_space"));
  EXPECT_EQ(submit_file({"alert", 4 * kMegabyte, kBulk, false, "defence"}), "ok");
  EXPECT_THAT(list_evicted_ids(), IsEmpty());
}

TEST_F(EvictionTest, ReserveIsLimitedByTheQuotaAndRemovesNoAcceptedFile) {
  spool->set_quotas({{"defence", 0}}, {{"defence", 4 * kMegabyte}});
  fill_spool();
  spool->set_quotas({}, {{"defence", 4 * kMegabyte}});
  EXPECT_THAT(submit_file({"alert", kMegabyte + 1, kUrgent, false, "defence"}), StartsWith("no_space"));
  EXPECT_THAT(list_evicted_ids(), IsEmpty());
}

TEST_F(EvictionTest, ReserveAlsoAppliesToTheVolume) {
  const std::uint64_t volume_bytes = require_value(process->get_available_bytes(settings.directory));
  settings.capacity_bytes = 4 * volume_bytes;
  require_value(restart_process());
  spool->set_quotas({}, {{"defence", volume_bytes - 2 * kVolumeMarginBytes}});
  EXPECT_THAT(describe_result(spool->create_writer("acme", volume_bytes / 2)), HasSubstr("volume is full"));
  EXPECT_EQ(describe_result(spool->create_writer("defence", volume_bytes - 2 * kVolumeMarginBytes)), "ok");
}

}  // namespace
}  // namespace crossflow
