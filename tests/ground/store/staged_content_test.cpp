// Damage to, and removal of, the staged files of a directory store, before and after their commit.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/naming/product_metadata.hpp"
#include "ground/ledger/release_protocol/product_cancellation.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr std::uint64_t kSegmentBytes = 4096;
const std::string kStagingPath = "store/.crossflow/staging/acme";
const std::string kPublicationPath = "store/.crossflow/publishing/acme";

class StagedContentTest : public testing::Test {
 protected:
  std::unique_ptr<DeliveryStore> open_store(DeliveryStoreSettings settings = {}) {
    settings.seed = processes_.size();
    return require_value(open_directory_store(*processes_.emplace_back(disk_.mount_file_system()), "store", settings));
  }

  /// Returns the path of the first attempt's file.
  std::string find_staged_file() {
    std::string path = kStagingPath;
    if (file_system_->list_directory(path)->empty())
      path = kPublicationPath + "/" + file_system_->list_directory(kPublicationPath)->at(0) + "/release";
    while (const auto names = file_system_->list_directory(path)) path += "/" + names->at(0);
    return path;
  }

  void damage_staged_file() {
    require_value(
        require_value(file_system_->open_file(find_staged_file(), OpenMode::Write))->write_bytes(0, Bytes(100)));
  }

  void write_all_segments() {
    for (const std::uint32_t index : {0, 1, 2}) require_value(file_.write_segment(*store_, index));
  }

  /// Damages a stored segment on disk, and then sends it again with `faults` on any write. Returns
  /// whether the release is durable.
  bool has_durable_release_after_duplicate_write(const DiskFaults& faults) {
    write_all_segments();
    const auto content = require_value(file_system_->open_file(find_staged_file(), OpenMode::Write));
    require_value(content->write_bytes(0, Bytes{static_cast<std::uint8_t>(file_.content[0] ^ 1)}));
    require_value(content->sync_data());
    intercept_operation("write", kStagingPath, [&] { disk_.set_faults(faults); });
    std::ignore = file_.write_segment(*store_, 0);
    action_ = nullptr;
    disk_.set_faults({});
    if (!file_.deliver_file(*store_)) require_value(file_.deliver_file(*store_));
    return disk_.is_durable("store/acme/scene/" + file_.release.name);
  }

  void commit_without_publication() {
    require_value(file_system_->open_file("store/acme", OpenMode::Create));
    ASSERT_FALSE(file_.deliver_file(*store_));
    require_value(file_system_->remove_path("store/acme"));
    ASSERT_TRUE(require_value(store_->read_record(file_.key.file)));
  }

  /// Calls `action` once, before the first `operation` of store_ on a path that contains `path_part`.
  void intercept_operation(const std::string& operation, const std::string& path_part, std::function<void()> action) {
    action_ = std::move(action);
    processes_[0]->set_operation_hook([=, this](std::string_view current_operation, const std::string& path) {
      if (action_ && current_operation == operation && path.find(path_part) != std::string::npos)
        std::exchange(action_, nullptr)();
      return Result<>();
    });
  }

  void expect_reported_loss() {
    EXPECT_THAT(describe_result(open_store()->get_status(file_.key, kStartTime)), HasSubstr("acme/scene was lost"));
    const DeliveryStatus status = require_value(open_store()->get_status(file_.key, kStartTime));
    EXPECT_FALSE(status.record);
    EXPECT_THAT(status.stored_segments, IsEmpty());
    const auto store = open_store();
    EXPECT_FALSE(require_value(store->is_published(require_value(store->read_record(file_.key.file)).value())));
    EXPECT_FALSE(is_visible());
  }

  /// Kills store_ before the first `operation` on `path_part`.
  void crash_during_delivery(const std::string& operation, const std::string& path_part) {
    intercept_operation(operation, path_part, [&] { processes_[0]->kill_process(); });
    EXPECT_FALSE(file_.deliver_file(*store_));
    store_ = open_store();
  }

