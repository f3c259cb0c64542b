// Writes of another program to the staged files of a directory store, which leave their size unchanged.
#include <gmock/gmock.h>

#include <thread>

#include "tests/storage/test_support.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::uint64_t kSegmentBytes = 4096;

/// The operating system's file system, with a callback that runs before the next rename.
class RenameHookFileSystem final : public FileSystem {
 public:
  Result<> rename_path(const std::string& path, const std::string& new_path) override {
    if (on_rename) std::exchange(on_rename, nullptr)();
    return base_.rename_path(path, new_path);
  }
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    return base_.open_file(path, mode);
  }
  Result<bool> has_path(const std::string& path) override { return base_.has_path(path); }
  Result<> link_file(const std::string& path, const std::string& new_path) override {
    return base_.link_file(path, new_path);
  }
  Result<> remove_path(const std::string& path) override { return base_.remove_path(path); }
  Result<> create_directory(const std::string& path) override { return base_.create_directory(path); }
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    return base_.list_directory(path);
  }
  Result<> sync_directory(const std::string& path) override { return base_.sync_directory(path); }
  Result<std::uint64_t> get_available_bytes(const std::string& path) override {
    return base_.get_available_bytes(path);
  }

  std::function<void()> on_rename;

 private:
  FileSystem& base_ = get_posix_file_system();
};

class ForeignWriteTest : public testing::Test {
 protected:
  ForeignWriteTest() { file_.release.sha256 = compute_sha256(file_.content); }

  /// A read-back takes one call for each segment, so a commit in one call shows that there was none.
  std::unique_ptr<DeliveryStore> open_store() {
    return require_value(open_delivery_store({directory_.get_path()},
                                             {.seed = ++node_count_, .read_back_bytes_per_call = kSegmentBytes}));
  }

  void overwrite_staged_file(ByteView bytes) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(get_path(".crossflow/staging"))) {
      if (!entry.is_regular_file()) continue;
      require_value(require_value(file_system_.open_file(entry.path(), OpenMode::Write))->write_bytes(0, bytes));
    }
  }

  /// Stores every segment of file_, and reads back the first.
  void start_read_back() {
    for (const std::uint32_t index : {0, 1, 2}) require_value(file_.write_segment(*store_, index));
    overwrite_staged_file(file_.content);
    ASSERT_FALSE(require_value(file_.commit_file(*store_)).record);
    std::this_thread::sleep_for(20ms);  // Exceeds the resolution of modification times.
  }

  void commit_without_publication(const SampleFile& file) {
    require_value(file_system_.open_file(get_path("acme"), OpenMode::Create));
    ASSERT_FALSE(file.deliver_file(*store_));
    require_value(file_system_.remove_path(get_path("acme")));
    ASSERT_TRUE(require_value(store_->read_record(file.key.file)));
    std::this_thread::sleep_for(20ms);  // Exceeds the resolution of modification times.
  }

  /// Repeats get_status() while a read-back is incomplete. Unavailable would count as an outage of the whole store.
  Result<DeliveryStatus> wait_for_status(const SampleFile& file) {
    Result<DeliveryStatus> status;
    for (int count = 0; count < 10; ++count) {
      status = store_->get_status(file.key, kStartTime);
      if (status || status.error().code != ErrorCode::Conflict) break;
    }
    return status;
  }

  void expect_rejection_and_new_attempt() {
    ASSERT_THAT(describe_result(file_.commit_file(*open_store())), StartsWith("corrupt: segment 0 of"));
    EXPECT_TRUE(require_value(read_release(*store_, require_value(file_.deliver_file(*store_)))) == file_.content);
  }

  [[nodiscard]] std::string get_path(const std::string& name) const { return directory_.get_path() + "/" + name; }

  TemporaryDirectory directory_;
  FileSystem& file_system_ = get_posix_file_system();
  std::uint64_t node_count_ = 0;
  std::unique_ptr<DeliveryStore> store_ = open_store();
  SampleFile file_{{"acme", "scene"}, 1, 3 * kSegmentBytes, kSegmentBytes};
};

TEST_F(ForeignWriteTest, DetectsAWriteBetweenTwoSegments) {
  require_value(file_.write_segment(*store_, 0));
  overwrite_staged_file(Bytes(100));
  for (const std::uint32_t index : {1, 2}) require_value(file_.write_segment(*open_store(), index));
  expect_rejection_and_new_attempt();
}

