#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "base/file_system/atomic_file_writer.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

/// The simulated disk is useful only if it behaves as the real one does.
class FileSystemTest : public testing::TestWithParam<std::string> {
 protected:
  FileSystemTest() { require_value(create_directories(file_system, root)); }

  TemporaryDirectory directory;
  std::unique_ptr<FileSystem> simulated_file_system = SimulatedDisk(1).mount_file_system();
  FileSystem& file_system = GetParam() == "Posix" ? get_posix_file_system() : *simulated_file_system;
  std::string root = directory.get_path() + "/nested/root/";
};

INSTANTIATE_TEST_SUITE_P(, FileSystemTest, testing::Values("Posix", "Simulated"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(FileSystemTest, AtomicWriterChangesThePathOnlyAtItsCommit) {
  const std::string path = root + "file";
  require_value(replace_file(file_system, path, Bytes{1}));
  for (const bool should_commit : {false, true}) {
    require_value(replace_file(file_system, root + "partial", Bytes(100)));
    {
      auto writer = require_value(AtomicFileWriter::create(file_system, root + "partial", OpenMode::Create));
      require_value(writer.append_bytes(Bytes{2}));
      require_value(writer.append_bytes(Bytes{3}));
      if (should_commit) require_value(std::move(writer).commit_file(path));
    }
    EXPECT_EQ(require_value(read_whole_file(file_system, path)), should_commit ? Bytes({2, 3}) : Bytes{1});
    EXPECT_THAT(require_value(file_system.list_directory(root)), ElementsAre("file"));
  }
}

TEST_P(FileSystemTest, VectoredTransfersOfAnySizeAndAlignmentMatchAByteArray) {
  const auto file = require_value(file_system.open_file(root + "file", OpenMode::CreateExclusive));
  Random random(1);
  const auto draw_size = [&]() -> std::size_t {
    const std::size_t bases[] = {1, 4096, 512 << 10, 1 << 20, 1 + random.draw_below(3 << 20)};
    return bases[random.draw_below(5)] + random.draw_below(3) - 1;
  };
  Bytes expected;
  for (int step = 0; step < 60; ++step) {
    const std::size_t piece_bytes = step % 2 == 0 ? 1408 : SIZE_MAX;
    Bytes input = generate_content(random(), draw_size() + 1);
    if (step % 3 == 0) std::fill_n(&input[input.size() / 4], input.size() / 2, step);
    const std::size_t offset = draw_size();
    require_value(file->write_vectored(offset, split_buffer<ByteView>(input, piece_bytes)));
    expected.resize(std::max(expected.size(), offset + input.size()));
    std::ranges::copy(input, &expected[offset]);
    if (step % 7 == 0) {
      expected.resize(draw_size() + 1);
      require_value(file->set_size(expected.size()));
    }
    const std::size_t read_offset = draw_size() % expected.size();
    Bytes output(expected.size() - read_offset);
    require_value(file->read_vectored(read_offset, split_buffer<MutableByteView>(output, piece_bytes)));
    ASSERT_TRUE(std::equal(output.begin(), output.end(), &expected[read_offset])) << "step " << step;
    ASSERT_EQ(require_value(file->get_size()), expected.size());
    ASSERT_THAT(describe_result(file->read_bytes(read_offset + 1, output)), StartsWith("corrupt"));
  }
}

TEST_P(FileSystemTest, TombstoneCannotBeRenamedAsADirectory) {
  require_value(file_system.create_directory(root + "first"));
  const auto file = require_value(file_system.open_file(root + "first/file", OpenMode::Create));
  const ChangeTime change_time = require_value(file->get_change_time());
  require_value(file_system.rename_directory(root + "first", root + "second", /*leaves_tombstone=*/true));
  EXPECT_EQ(require_value(file_system.get_path_kind(root + "first")), PathKind::Other);
  EXPECT_EQ(require_value(file_system.get_path_kind(root + "second")), PathKind::Directory);
  EXPECT_THAT(describe_result(file_system.rename_directory(root + "first", root + "third", /*leaves_tombstone=*/true)),
              StartsWith("not_found"));
  EXPECT_EQ(require_value(file_system.get_path_kind(root + "third")), PathKind::Absent);
  require_value(file_system.remove_path(root + "first"));

  EXPECT_EQ(require_value(file->get_change_time()), change_time);
  std::this_thread::sleep_for(20ms);  // Exceeds the resolution of an older kernel's file times.
  require_value(file->write_bytes(0, Bytes(1)));
  EXPECT_NE(require_value(file->get_change_time()), change_time);
}

TEST_P(FileSystemTest, ExclusiveOperationsReplaceNothing) {
  for (const std::string name : {"first", "second"}) {
    require_value(file_system.create_directory(root + name));
    require_value(replace_file(file_system, root + name + "/file", as_byte_view(name)));
  }
  const auto is_refused = StartsWith("already_exists");
  EXPECT_THAT(describe_result(file_system.open_file(root + "first/file", OpenMode::CreateExclusive)), is_refused);
  EXPECT_THAT(describe_result(file_system.link_file(root + "second/file", root + "first/file")), is_refused);
  EXPECT_THAT(describe_result(file_system.rename_path(root + "second", root + "first")), is_refused);
  EXPECT_THAT(describe_result(file_system.remove_path(root + "first")), is_refused);
  EXPECT_THAT(describe_result(file_system.open_file(root + "third", OpenMode::Write)), StartsWith("not_found"));
  EXPECT_EQ(as_string_view(require_value(read_whole_file(file_system, root + "first/file"))), "first");
  require_value(remove_tree(file_system, root + "first"));
  EXPECT_THAT(require_value(file_system.list_directory(root)), ElementsAre("second"));
}

TEST_P(FileSystemTest, LockIsExclusiveUntilClosed) {
  auto lock = require_value(file_system.open_file(root + "lock", OpenMode::Lock));
  EXPECT_THAT(describe_result(file_system.open_file(root + "lock", OpenMode::Lock)), StartsWith("conflict"));
  lock.reset();
  EXPECT_EQ(describe_result(file_system.open_file(root + "lock", OpenMode::Lock)), "ok");
}

const Bytes kContent = generate_content(1, 10'000);

/// Returns each state in which some power loss after `prepare` leaves "/file".
std::set<std::string> list_crash_outcomes(const std::function<void(SimulatedDisk&, FileSystem&, File&)>& prepare) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SimulatedDisk disk(seed);
    const auto process = disk.mount_file_system();
    const auto file = require_value(process->open_file("/file", OpenMode::Create));
    require_value(file->write_bytes(0, kContent));
    prepare(disk, *process, *file);
    disk.lose_power();
    EXPECT_FALSE(file->sync_data());
    const auto content = read_whole_file(*disk.mount_file_system(), "/file");
    outcomes.insert(!content ? "absent" : content->empty() ? "empty" : *content == kContent ? "intact" : "torn");
  }
  return outcomes;
}

TEST(SimulatedDiskTest, PowerLossKeepsOnlyWhatWasSynced) {
  EXPECT_THAT(list_crash_outcomes([](auto&, auto&, auto&) {}), ElementsAre("absent", "empty", "intact", "torn"));
  const auto sync_content = [](SimulatedDisk& disk, FileSystem&, File& file) {
    require_value(file.sync_data());
    EXPECT_FALSE(disk.is_durable("/file"));
  };
  EXPECT_THAT(list_crash_outcomes(sync_content), ElementsAre("absent", "intact"));
  const auto sync_content_and_entry = [](SimulatedDisk& disk, FileSystem& process, File& file) {
    require_value(file.sync_data());
    require_value(process.sync_directory("/"));
    EXPECT_TRUE(disk.is_durable("/file"));
  };
  EXPECT_THAT(list_crash_outcomes(sync_content_and_entry), ElementsAre("intact"));
}

TEST(SimulatedDiskTest, SyncAfterAFailedSyncDoesNotStoreTheData) {
  const auto retry_sync = [](SimulatedDisk& disk, FileSystem& process, File& file) {
    require_value(process.sync_directory("/"));
    disk.set_faults({.sync_failure_probability = 1});
    EXPECT_FALSE(file.sync_data());
    disk.set_faults({});
    require_value(file.sync_data());
    EXPECT_EQ(require_value(read_whole_file(process, "/file")), kContent);
  };
  EXPECT_THAT(list_crash_outcomes(retry_sync), ElementsAre("intact", "torn"));
}

TEST(SimulatedDiskTest, ReplaceFileIsAtomicAtEveryOperation) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SimulatedDisk disk(seed);
    const auto process = disk.mount_file_system();
    require_value(replace_file(*process, "/file", as_byte_view("old")));
    process->set_operation_hook([&, remaining_count = seed % 8](auto, auto) mutable -> Result<> {
      if (remaining_count-- == 0) disk.lose_power();
      return {};
    });
    const bool is_replaced = replace_file(*process, "/file", kContent).has_value();
    disk.lose_power();
    const Bytes content = require_value(read_whole_file(*disk.mount_observer(), "/file"));
    ASSERT_TRUE(content == kContent || (!is_replaced && as_string_view(content) == "old")) << "seed " << seed;
  }
}