  void expect_unresolved_publication() {
    require_value(store_->collect_staging(kTimeAfterLease));
    EXPECT_THAT(describe_result(file_.deliver_file(*store_)), HasSubstr("crossflow store resolve"));
    EXPECT_FALSE(store_->cancel_file(file_.key));
    EXPECT_EQ(store_->list_unresolved_files(), std::vector{file_.key.file});
  }

  /// Answers through another process.
  void resolve_publication(bool was_published) {
    require_value(open_store()->resolve_publication(file_.key.file, was_published));
    require_value(store_->resolve_publication(file_.key.file, std::nullopt));
    EXPECT_THAT(store_->list_unresolved_files(), IsEmpty());
    EXPECT_THAT(describe_result(store_->resolve_publication(file_.key.file, !was_published)), StartsWith("conflict"));
  }

  /// Sends the file again, takes it as its tenant, and sends it a third time.
  void expect_one_release() {
    const auto store = open_store();
    const LedgerRecord record = require_value(file_.deliver_file(*store));
    EXPECT_TRUE(require_value(read_release(*store, record)) == file_.content);
    require_value(remove_tree(*file_system_, "store/acme"));
    EXPECT_EQ(require_value(file_.deliver_file(*store)), record);
    EXPECT_TRUE(require_value(store->is_published(record)));
    require_value(store->collect_staging(kStartTime));
    EXPECT_FALSE(is_visible());
    EXPECT_THAT(require_value(file_system_->list_directory(kStagingPath)), IsEmpty());
    EXPECT_THAT(file_system_->list_directory(kPublicationPath).value_or(std::vector<std::string>()), IsEmpty());
  }

  /// Records the loss of the committed attempt as a node of an earlier version does, which sees no workspace. The file
  /// is then sent again, and its tenant takes it.
  void replace_claimed_attempt() {
    const auto store = open_store();
    const std::string attempt_id = require_value(store->read_record(file_.key.file)).value().attempt_id;
    write_file(fmt::format("store/.crossflow/ledger/acme/.scene.{}.lost", attempt_id), {});
    require_value(file_.deliver_file(*store));
    ASSERT_TRUE(is_visible());
    require_value(remove_tree(*file_system_, "store/acme/scene"));
  }

  void limit_space_to_one_attempt() {
    processes_.back()->set_operation_hook([&](std::string_view operation, const std::string& path) -> Result<> {
      if (operation != "resize" || file_system_->list_directory(kStagingPath)->size() == 1) return {};
      return make_error(ErrorCode::NoSpace, "cannot allocate {}", path);
    });
  }

  bool is_visible() { return require_value(file_system_->has_path("store/acme/scene")); }

  void write_file(const std::string& path, ByteView content) {
    require_value(create_directories(*file_system_, get_parent_path(path)));
    require_value(replace_file(*file_system_, path, content));
  }

  SimulatedDisk disk_{1};
  std::unique_ptr<FileSystem> file_system_ = disk_.mount_observer();
  std::function<void()> action_;
  std::vector<std::unique_ptr<SimulatedFileSystem>> processes_;
  std::unique_ptr<DeliveryStore> store_ = open_store();
  SampleFile file_{{"acme", "scene"}, 1, 3 * kSegmentBytes, kSegmentBytes};
};

TEST_F(StagedContentTest, ReleaseIsDurableAfterAPartialDuplicateWrite) {
  EXPECT_TRUE(has_durable_release_after_duplicate_write({.write_failure_probability = 1}));
}

TEST_F(StagedContentTest, ReleaseIsDurableAfterAFailedSyncOfADuplicateWrite) {
  EXPECT_TRUE(has_durable_release_after_duplicate_write({.sync_failure_probability = 1}));
}

TEST_F(StagedContentTest, CommitDetectsAWriteBetweenTwoSegments) {
  require_value(file_.write_segment(*store_, 0));
  damage_staged_file();
  for (const std::uint32_t index : {1, 2}) require_value(file_.write_segment(*open_store(), index));
  EXPECT_THAT(describe_result(file_.commit_file(*open_store())), StartsWith("corrupt: segment 0 of"));
  expect_one_release();
}

