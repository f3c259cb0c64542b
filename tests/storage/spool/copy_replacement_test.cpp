// The replacement of a failed copy, above all on a volume that has no space for both copies.
#include <gmock/gmock.h>

#include "tests/storage/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

const FileKey kKey{"acme", "scene"};
constexpr std::size_t kContentBytes = 3'500'000;

class CopyReplacementTest : public testing::Test, protected SpoolFixture {
 protected:
  CopyReplacementTest() {
    require_value(restart_process());
    record_ = require_value(spool_file(*spool, kKey, content_)).record;
    content_path_ = "/state/spool/content/" + format_spool_name(record_.handle.content_file);
    flip_bit(content_path_, 1'500'000);
    require_value(set_spool_state(*spool, kKey, SpoolState::Failed));
  }

  /// The simulated volume is either full or unlimited, so it is full only at the admission.
  Result<std::unique_ptr<SpoolWriter>> start_repair(ByteView content) {
    disk.set_faults({.is_full = true, .allows_overwrites = true});
    Result<std::unique_ptr<SpoolWriter>> writer =
        spool->create_writer(kKey.tenant, kContentBytes, nullptr, kKey.file_id);
    disk.set_faults({});
    RETURN_IF_ERROR(writer);
    (*writer)->allow_replacement(record_.handle.sequence);
    RETURN_IF_ERROR((*writer)->append_bytes(content.first(1000)));
    RETURN_IF_ERROR((*writer)->append_bytes(content.subspan(1000)));
    return writer;
  }

  Result<SpoolCommit> commit_original(SpoolWriter& writer) {
    return writer.commit_file({.key = kKey, .name = record_.name}, as_byte_view(kKey.file_id));
  }

  Result<SpoolCommit> repair_copy() {
    ASSIGN_OR_RETURN(const auto writer, start_repair(content_));
    return commit_original(*writer);
  }

  SpoolRecord get_record() { return require_value(spool->find_record(kKey)).value(); }

  void expect_intact_copy() {
    EXPECT_EQ(get_record().status.state, SpoolState::Active);
    EXPECT_TRUE(read_spooled_content(*spool, get_record()) == content_);
    EXPECT_THAT(list_content_files(), SizeIs(1));
    EXPECT_THAT(spool->list_faults(), IsEmpty());
  }

  const Bytes content_ = generate_content(1, kContentBytes);
  SpoolRecord record_;
  std::string content_path_;
};

TEST_F(CopyReplacementTest, FailedCopyIsReplacedOnAVolumeWithoutSpaceForBoth) {
  const auto writer = start_repair(content_);
  ASSERT_EQ(describe_result(writer), "ok");
  std::size_t stored_bytes = 0;
  for (const std::string& name : list_content_files()) stored_bytes += read_file("/state/spool/content/" + name).size();
  EXPECT_LE(stored_bytes, kContentBytes + (1 << 20));
  ASSERT_EQ(describe_result(commit_original(**writer)), "ok");
  EXPECT_TRUE(read_spooled_content(*spool, get_record()) == content_);
}

TEST_F(CopyReplacementTest, TruncatedOrUnreadableCopyIsRepaired) {
  require_value(require_value(disk.mount_observer()->open_file(content_path_, OpenMode::Write))->set_size(2'500'000));
  process->set_operation_hook([this, read_count = 0](std::string_view operation, const std::string& path) mutable {
    const bool has_error = operation == "read" && path == content_path_ && ++read_count == 1;
    return has_error ? make_error(ErrorCode::Io, "injected") : Result<>();
  });
  ASSERT_EQ(describe_result(repair_copy()), "ok");
  expect_intact_copy();
}

TEST_F(CopyReplacementTest, UploadThatEndsEarlyOrDiffersChangesNoByte) {
  const Bytes damaged_content = read_file(content_path_);
  const Bytes other_content = generate_content(2, kContentBytes);
  EXPECT_EQ(describe_result(start_repair(ByteView(content_).first(3'000'000))), "ok");
  {
    const auto writer = start_repair(other_content);
    ASSERT_EQ(describe_result(writer), "ok");
    EXPECT_FALSE((*writer)->commit_file({.key = kKey, .name = record_.name, .sha256 = generate_digest(2)}, {}));
  }
  EXPECT_TRUE(read_file(content_path_) == damaged_content);
  EXPECT_THAT(list_content_files(), SizeIs(1));
  EXPECT_EQ(get_record().status.state, SpoolState::Failed);
}

TEST_F(CopyReplacementTest, FailureAtAnyOperationKeepsTheCopy) {
  const SimulatedDisk snapshot = disk.take_snapshot();
  const Bytes damaged_content = read_file(content_path_);
  for (const bool loses_power : {false, true}) {
    for (int remaining_count = -1, max_count = 0; remaining_count < 0; ++max_count) {
      SCOPED_TRACE(fmt::format("operation {}, loses_power {}", max_count, loses_power));
      disk = snapshot.take_snapshot();
      require_value(restart_process());
      remaining_count = max_count;
      process->set_operation_hook([&](std::string_view /*operation*/, const std::string& /*path*/) {
        return --remaining_count < 0 ? make_error(ErrorCode::Io, "injected") : Result<>();
      });
      const bool is_accepted = repair_copy().has_value();
      process->set_operation_hook({});
      if (loses_power) disk.lose_power();
      require_value(restart_process());
      if (get_record().status.state == SpoolState::Failed) {
        EXPECT_FALSE(is_accepted);
        const Bytes copy = read_spooled_content(*spool, get_record());
        EXPECT_TRUE(copy == damaged_content || copy == content_);
        ASSERT_EQ(describe_result(repair_copy()), "ok");
      }
      expect_intact_copy();
    }
  }
}

TEST_F(CopyReplacementTest, ReplacedEntryKeepsNoPackAfterARestart) {
  const FileKey key{"acme", "small"};
  const FileKey other_key{"acme", "other"};
  const Bytes content = generate_content(2, 1000);
  require_value(set_spool_state(*spool, kKey, SpoolState::Cancelled));
  const SpoolRecord failed = require_value(spool_file(*spool, key, content)).record;
  require_value(spool_file(*spool, other_key, content));
  require_value(set_spool_state(*spool, key, SpoolState::Failed));
  {
    const auto writer = require_value(spool->create_writer(key.tenant, content.size(), nullptr, key.file_id));
    writer->allow_replacement(failed.handle.sequence);
    require_value(writer->append_bytes(content));
    require_value(writer->commit_file({.key = key, .name = failed.name}, as_byte_view(key.file_id)));
  }
  require_value(restart_process());
  EXPECT_EQ(read_spooled_content(*spool, require_value(spool->find_record(key)).value()), content);
  for (const FileKey& sent_key : {key, other_key})
    require_value(set_spool_state(*spool, sent_key, SpoolState::Acknowledged));
  EXPECT_THAT(list_content_directory(), IsEmpty());
}

}  // namespace
}  // namespace crossflow