TEST(SimulatedDiskTest, KillReleasesLocksAndKeepsTheCache) {
  SimulatedDisk disk(1);
  const auto process = disk.mount_file_system();
  const auto other_process = disk.mount_file_system();
  const auto file = require_value(process->open_file("/file", OpenMode::Lock));
  require_value(file->write_bytes(0, kContent));
  process->kill_process();
  EXPECT_FALSE(file->set_size(0));
  EXPECT_TRUE(other_process->open_file("/file", OpenMode::Lock));
  EXPECT_EQ(require_value(read_whole_file(*other_process, "/file")), kContent);
}

TEST(SimulatedDiskTest, FaultsAndBitFlipsDoNotReachASnapshot) {
  SimulatedDisk disk(1);
  const auto process = disk.mount_file_system();
  require_value(replace_file(*process, "/file", kContent));
  SimulatedDisk snapshot = disk.take_snapshot();
  require_value(disk.flip_bit("/file"));
  disk.set_faults({.is_full = true});
  EXPECT_THAT(describe_result(replace_file(*process, "/file", kContent)), StartsWith("no_space"));
  EXPECT_EQ(disk.get_fault_count(), 1U);
  EXPECT_NE(require_value(read_whole_file(*process, "/file")), kContent);
  EXPECT_EQ(require_value(read_whole_file(*snapshot.mount_file_system(), "/file")), kContent);
}

TEST(SimulatedDiskTest, GeneratedContentAndHolesUseNoMemory) {
  SimulatedDisk disk(1);
  const auto process = disk.mount_file_system();
  const auto file = require_value(process->open_file("/file", OpenMode::Create));
  const Bytes content = generate_content(7, 1'000'003);
  require_value(file->write_vectored(500'001, split_buffer(ByteView(content).subspan(500'001), 1403)));
  require_value(file->write_bytes(0, ByteView(content).first(500'001)));
  EXPECT_EQ(require_value(read_whole_file(*process, "/file")), content);
  require_value(file->set_size(std::uint64_t{1} << 40));
  require_value(file->sync_data());
  EXPECT_EQ(disk.get_resident_bytes(), 0U);
}

}  // namespace
}  // namespace crossflow