TEST_F(StagedContentTest, CommitDetectsAWriteDuringTheCompletionOfTheUpload) {
  write_all_segments();
  intercept_operation("open", file_.release.name, [&] { damage_staged_file(); });
  EXPECT_THAT(describe_result(file_.commit_file(*store_)), StartsWith("corrupt: segment 0 of"));
  expect_one_release();
}

TEST_F(StagedContentTest, WholeFileIsReadBackBeforeItsCommit) {
  file_ = SampleFile(file_.key.file, 2, 1000);
  intercept_operation("sync", file_.release.name, [&] { damage_staged_file(); });
  EXPECT_THAT(describe_result(file_.deliver_file(*store_)), StartsWith("corrupt"));
  EXPECT_FALSE(require_value(store_->read_record(file_.key.file)));
  expect_one_release();
}

TEST_F(StagedContentTest, DamagedManifestIsNotReturned) {
  require_value(store_->write_manifest(file_.layout, file_.content, kStartTime));
  EXPECT_TRUE(require_value(store_->read_manifest(file_.key)) == file_.content);
  const std::string directory = "store/.crossflow/progress/acme/";
  require_value(disk_.flip_bit(directory + file_system_->list_directory(directory)->at(0) + "/manifest"));
  EXPECT_THAT(require_value(store_->read_manifest(file_.key)), IsEmpty());
}

TEST_F(StagedContentTest, ReadBackTakesBoundedSteps) {
  store_ = open_store({.read_back_bytes_per_call = kSegmentBytes});
  write_all_segments();
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(require_value(file_.commit_file(*store_)).is_reading_back);
  EXPECT_TRUE(require_value(file_.commit_file(*store_)).record);
}

TEST_F(StagedContentTest, InterruptedReadBackStartsAgain) {
  store_ = open_store({.read_back_bytes_per_call = kSegmentBytes});
  write_all_segments();
  require_value(file_.commit_file(*store_));
  damage_staged_file();
  EXPECT_THAT(describe_result(store_->commit_file(file_.layout, file_.segment_hashes, file_.release, kStartTime + 1h)),
              StartsWith("corrupt: segment 0 of"));
}

TEST_F(StagedContentTest, ReadBackStartsAgainAfterAReadError) {
  store_ = open_store({.read_back_bytes_per_call = 2 * kSegmentBytes});
  write_all_segments();
  require_value(file_.commit_file(*store_));
  processes_.back()->set_operation_hook([](std::string_view operation, const std::string& path) -> Result<> {
    if (operation != "read" || !path.starts_with(kStagingPath)) return {};
    return make_error(ErrorCode::Io, "transient error");
  });
  EXPECT_THAT(describe_result(file_.commit_file(*store_)), StartsWith("io"));
  processes_.back()->set_operation_hook(nullptr);
  require_value(disk_.flip_bit(find_staged_file()));  // Unlike a write, this keeps the change time.
  EXPECT_THAT(describe_result(file_.commit_file(*store_)), HasSubstr("corrupt: segment"));
  expect_one_release();
}

TEST_F(StagedContentTest, ReadBackFinishesAlthoughTheStoreIsOftenUnavailable) {
  write_all_segments();
  int read_count = 0;
  processes_[0]->set_operation_hook([&](std::string_view operation, const std::string& path) -> Result<> {
    if (operation != "read" || !path.starts_with(kStagingPath) || ++read_count == 1) return {};
    return make_error(ErrorCode::Unavailable, "slow down");
  });
  for (int count = 0; count < 2; ++count, read_count = 0) EXPECT_FALSE(file_.commit_file(*store_));
  EXPECT_TRUE(file_.commit_file(*store_));
}

