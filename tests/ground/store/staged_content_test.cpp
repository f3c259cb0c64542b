// Damage to, and removal of, the staged files of a directory store, before and after their commit.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/naming/product_metadata.hpp"
#include "tests/support/test_stores.hpp"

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
  std::unique_ptr<CatalogStore> open_store(DeliveryStoreSettings settings = {}) {
    settings.seed = processes_.size();
    return open_test_store(catalog_, *processes_.emplace_back(disk_.mount_file_system()), settings);
  }

  /// Returns the path of the content of the first upload or blob, or an empty string.
  std::string find_staged_file() {
    for (const std::string& area : {kStagingPath, kPublicationPath}) {
      for (const std::string& name : file_system_->list_directory(area).value_or(std::vector<std::string>())) {
        for (const std::string& path : {area + "/" + name + "/content", area + "/" + name + "/" + file_.release.name}) {
          if (file_system_->has_path(path) == true) return path;
        }
      }
    }
    return "";
  }

  void damage_staged_file() {
    require_value(
        require_value(file_system_->open_file(find_staged_file(), OpenMode::Write))->write_bytes(0, Bytes(100)));
  }

  void write_all_segments() {
    for (const std::uint32_t index : {0, 1, 2}) require_value(file_.write_segment(*store_, index));
  }

  /// Calls `action` once, before the first `operation` of store_ on a path that contains `path_part`.
  void intercept_operation(const std::string& operation, const std::string& path_part, std::function<void()> action) {
    action_ = std::move(action);
    processes_.back()->set_operation_hook([=, this](std::string_view current_operation, const std::string& path) {
      if (action_ && current_operation == operation && path.find(path_part) != std::string::npos)
        std::exchange(action_, nullptr)();
      return Result<>();
    });
  }

  /// The blob has been read back and journaled by then.
  void intercept_before_publication(std::function<void()> action) {
    intercept_operation("create_directory", "store/acme", std::move(action));
  }

  /// Kills store_ before the first `operation` on `path_part`.
  void crash_during_delivery(const std::string& operation, const std::string& path_part) {
    intercept_operation(operation, path_part, [process = processes_.back().get()] { process->kill_process(); });
    EXPECT_FALSE(file_.deliver_file(*store_));
    store_ = open_store();
  }

  void expect_unresolved_publication() {
    std::ignore = file_.deliver_file(*store_);
    EXPECT_THAT(describe_result(file_.deliver_file(*store_)), HasSubstr("whether its tenant has had it"));
    require_value(store_->collect_staging(kTimeAfterLease));
    EXPECT_FALSE(store_->cancel_file(file_.key));
    require_value(store_->get_guard().check_catalog());
    EXPECT_EQ(list_unresolved_files(*store_), std::vector{file_.key.file});
  }

  /// Answers through another process.
  void resolve_publication(bool was_published) {
    require_value(open_store()->resolve_publication(file_.key.file, was_published));
    require_value(store_->get_guard().check_catalog());
    EXPECT_THAT(list_unresolved_files(*store_), IsEmpty());
    EXPECT_THAT(describe_result(store_->resolve_publication(file_.key.file, !was_published)), StartsWith("conflict"));
  }

  /// Calls `damage` before each operation of a delivery in turn. Every receipt must have an intact release.
  void expect_intact_release_despite(const std::function<void()>& damage) {
    for (int operation_index = 0, remaining_count = -1; remaining_count < 0; ++operation_index) {
      require_value(remove_tree(*file_system_, "store"));
      catalog_.restore_snapshot(SimulatedDisk(0));
      const auto store = open_store();
      remaining_count = operation_index;
      processes_.back()->set_operation_hook([&](std::string_view, const std::string&) {
        if (remaining_count-- == 0 && !is_visible()) damage();
        return Result<>();
      });
      Result<LedgerRecord> record;
      for (int try_count = 0; !(record = file_.deliver_file(*store)); ++try_count) {
        ASSERT_LT(try_count, 5) << operation_index << ": " << describe_result(record);
        if (store->resolve_publication(file_.key.file, /*was_published=*/false))
          require_value(remove_tree(*file_system_, "store/acme/scene"));
      }
      ASSERT_TRUE(read_release(*store, *record) == file_.content) << operation_index;
    }
  }

  /// Sends the file again, takes it as its tenant, and sends it a third time.
  void expect_one_release() {
    const auto store = open_store();
    const LedgerRecord record = require_value(file_.deliver_file(*store));
    EXPECT_TRUE(require_value(read_release(*store, record)) == file_.content);
    require_value(remove_tree(*file_system_, "store/acme"));
    EXPECT_EQ(require_value(file_.deliver_file(*store)), record);
    EXPECT_TRUE(require_value(store->read_proven_record(record.key.file)));
    require_value(store->get_guard().check_store(0));
    require_value(store->collect_staging(kStartTime));
    EXPECT_FALSE(is_visible());
    EXPECT_EQ(find_staged_file(), "");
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
  SimulatedCatalog catalog_;
  std::unique_ptr<FileSystem> file_system_ = disk_.mount_observer();
  std::function<void()> action_;
  std::vector<std::unique_ptr<SimulatedFileSystem>> processes_;
  std::unique_ptr<CatalogStore> store_ = open_store();
  SampleFile file_{{"acme", "scene"}, 1, 3 * kSegmentBytes, kSegmentBytes};
};