TEST_F(ForeignWriteTest, DetectsAWriteAfterTheLastSegment) {
  for (const std::uint32_t index : {0, 1, 2}) require_value(file_.write_segment(*store_, index));
  overwrite_staged_file(Bytes(100));
  expect_rejection_and_new_attempt();
}

TEST_F(ForeignWriteTest, DetectsAWriteWhoseEvidenceADuplicateSegmentOverwritesDuringTheCommit) {
  for (const std::uint32_t index : {0, 1, 2}) require_value(file_.write_segment(*store_, index));
  overwrite_staged_file(Bytes(100));
  RenameHookFileSystem file_system;
  const auto store = require_value(open_directory_store(file_system, directory_.get_path(), {.seed = ++node_count_}));
  file_system.on_rename = [&] { require_value(file_.write_segment(*store_, 2)); };
  EXPECT_THAT(describe_result(file_.commit_file(*store)), StartsWith("corrupt: segment 0 of"));
}

TEST_F(ForeignWriteTest, DetectsAWriteToASegmentThatWasAlreadyReadBack) {
  ASSERT_NO_FATAL_FAILURE(start_read_back());
  overwrite_staged_file(Bytes(100));
  EXPECT_THAT(describe_result(file_.commit_file(*store_)), StartsWith("corrupt: segment 0 of"));
}

TEST_F(ForeignWriteTest, ReportsARestartedReadBack) {
  ASSERT_NO_FATAL_FAILURE(start_read_back());
  overwrite_staged_file(file_.content);
  EXPECT_THAT(describe_result(file_.commit_file(*store_)), HasSubstr("was modified during its read-back"));
  EXPECT_FALSE(require_value(file_.commit_file(*store_)).record);
  EXPECT_TRUE(require_value(file_.commit_file(*store_)).record);
}

TEST_F(ForeignWriteTest, KeepsProgressAfterAWriteOfEqualBytes) {
  for (const std::uint32_t index : {0, 1, 2}) require_value(file_.write_segment(*store_, index));
  overwrite_staged_file(file_.content);
  for (int count = 0; count < 2; ++count) EXPECT_FALSE(require_value(file_.commit_file(*store_)).record);
  EXPECT_TRUE(require_value(file_.commit_file(*store_)).record);
}

TEST_F(ForeignWriteTest, ConcurrentGroundNodesCauseNoReadBack) {
  constexpr std::uint32_t kNodeCount = 3;
  constexpr std::uint32_t kSegmentCount = 90;
  constexpr std::uint64_t kDirectSegmentBytes = 600'001;
  const SampleFile file(file_.key.file, 2, kSegmentCount * kDirectSegmentBytes, kDirectSegmentBytes);
  require_value(file.write_segment(*store_, 0));
  std::vector<std::jthread> nodes;
  for (std::uint32_t node = 0; node < kNodeCount; ++node) {
    nodes.emplace_back([&, node, store = open_store()] {
      for (std::uint32_t index = node; index < kSegmentCount; index += kNodeCount)
        require_value(file.write_segment(*store, index));
    });
  }
  nodes.clear();
  EXPECT_TRUE(require_value(file.commit_file(*store_)).record);
}

TEST_F(ForeignWriteTest, WithholdsAFileThatIsChangedAfterItsCommitUntilItIsRestored) {
  SampleFile small_file({"acme", "small"}, 2, 1000);
  small_file.release.sha256 = compute_sha256(small_file.content);
  for (const SampleFile& file : {file_, small_file}) {
    commit_without_publication(file);
    overwrite_staged_file(Bytes(100));
    ASSERT_THAT(describe_result(wait_for_status(file)), HasSubstr("does not match the sha256"));
    EXPECT_THAT(describe_result(store_->collect_staging(kStartTime)), StartsWith("corrupt"));  // Without another read.
    EXPECT_FALSE(require_value(file_system_.has_path(get_path("acme"))));

    std::this_thread::sleep_for(20ms);
    overwrite_staged_file(file.content);
    const LedgerRecord record = require_value(wait_for_status(file)).record.value();
    EXPECT_TRUE(require_value(read_release(*store_, record)) == file.content);
    require_value(remove_tree(file_system_, get_path("acme")));
  }
}

}  // namespace
}  // namespace crossflow