TEST_F(StagedContentTest, OnlyARepeatedReadErrorDiscardsTheProgress) {
  write_all_segments();
  processes_[0]->set_operation_hook([](std::string_view operation, const std::string& path) -> Result<> {
    if (operation != "read" || !path.starts_with(kStagingPath)) return {};
    return make_error(ErrorCode::Io, "bad sector");
  });
  for (int count = 0; count < 2; ++count) EXPECT_THAT(describe_result(file_.commit_file(*store_)), StartsWith("io"));
  EXPECT_EQ(require_value(store_->get_status(file_.key, kStartTime)).stored_segments.size(), 3U);
  EXPECT_THAT(describe_result(file_.commit_file(*store_)), StartsWith("corrupt"));
  expect_one_release();
}

TEST_F(StagedContentTest, RunningNodeCreatesRemovedWorkingDirectoriesAgain) {
  require_value(file_.write_segment(*store_, 0));
  for (const std::string area : {"staging", "progress", "elections", "temporary"})
    require_value(remove_tree(*file_system_, "store/.crossflow/" + area));
  int failure_count = 0;
  while (!file_.deliver_file(*store_)) ASSERT_LT(++failure_count, 4);
  expect_one_release();
}

TEST_F(StagedContentTest, SegmentRenewsTheLease) {
  require_value(file_.write_segment(*store_, 0));
  require_value(store_->collect_staging(kStartTime));
  const ByteView content[] = {ByteView(file_.content).subspan(kSegmentBytes, kSegmentBytes)};
  require_value(store_->write_segment(file_.layout, 1, file_.segment_hashes[1], content, kTimeAfterLease));
  EXPECT_EQ(require_value(open_store()->collect_staging(kTimeAfterLease)), 0U);
}

class Format1ContentTest : public StagedContentTest {
 protected:
  Format1ContentTest() {
    require_value(create_directories(*file_system_, kStagingPath));
    write_file("store/.crossflow/ledger/acme/scene.json", as_byte_view(encode_ledger_record(record_)));
  }

  const LedgerRecord record_{file_.key, file_.release, "p1", "acme/scene/" + file_.release.name};
};

TEST_F(Format1ContentTest, VisibleReleaseIsItsOwnProof) {
  write_file("store/" + record_.path, file_.content);
  expect_one_release();
}

TEST_F(Format1ContentTest, MissingFileIsListedButNotAcknowledged) {
  EXPECT_TRUE(require_value(store_->is_published(record_)));
  LedgerRecord expected_record = record_;
  expected_record.lacks_publication = true;
  EXPECT_EQ(require_value(SampleFile(file_.key.file, 2, 10).deliver_file(*store_)), expected_record);
  expect_unresolved_publication();
  EXPECT_FALSE(is_visible());
  resolve_publication(/*was_published=*/false);
  expect_one_release();
}

TEST_F(Format1ContentTest, FileThatWasSeenUnpublishedIsSentAgain) {
  write_file(kStagingPath + "/scene.p1/" + file_.release.name, file_.content);
  ASSERT_NO_FATAL_FAILURE(commit_without_publication());
  require_value(remove_tree(*file_system_, kStagingPath));
  expect_reported_loss();
  expect_one_release();
}

/// The parameter is the number of segments.
class CommittedContentTest : public StagedContentTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  CommittedContentTest() { file_ = SampleFile(file_.key.file, 1, GetParam() * kSegmentBytes, kSegmentBytes); }
};

INSTANTIATE_TEST_SUITE_P(, CommittedContentTest, testing::Values(1, 3));

TEST_P(CommittedContentTest, IsSentAgainAfterEachKindOfLoss) {
  const std::function<void()> losses[] = {
      [&] { damage_staged_file(); },
      [&] { require_value(require_value(file_system_->open_file(find_staged_file(), OpenMode::Write))->set_size(1)); },
      [&] { require_value(file_system_->remove_path(find_staged_file())); },
      [&] { require_value(remove_tree(*file_system_, kStagingPath)); }};
  for (const auto& lose_content : losses) {
    require_value(remove_tree(*file_system_, kStagingPath));
    store_ = open_store();
    ASSERT_NO_FATAL_FAILURE(commit_without_publication());
    lose_content();
    expect_reported_loss();
  }
  expect_one_release();
}

