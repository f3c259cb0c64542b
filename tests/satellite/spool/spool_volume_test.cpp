// Volumes that are small, full, read-only or replaced, or that have a bad block.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

const FileKey kKey{"acme", "scene"};
const FileKey kOtherKey{"acme", "other"};

Result<> refuse_data_blocks(std::string_view operation, const std::string& /*path*/) {
  if (operation == "write") return make_error(ErrorCode::NoSpace, "injected");
  return {};
}

class SpoolVolumeTest : public testing::Test, protected SpoolFixture {
 protected:
  SpoolVolumeTest() {
    require_value(restart_process());
    record_ = require_value(spool_file(*spool, kKey, content_)).record;
    content_path_ = "/state/spool/content/" + format_spool_name(record_.handle.content_file);
  }

  void inject_errors(const std::set<std::string_view>& operations, const std::string& path_suffix) {
    process->set_operation_hook([=](std::string_view operation, const std::string& path) -> Result<> {
      if (operations.contains(operation) && path.ends_with(path_suffix)) return make_error(ErrorCode::Io, "injected");
      return {};
    });
  }

  std::string read_first_byte() {
    Bytes byte(1);
    return describe_result(spool->read_content(record_.handle, 0, std::array{MutableByteView(byte)}));
  }

  const Bytes content_ = generate_content(1, 40'000);
  SpoolRecord record_;
  std::string content_path_;
};

TEST_F(SpoolVolumeTest, BadBlockIsDamageButAFailedDeviceIsNot) {
  inject_errors({"read"}, content_path_);
  EXPECT_THAT(read_first_byte(), StartsWith("corrupt"));
  // The page cache still answers for the small files of a failed device.
  process->set_operation_hook([this](std::string_view operation, const std::string& path) -> Result<> {
    if (operation.starts_with("sync") || path == content_path_) return make_error(ErrorCode::Io, "injected");
    return {};
  });
  EXPECT_THAT(read_first_byte(), StartsWith("io"));
}

TEST_F(SpoolVolumeTest, FileThatCannotBeOpenedIsNotDamaged) {
  inject_errors({"open"}, content_path_);
  EXPECT_THAT(read_first_byte(), StartsWith("io"));
}

TEST_F(SpoolVolumeTest, UnwritableEntryBlocksNoOutcomeAndConfirmsNoPause) {
  require_value(spool_file(*spool, kOtherKey, {}));
  inject_errors({"write"}, content_path_ + ".pack");
  EXPECT_FALSE(spool->update_records({{SpoolUpdate{kKey, {.is_paused = true}}}}));
  const std::vector<SpoolUpdate> outcomes{{kKey, {SpoolState::Conflict}}, {kOtherKey, {SpoolState::Acknowledged}}};
  EXPECT_EQ(describe_result(spool->update_records(outcomes)), "ok");
}

TEST_F(SpoolVolumeTest, FileWithABadBlockInItsEntryCanBeCancelled) {
  inject_errors({"read", "write"}, content_path_ + ".pack");
  EXPECT_EQ(describe_result(set_spool_state(*spool, kKey, SpoolState::Cancelling)), "ok");
}

TEST_F(SpoolVolumeTest, VolumeThatFailsWritesIsAFaultUntilItWorksAgain) {
  inject_errors({"write"}, "");
  EXPECT_FALSE(spool_file(*spool, kOtherKey, content_));
  EXPECT_FALSE(spool->recover_state());
  EXPECT_THAT(spool->list_faults(), ElementsAre(HasSubstr("injected")));
  inject_errors({}, "");
  require_value(spool->recover_state());
  EXPECT_THAT(spool->list_faults(), IsEmpty());
}

TEST_F(SpoolVolumeTest, FailedRemovalOfContentIsRepeatedWithoutARestart) {
  inject_errors({"remove"}, content_path_);
  require_value(set_spool_state(*spool, kKey, SpoolState::Acknowledged));
  require_value(spool->recover_state());
  inject_errors({}, "");
  EXPECT_TRUE(spool->needs_check());
  require_value(spool->recover_state());
  EXPECT_THAT(list_content_directory(), IsEmpty());
}

TEST_F(SpoolVolumeTest, FullCopyOnWriteVolumeDrainsWithoutAReserve) {
  process->set_operation_hook(refuse_data_blocks);
  ASSERT_EQ(describe_result(set_spool_state(*spool, kKey, SpoolState::Acknowledged)), "ok");
  EXPECT_THAT(list_content_directory(), IsEmpty());
  for (const bool is_full : {true, false, false}) {
    disk.lose_power();
    require_value(restart_process(is_full ? refuse_data_blocks : nullptr));
    require_value(spool->recover_state());
    EXPECT_EQ(require_value(spool->find_record(kKey)).value().status.state, SpoolState::Acknowledged);
  }
  EXPECT_THAT(require_value(process->list_directory(settings.directory)),
              testing::Each(testing::Not(StartsWith("outcome"))));
}

TEST_F(SpoolVolumeTest, VolumeWithoutAFreeInodeAcceptsAFileFromTheReserve) {
  settings.reserve_file_bytes = 128 << 10;
  require_value(restart_process());
  const auto observer = disk.mount_observer();
  const auto count_inodes = [&] {
    return require_value(observer->list_directory(settings.directory)).size() + list_content_directory().size();
  };
  const std::size_t max_inode_count = count_inodes();
  process->set_operation_hook([&](std::string_view operation, const std::string& path) -> Result<> {
    const bool is_creation = operation == "open" && !observer->has_path(path).value_or(true);
    if (is_creation && count_inodes() >= max_inode_count) return make_error(ErrorCode::NoSpace, "injected");
    return {};
  });
  for (const std::size_t size : {1000, 40'000, 1001, 40'001}) {
    const Result<SpoolCommit> commit = spool_file(*spool, {"acme", std::to_string(size)}, generate_content(2, size));
    ASSERT_EQ(describe_result(commit), "ok") << size;
    require_value(set_spool_state(*spool, commit->record.key, SpoolState::Acknowledged));
    EXPECT_EQ(count_inodes(), max_inode_count);  // The producer would take an inode that stays free.
  }
  process->set_operation_hook({});
}

// Expected to fail: the damaged copy stays until its replacement is durable.
TEST_F(SpoolVolumeTest, FailedCopyIsReplacedOnAVolumeWithoutSpaceForBoth) {
  require_value(set_spool_state(*spool, kKey, SpoolState::Failed));
  disk.set_faults({.is_full = true, .allows_overwrites = true});
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(describe_result(spool->create_writer(kKey.tenant, content_.size(), nullptr, kKey.file_id)), "ok"),
      "no_space");
}