TEST_F(StagedContentTest, CommitDetectsAWriteBetweenTwoSegments) {
  require_value(file_.write_segment(*store_, 0));
  damage_staged_file();
  for (const std::uint32_t index : {1, 2}) require_value(file_.write_segment(*open_store(), index));
  EXPECT_THAT(describe_result(file_.commit_file(*open_store())), StartsWith("corrupt: segment 0 of"));
  expect_one_release();
}

TEST_F(StagedContentTest, CommitDetectsAWriteDuringTheCompletionOfTheUpload) {
  write_all_segments();
  intercept_operation("open", kPublicationPath, [&] { damage_staged_file(); });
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
    if (operation != "read" || !path.starts_with(kPublicationPath)) return {};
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
    if (operation != "read" || !path.starts_with(kPublicationPath) || ++read_count == 1) return {};
    return make_error(ErrorCode::Unavailable, "slow down");
  });
  for (int count = 0; count < 2; ++count, read_count = 0) EXPECT_FALSE(file_.commit_file(*store_));
  EXPECT_TRUE(file_.commit_file(*store_));
}

TEST_F(StagedContentTest, OnlyARepeatedReadErrorDiscardsTheProgress) {
  write_all_segments();
  processes_[0]->set_operation_hook([](std::string_view operation, const std::string& path) -> Result<> {
    if (operation != "read" || !path.starts_with(kPublicationPath)) return {};
    return make_error(ErrorCode::Io, "bad sector");
  });
  for (int count = 0; count < 2; ++count) EXPECT_THAT(describe_result(file_.commit_file(*store_)), StartsWith("io"));
  EXPECT_EQ(require_value(store_->get_status(file_.key, kStartTime)).stored_segments.size(), 3U);
  EXPECT_THAT(describe_result(file_.commit_file(*store_)), StartsWith("corrupt"));
  expect_one_release();
}

TEST_F(StagedContentTest, RunningNodeCreatesRemovedWorkingDirectoriesAgain) {
  require_value(file_.write_segment(*store_, 0));
  for (const std::string area : {"staging", "publishing", "temporary"})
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

/// The parameter is the number of segments.
class CommittedContentTest : public StagedContentTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  CommittedContentTest() { file_ = SampleFile(file_.key.file, 1, GetParam() * kSegmentBytes, kSegmentBytes); }
};

INSTANTIATE_TEST_SUITE_P(, CommittedContentTest, testing::Values(1, 3));