TEST_P(CommittedContentTest, LostFileCanBeCancelledButNotReplacedByAnother) {
  ASSERT_NO_FATAL_FAILURE(commit_without_publication());
  damage_staged_file();
  expect_reported_loss();
  EXPECT_EQ(require_value(SampleFile(file_.key.file, 2, 10).deliver_file(*store_)).key, file_.key);
  EXPECT_FALSE(require_value(store_->cancel_file(file_.key)).release);
  EXPECT_FALSE(require_value(file_.deliver_file(*open_store())).release);
  EXPECT_FALSE(is_visible());
}

TEST_P(CommittedContentTest, LostFileIsCancelledByItsIdAlone) {
  ASSERT_NO_FATAL_FAILURE(commit_without_publication());
  damage_staged_file();
  expect_reported_loss();
  EXPECT_FALSE(require_value(store_->cancel_file({file_.key.file})).release);
}

TEST_P(CommittedContentTest, ProductIsNotCancelledWhileAFileAwaitsItsPublication) {
  file_.release.metadata[kProductIdKey] = "order";
  require_value(file_system_->open_file("store/acme", OpenMode::Create));
  ASSERT_FALSE(file_.deliver_file(*store_));
  EXPECT_FALSE(cancel_product(*store_, {"acme", "order"}));
  EXPECT_TRUE(cancel_product(*store_, {"acme", "other-order"}));
  require_value(file_system_->remove_path("store/acme"));
  require_value(cancel_product(*store_, {"acme", "order"}));
  EXPECT_TRUE(is_visible());
}

TEST_P(CommittedContentTest, ReceiptImpliesContentIfTheStagedFileIsUnlinkedAtAnyOperation) {
  for (int operation_index = 0, remaining_count = -1; remaining_count < 0; ++operation_index) {
    require_value(remove_tree(*file_system_, "store"));
    const auto store = open_store();
    remaining_count = operation_index;
    processes_.back()->set_operation_hook([&](std::string_view, const std::string&) {
      if (remaining_count-- != 0) return Result<>();
      for (const std::string& name : file_system_->list_directory(kStagingPath).value_or(std::vector<std::string>()))
        std::ignore = file_system_->remove_path(fmt::format("{}/{}/{}", kStagingPath, name, file_.release.name));
      return Result<>();
    });
    Result<LedgerRecord> record;
    for (int try_count = 0; !(record = file_.deliver_file(*store)); ++try_count)
      ASSERT_LT(try_count, 5) << operation_index << ": " << describe_result(record);
    ASSERT_TRUE(read_release(*store, *record) == file_.content) << operation_index;
  }
}

TEST_P(CommittedContentTest, PausedPublisherCannotRepeatTheReleaseOfAReplacement) {
  intercept_operation("rename", "store/acme/scene", [&] {
    damage_staged_file();
    expect_reported_loss();
    expect_one_release();
  });
  EXPECT_TRUE(file_.deliver_file(*store_));
  EXPECT_FALSE(is_visible());
}

TEST_P(CommittedContentTest, RemovalAfterACrashBeforeTheRenameGivesNoReceipt) {
  crash_during_delivery("rename", "store/acme/scene");
  require_value(remove_tree(*file_system_, kPublicationPath));
  expect_unresolved_publication();
  EXPECT_FALSE(is_visible());
  resolve_publication(/*was_published=*/false);
  expect_one_release();
}

TEST_P(CommittedContentTest, ClearedStagingAfterACrashAfterTheRenameGivesNoSecondRelease) {
  crash_during_delivery("sync_directory", "store/acme");
  ASSERT_TRUE(is_visible());
  require_value(remove_tree(*file_system_, "store/acme/scene"));
  for (const std::string& path : {kStagingPath, kPublicationPath}) require_value(remove_tree(*file_system_, path));
  expect_unresolved_publication();
  resolve_publication(/*was_published=*/true);
  EXPECT_TRUE(require_value(file_.deliver_file(*store_)).release);
  EXPECT_FALSE(is_visible());
}