// Expected to fail: the record of a receipt needs a data block or a name.
TEST_F(SpoolVolumeTest, ReceiptNeedsNoMetadataSpaceOnACopyOnWriteVolume) {
  disk.set_faults({.is_full = true});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(describe_result(set_spool_state(*spool, kKey, SpoolState::Acknowledged)), "ok"),
                          "no_space");
}

TEST_F(SpoolVolumeTest, FullCopyOnWriteVolumeOpensWithoutTheIndexButConfirmsNothing) {
  require_value(restart_process());
  require_value(process->remove_path("/state/spool/index"));
  require_value(restart_process(refuse_data_blocks));
  EXPECT_EQ(read_spooled_content(*spool, record_), content_);
  EXPECT_THAT(describe_result(spool->confirm_file(kKey)), StartsWith("unavailable"));
  inject_errors({}, "");
  EXPECT_EQ(describe_result(spool->confirm_file(kKey)), "ok");
}

TEST_F(SpoolVolumeTest, OneTenantLeavesATenthOfTheCapacityAndOfTheVolume) {
  const std::uint64_t volume_bytes = require_value(process->get_available_bytes(settings.directory));
  for (const std::uint64_t capacity_bytes : {volume_bytes / 2, volume_bytes * 2}) {
    settings.capacity_bytes = capacity_bytes;
    require_value(restart_process());
    const std::uint64_t percent_bytes = std::min(capacity_bytes, volume_bytes) / 100;
    EXPECT_FALSE(spool->create_writer("other", 91 * percent_bytes));
    EXPECT_EQ(describe_result(spool->create_writer("other", 89 * percent_bytes)), "ok");
    spool->set_quotas({{"other", capacity_bytes}});
    EXPECT_EQ(describe_result(spool->create_writer("other", 99 * percent_bytes)), "ok");
  }
}

TEST_F(SpoolVolumeTest, UsageShowsAFullVolume) {
  disk.set_faults({.is_full = true});
  EXPECT_FALSE(spool->create_writer("acme", 1));
  require_value(spool->recover_state());
  EXPECT_EQ(spool->get_usage().capacity_bytes, content_.size());
  EXPECT_TRUE(spool->get_usage().tenant_limits.at("acme").is_refusing);
  disk.set_faults({});
  require_value(spool->recover_state());
  EXPECT_EQ(spool->get_usage().capacity_bytes, settings.capacity_bytes);
  EXPECT_FALSE(spool->get_usage().tenant_limits.at("acme").is_refusing);
}

TEST_F(SpoolVolumeTest, HistoryYieldsOnlyToAFileThatThenFitsAndKeepsIncompleteProducts) {
  settings.capacity_bytes = UINT64_MAX;
  require_value(restart_process());
  spool->set_quotas({{"acme", UINT64_MAX}});
  require_value(require_value(spool->create_writer("acme", 0))
                    ->commit_file({.key = kOtherKey, .name = "band", .product = {"orbit", 2}}, {}));
  for (int index = 0; index < 2000; ++index) require_value(spool_file(*spool, {"acme", std::to_string(index)}, {}));
  for (const SpoolRecord& record : require_value(spool->list_records({.limit = SIZE_MAX})))
    require_value(set_spool_state(*spool, record.key, SpoolState::Acknowledged));
  const std::uint64_t usable_bytes = require_value(process->get_available_bytes(settings.directory)) - (16 << 20);
  EXPECT_FALSE(spool->create_writer("acme", usable_bytes + 10 * kMegabyte));
  EXPECT_TRUE(require_value(spool->find_record(kKey)));
  std::ignore = spool->create_writer("acme", usable_bytes + 1);
  EXPECT_FALSE(require_value(spool->find_record(kKey)));
  EXPECT_TRUE(require_value(spool->find_record(kOtherKey)));
}

TEST_F(SpoolVolumeTest, DamagedBackupOfAPackDoesNotOverwriteAnIntactEntry) {
  const SpoolRecord record = require_value(spool_file(*spool, kOtherKey, generate_content(2, 100))).record;
  const std::string backup_path =
      "/state/spool/content/" +
      format_spool_name(record.handle.pack, format_version_suffix(get_entry_end(record.handle)));
  Bytes backup = read_file(backup_path);
  backup[get_inline_offset(record.handle)] ^= 1;
  require_value(restart_process());
  write_file(backup_path, backup);
  require_value(restart_process());
  EXPECT_EQ(read_spooled_content(*spool, record), generate_content(2, 100));
}

}  // namespace
}  // namespace crossflow