TEST_P(CommittedContentTest, IsSentAgainAfterEachKindOfDamageDuringACrash) {
  const std::function<void()> losses[] = {
      [&] { damage_staged_file(); },
      [&] { require_value(require_value(file_system_->open_file(find_staged_file(), OpenMode::Write))->set_size(1)); },
      [&] {
        while (!find_staged_file().empty()) require_value(file_system_->remove_path(find_staged_file()));
      }};
  for (const auto& lose_content : losses) {
    crash_during_delivery("rename", "store/acme/scene");
    lose_content();
    EXPECT_FALSE(require_value(store_->get_status(file_.key, kStartTime)).record);
    EXPECT_FALSE(is_visible());
    std::ignore = file_.commit_file(*store_);
  }
  expect_one_release();
}

TEST_P(CommittedContentTest, DamagedFileCanBeCancelledByItsIdAlone) {
  crash_during_delivery("rename", "store/acme/scene");
  damage_staged_file();
  EXPECT_FALSE(require_value(store_->cancel_file({file_.key.file})).release);
  EXPECT_FALSE(require_value(file_.deliver_file(*open_store())).release);
  EXPECT_FALSE(is_visible());
}

TEST_P(CommittedContentTest, CancellationOfAProductDecidesTheFileThatAwaitsItsPublication) {
  file_.release.metadata[kProductIdKey] = "order";
  crash_during_delivery("rename", "store/acme/scene");
  require_value(store_->cancel_product({"acme", "order"}));
  const bool was_visible = is_visible();
  EXPECT_EQ(require_value(store_->read_record(file_.key.file)).value().release.has_value(), was_visible);
  require_value(file_.deliver_file(*store_));
  EXPECT_EQ(is_visible(), was_visible);
}