TEST_P(CommittedContentTest, ClaimedAttemptThatIsResolvedAsLostIsNotPublished) {
  intercept_operation("remove", "/claim/", [&] { replace_claimed_attempt(); });
  require_value(file_.deliver_file(*store_));
  EXPECT_FALSE(is_visible());
}

TEST_P(CommittedContentTest, AttemptThatIsResolvedAsLostDuringItsRenameIsNotPublished) {
  intercept_operation("rename", "store/acme/scene", [&] { replace_claimed_attempt(); });
  require_value(file_.deliver_file(*store_));
  EXPECT_FALSE(is_visible());
}

TEST_P(CommittedContentTest, ReleaseLeavesOnlyItsRecordAndItsProofInTheLedger) {
  const std::string attempt_id = require_value(file_.deliver_file(*store_)).attempt_id;
  EXPECT_THAT(require_value(file_system_->list_directory("store/.crossflow/ledger/acme")),
              testing::ElementsAre(fmt::format(".scene.{}.published", attempt_id), "scene.json"));
}

TEST_P(CommittedContentTest, ClearedStagingAfterACrashBeforeTheClaimNeedsNoOperator) {
  crash_during_delivery("rename", "/claim");
  require_value(remove_tree(*file_system_, kStagingPath));
  ASSERT_THAT(describe_result(store_->get_status(file_.key, kStartTime)), HasSubstr("acme/scene was lost"));
  expect_one_release();
}

TEST_P(CommittedContentTest, ClearedStagingAfterACrashBeforeTheIntentNeedsNoOperator) {
  crash_during_delivery("create_directory", "/publishing");
  require_value(remove_tree(*file_system_, kStagingPath));
  std::ignore = store_->get_status(file_.key, kStartTime);
  EXPECT_THAT(store_->list_unresolved_files(), IsEmpty());
  expect_one_release();
}

// Expected to fail: a tenant's ledger is one directory, whose size ext4 without `large_dir` limits.
TEST_F(StagedContentTest, ReleasesMoreFilesThanOneDirectoryHolds) {
  constexpr std::size_t kMaxEntryCount = 300;
  processes_[0]->set_operation_hook([&](std::string_view operation, const std::string& path) -> Result<> {
    if (operation != "link" && operation != "rename" && operation != "create_directory") return {};
    const auto names = file_system_->list_directory(get_parent_path(path));
    if (!names || names->size() < kMaxEntryCount || file_system_->has_path(path) == true) return {};
    return make_error(ErrorCode::NoSpace, "the directory index of {} is full", path);
  });
  Result<LedgerRecord> record;
  for (std::size_t index = 0; record && index <= kMaxEntryCount; ++index) {
    record = SampleFile({"acme", std::to_string(index)}, 1, 10).deliver_file(*store_);
    if (record) require_value(store_->remove_release(*record));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(record) << describe_result(record), "index of store/.crossflow/ledger/acme/");
}

TEST_F(StagedContentTest, AttemptWithoutARegistrationDoesNotKeepTheSpaceOfItsFile) {
  crash_during_delivery("link", "/elections/");
  limit_space_to_one_attempt();
  require_value(store_->collect_staging(kStartTime));
  std::ignore = file_.write_segment(*store_, 0);
  EXPECT_TRUE(file_.deliver_file(*store_));
}

TEST_F(StagedContentTest, InterruptedUploadLeavesItsSpaceToItsRepetition) {
  SampleFile upload = file_;
  upload.layout.key = make_staging_key({{"acme", "scene"}}, /*upload_id=*/1);
  require_value(upload.write_segment(*store_, 1));
  limit_space_to_one_attempt();
  std::ignore = file_.deliver_file(*store_);
  EXPECT_TRUE(file_.deliver_file(*store_));
}

TEST_F(StagedContentTest, WaitingFileLeavesTheSegmentsOfAnotherUpload) {
  SampleFile upload = file_;
  upload.layout.key = make_staging_key({{"acme", "other"}}, /*upload_id=*/1);
  require_value(upload.write_segment(*store_, 1));
  const auto names = require_value(file_system_->list_directory(kStagingPath));
  limit_space_to_one_attempt();
  std::ignore = file_.write_segment(*store_, 0);
  EXPECT_EQ(require_value(file_system_->list_directory(kStagingPath)), names);
}

TEST_P(CommittedContentTest, TombstoneIsSyncedBeforeTheDirectoryOfTheTenant) {
  std::string first_path;
  processes_[0]->set_operation_hook([&](std::string_view operation, const std::string& path) {
    if (operation == "sync_directory" && first_path.empty() && is_visible()) first_path = path;
    return Result<>();
  });
  require_value(file_.deliver_file(*store_));
  EXPECT_THAT(first_path, StartsWith("store/.crossflow/"));
}

TEST_P(CommittedContentTest, WriteAfterTheReadBackIsNotReleased) {
  intercept_operation("sync_directory", ".intents", [&] { damage_staged_file(); });
  EXPECT_THAT(describe_result(file_.deliver_file(*store_)), HasSubstr("acme/scene was lost"));
  EXPECT_FALSE(is_visible());
  expect_one_release();
}

// Expected to fail: on NFS and overlayfs, the tombstone follows the rename.
TEST_P(CommittedContentTest, CrashBetweenTheRenameAndItsTombstoneNeedsNoOperator) {
  crash_during_delivery("sync_directory", "store/acme");
  const std::string workspace = kPublicationPath + "/" + file_system_->list_directory(kPublicationPath)->at(0);
  require_value(file_system_->remove_path(workspace + "/release"));
  require_value(remove_tree(*file_system_, "store/acme/scene"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(file_.deliver_file(*store_)), "deliver_file");
}

TEST_P(CommittedContentTest, WorkspaceThatLosesItsContentBeforeTheRenameGivesNoReceipt) {
  crash_during_delivery("rename", "store/acme/scene");
  const std::string workspace = kPublicationPath + "/" + file_system_->list_directory(kPublicationPath)->at(0);
  require_value(remove_tree(*file_system_, workspace + "/release"));
  EXPECT_FALSE(file_.deliver_file(*store_));
  expect_unresolved_publication();
}

TEST_P(CommittedContentTest, RepeatedWriteOfTheSameBytesOnlyRepeatsTheReadBack) {
  intercept_operation("sync_directory", ".intents", [&] {
    require_value(
        require_value(file_system_->open_file(find_staged_file(), OpenMode::Write))->write_bytes(0, file_.content));
  });
  require_value(file_.deliver_file(*store_));
  expect_one_release();
}

TEST_P(CommittedContentTest, WriteDuringTheRenameGivesNoReceipt) {
  intercept_operation("rename", "store/acme/scene", [&] { damage_staged_file(); });
  EXPECT_FALSE(file_.deliver_file(*store_));
  expect_unresolved_publication();
  require_value(remove_tree(*file_system_, "store/acme/scene"));
  resolve_publication(/*was_published=*/false);
  expect_one_release();
}

TEST_P(CommittedContentTest, BackupThatHoldsTheReleaseButNotItsRecordCompletes) {
  write_file("store/acme/scene/" + file_.release.name, file_.content);
  std::ignore = file_.deliver_file(*store_);
  expect_one_release();
}

TEST_P(CommittedContentTest, ReceiptImpliesContentIfStagingIsClearedAtAnyOperation) {
  for (int operation_index = 0, remaining_count = -1; remaining_count < 0; ++operation_index) {
    require_value(remove_tree(*file_system_, "store"));
    const auto store = open_store();
    remaining_count = operation_index;
    processes_.back()->set_operation_hook([&](std::string_view, const std::string&) {
      return remaining_count-- == 0 ? remove_tree(*file_system_, kStagingPath) : Result<>();
    });
    Result<LedgerRecord> record;
    for (int try_count = 0; !(record = file_.deliver_file(*store)); ++try_count)
      ASSERT_LT(try_count, 5) << operation_index << ": " << describe_result(record);
    ASSERT_TRUE(read_release(*store, *record) == file_.content) << operation_index;
  }
}

}  // namespace
}  // namespace crossflow