TEST_P(CommittedContentTest, PausedPublisherCannotRepeatTheReleaseOfAReplacement) {
  intercept_operation("rename", "store/acme/scene", [&] {
    damage_staged_file();
    std::ignore = file_.deliver_file(*open_store());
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

TEST_P(CommittedContentTest, ClearedStoreBeforeTheJournalEntryNeedsNoOperator) {
  crash_during_delivery("sync_directory", kPublicationPath);
  for (const std::string& path : {kStagingPath, kPublicationPath}) require_value(remove_tree(*file_system_, path));
  std::ignore = file_.deliver_file(*store_);
  EXPECT_THAT(list_unresolved_files(*store_), IsEmpty());
  expect_one_release();
}

// ext4 without `large_dir` limits the size of a directory.
TEST_F(StagedContentTest, ReleasesMoreFilesThanOneDirectoryHolds) {
  constexpr std::size_t kMaxEntryCount = 300;
  processes_[0]->set_operation_hook([&](std::string_view operation, const std::string& path) -> Result<> {
    if (operation != "link" && operation != "rename" && operation != "create_directory") return {};
    if (path.find("/journal/") != std::string::npos) return {};  // CatalogStoreTest.FullSessionIsReplacedAndClosed
    const auto names = file_system_->list_directory(get_parent_path(path));
    if (!names || names->size() < kMaxEntryCount || file_system_->has_path(path) == true) return {};
    return make_error(ErrorCode::NoSpace, "the directory index of {} is full", path);
  });
  Result<LedgerRecord> record;
  for (std::size_t index = 0; record && index <= kMaxEntryCount; ++index) {
    record = SampleFile({"acme", std::to_string(index)}, 1, 10).deliver_file(*store_);
    if (record) require_value(store_->remove_release(*record));
  }
  EXPECT_TRUE(record) << describe_result(record);
}

TEST_F(StagedContentTest, InterruptedStartOfAnUploadDoesNotKeepTheSpaceOfItsFile) {
  crash_during_delivery("sync_directory", kStagingPath + "/");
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

// Its store may hang.
TEST_F(StagedContentTest, ReleaseDoesNotAccessAnAbandonedUpload) {
  require_value(file_.write_segment(*store_, 0));
  const std::string path = get_parent_path(find_staged_file());
  ASSERT_TRUE(catalog_.get_database().run_write({{"UPDATE uploads SET staging_hash = NULL, remaining_bytes = 0"}}));
  const auto store = open_store();
  processes_.back()->set_operation_hook([&](std::string_view operation, const std::string& current_path) {
    EXPECT_FALSE(current_path.starts_with(path)) << operation << " " << current_path;
    return Result<>();
  });
  require_value(file_.deliver_file(*store));
  require_value(store->get_status(file_.key, kStartTime));
  require_value(store_->collect_staging(kStartTime));
  EXPECT_EQ(file_system_->has_path(path), false);
}

TEST_P(CommittedContentTest, FullStoreDoesNotPreventARemoval) {
  const LedgerRecord record = require_value(file_.deliver_file(*store_));
  const auto store = open_store();
  disk_.set_faults({.is_full = true});
  const Result<> result = store->remove_release(record);
  EXPECT_TRUE(result) << describe_result(result);
  EXPECT_FALSE(is_visible());
  EXPECT_EQ(find_staged_file(), "");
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
  intercept_before_publication([&] { damage_staged_file(); });
  EXPECT_FALSE(file_.deliver_file(*store_));
  EXPECT_FALSE(is_visible());
  std::ignore = file_.commit_file(*store_);
  expect_one_release();
}

// Expected to fail: on NFS and overlayfs, the tombstone follows the rename.
TEST_P(CommittedContentTest, CrashBetweenTheRenameAndItsTombstoneNeedsNoOperator) {
  crash_during_delivery("sync_directory", "store/acme");
  require_value(
      file_system_->remove_path(kPublicationPath + "/" + file_system_->list_directory(kPublicationPath)->back()));
  require_value(remove_tree(*file_system_, "store/acme/scene"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(file_.deliver_file(*store_)), "deliver_file");
}

TEST_P(CommittedContentTest, RepeatedWriteOfTheSameBytesNeedsNoOperator) {
  intercept_before_publication([&] {
    require_value(
        require_value(file_system_->open_file(find_staged_file(), OpenMode::Write))->write_bytes(0, file_.content));
  });
  std::ignore = file_.deliver_file(*store_);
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

TEST_P(CommittedContentTest, IdenticalFileAtTheReleasePathIsDurableAtTheReceipt) {
  const std::string path = "store/acme/scene/" + file_.release.name;
  require_value(store_->get_guard().check_catalog());
  for (const std::string& directory :
       {std::string("store/acme"), std::string("store/acme/scene"), get_parent_path(path)})
    require_value(file_system_->create_directory(directory));
  require_value(require_value(file_system_->open_file(path, OpenMode::Create))->write_bytes(0, file_.content));
  require_value(file_.deliver_file(*store_));
  EXPECT_TRUE(disk_.is_durable(path));
}

TEST_P(CommittedContentTest, DifferentFileOfTheSameSizeBlocksTheReleaseAndIsReadOnce) {
  const std::string path = "store/acme/scene/" + file_.release.name;
  write_file(path, Bytes(file_.content.size()));
  EXPECT_THAT(describe_result(file_.deliver_file(*store_)), HasSubstr("that path is occupied"));
  intercept_operation("read", path, [] { ADD_FAILURE() << "the retry reads the unchanged file"; });
  EXPECT_THAT(describe_result(file_.deliver_file(*store_)), HasSubstr("that path is occupied"));
  EXPECT_EQ(read_whole_file(*file_system_, path), Bytes(file_.content.size()));
}

TEST_P(CommittedContentTest, ReceiptImpliesContentIfTheFileIsOverwrittenAtAnyOperation) {
  expect_intact_release_despite([&] {
    if (!find_staged_file().empty()) damage_staged_file();
  });
}

TEST_P(CommittedContentTest, ReceiptImpliesContentIfAnUploadIsUnlinkedAtAnyOperation) {
  expect_intact_release_despite([&] {
    if (const std::string path = find_staged_file(); path.ends_with("/content"))
      require_value(file_system_->remove_path(path));
  });
}

TEST_P(CommittedContentTest, ReceiptImpliesContentIfAnAreaIsClearedAtAnyOperation) {
  for (const std::string& path : {kStagingPath, kPublicationPath})
    expect_intact_release_despite([&] { require_value(remove_tree(*file_system_, path)); });
}

}  // namespace
}  // namespace crossflow
