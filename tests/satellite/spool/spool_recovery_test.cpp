// Damage, operators' mistakes and full volumes.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/core/content_reader.hpp"
#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::StartsWith;

const std::string kIndexPath = "/state/spool/index";
const std::string kContentPrefix = "/state/spool/content/";

/// Has a small and a large file in each of the states active, paused, cancelling and acknowledged.
class SpoolRecoveryTest : public testing::Test, protected SpoolFixture {
 protected:
  static constexpr int kOpenFileCount = 6;

  SpoolRecoveryTest() {
    require_value(restart_process());
    for (int index = 0; index < 8; ++index) {
      records_.push_back(require_value(spool_file(*spool, get_key(index), get_content(index))).record);
      old_indexes_.push_back(read_file(kIndexPath));
    }
    for (int index = 2; index < 8; ++index) {
      const SpoolState states[] = {SpoolState::Active, SpoolState::Cancelling, SpoolState::Acknowledged};
      records_[index].status = {.state = states[index / 2 - 1], .priority = 2, .is_paused = index < 4};
      require_value(spool->update_records({{SpoolUpdate{get_key(index), records_[index].status}}}));
    }
    require_value(restart_process());  // Gives the shared pack its final name.
    process->kill_process();
  }

  static FileKey get_key(int index) { return {"acme", std::to_string(index)}; }
  static Bytes get_content(int index) { return generate_content(index, index % 2 == 0 ? 100 : 40'000); }
  [[nodiscard]] std::string get_path(int index, std::string_view suffix = "") const {
    return kContentPrefix + format_spool_name(records_[index].handle.pack, suffix);
  }
  SpoolStatus get_status(int index) { return require_value(spool->find_record(get_key(index))).value().status; }
  void remove_path(const std::string& path) { require_value(remove_tree(*disk.mount_observer(), path)); }
  void rename_path(const std::string& path, const std::string& new_path) {
    require_value(disk.mount_observer()->rename_path(path, new_path));
  }

  /// Restarts `machine`, and returns "ok" if every open file has its record and its manifest.
  std::string check_open_files(SpoolFixture& machine, int max_damaged_count = 0) {
    if (const Result<> result = machine.restart_process(); !result) return describe_result(result);
    for (int index = 0; index < kOpenFileCount; ++index) {
      const SpoolRecord& expected = records_[index];
      if (require_value(machine.spool->find_record(expected.key)) != expected)
        return fmt::format("record {} differs", index);
      if (as_string_view(require_value(machine.spool->read_manifest(expected.handle))) != expected.key.file_id)
        return fmt::format("manifest {} differs", index);
      if (read_spooled_content(*machine.spool, expected) != get_content(index) && --max_damaged_count < 0)
        return fmt::format("content {} differs", index);
    }
    return "ok";
  }

  std::vector<SpoolRecord> records_;
  std::vector<Bytes> old_indexes_;
};

TEST_F(SpoolRecoveryTest, ContentDirectoryAloneRestoresEveryFileAndStatus) {
  for (const std::string& name : require_value(disk.mount_observer()->list_directory(settings.directory))) {
    if (name != "content") remove_path(settings.directory + "/" + name);
  }
  EXPECT_EQ(check_open_files(*this), "ok");
  EXPECT_THAT(spool->take_warnings(), ElementsAre(HasSubstr("rebuilt 6 index records")));
  EXPECT_EQ(spool->get_usage().file_count, 6U);
  EXPECT_THAT(spool->list_faults(), IsEmpty());
  EXPECT_EQ(check_open_files(*this), "ok");
  EXPECT_THAT(spool->take_warnings(), IsEmpty());
}

TEST_F(SpoolRecoveryTest, OlderIndexChangesNoOpenFile) {
  for (const Bytes& old_index : old_indexes_) {
    SpoolFixture machine = clone_fixture();
    machine.write_file(kIndexPath, old_index);
    EXPECT_EQ(check_open_files(machine), "ok");
  }
}

TEST_F(SpoolRecoveryTest, BackupFromAnyMomentCopiedOverTheSpoolLosesNoNewerFile) {
  std::vector<std::map<std::string, Bytes>> backups;
  require_value(restart_process());
  process->set_operation_hook([&](std::string_view, const std::string&) {
    auto& backup = backups.emplace_back();
    backup[kIndexPath] = read_file(kIndexPath);
    for (const std::string& name : list_content_directory())
      backup[kContentPrefix + name] = read_file(kContentPrefix + name);
    return Result<>();
  });
  for (int index = 8; index < 13; ++index) require_value(spool_file(*spool, get_key(index), get_content(index)));
  for (const auto& backup : backups) {
    SpoolFixture machine = clone_fixture();
    for (const auto& [path, bytes] : backup) machine.write_file(path, bytes);
    ASSERT_EQ(check_open_files(machine), "ok");
    for (int index = 8; index < 13; ++index) {
      const SpoolRecord record = require_value(machine.spool->find_record(get_key(index))).value();
      ASSERT_EQ(read_spooled_content(*machine.spool, record), get_content(index));
    }
    ASSERT_THAT(machine.spool->list_faults(), IsEmpty());
  }
}

TEST(SpoolBackupTest, BackupCopiedOverTheSpoolAfterAPowerLossLosesNoNewerFile) {
  const Bytes content = generate_content(1, 1000);
  // The seed decides which unsynced renames the power loss undoes.
  for (std::uint64_t seed = 1; seed <= 32; ++seed) {
    SpoolFixture machine(seed);
    require_value(machine.restart_process());
    require_value(spool_file(*machine.spool, {"acme", "older"}, content));
    const std::string pack_path = kContentPrefix + machine.list_content_directory().at(0);
    const Bytes backup = machine.read_file(pack_path);
    require_value(spool_file(*machine.spool, {"acme", "newer"}, content));
    machine.disk.lose_power();
    machine.write_file(pack_path, backup);
    require_value(machine.restart_process());
    const SpoolRecord record = require_value(machine.spool->find_record({"acme", "newer"})).value();
    ASSERT_EQ(record.status.state, SpoolState::Active) << seed;
    EXPECT_EQ(read_spooled_content(*machine.spool, record), content);
  }
}

TEST_F(SpoolRecoveryTest, FlippedBitInAnyByteOfTheIndexChangesNoOpenFile) {
  const std::size_t end = as_string_view(read_file(kIndexPath)).find_last_not_of('\0') + 10;
  for (std::size_t offset = 0; offset < end; ++offset) {
    SpoolFixture machine = clone_fixture();
    machine.flip_bit(kIndexPath, offset);
    ASSERT_EQ(check_open_files(machine), "ok") << "offset " << offset;
  }
}

TEST_F(SpoolRecoveryTest, FlippedBitInAnyByteOfAPackHarmsAtMostThatContentEvenWithoutTheIndex) {
  remove_path(kIndexPath);
  for (const int index : {0, 3}) {
    const std::string path = get_path(index, kPackSuffix);
    for (std::size_t offset = read_file(path).size(); offset-- > 0;) {
      SpoolFixture machine = clone_fixture();
      machine.flip_bit(path, offset);
      ASSERT_EQ(check_open_files(machine, index == 0 ? 1 : 0), "ok") << path << ", offset " << offset;
      ASSERT_THAT(machine.spool->list_faults(), IsEmpty());
    }
  }
}

TEST_F(SpoolRecoveryTest, EntryWithoutItsCommitMarkerIsDiscardedOnlyIfItIsTorn) {
  require_value(restart_process());
  const SpoolRecord record = require_value(spool_file(*spool, get_key(8), generate_content(8, 5000))).record;
  require_value(restart_process());
  remove_path(kIndexPath);
  const std::string path = kContentPrefix + format_spool_name(record.handle.pack, kPackSuffix);
  const auto is_recovered = [&](const Bytes& pack) {
    SpoolFixture machine = clone_fixture();
    machine.write_file(path, pack);
    require_value(machine.restart_process());
    if (!require_value(machine.spool->find_record(record.key))) return false;
    EXPECT_TRUE(as_string_view(machine.read_file(path)).ends_with(as_string_view(get_commit_marker())));
    return true;
  };
  Bytes pack = read_file(path);
  pack.resize(get_entry_end(record.handle));
  pack[3000] ^= 1;
  EXPECT_TRUE(is_recovered(pack));
  EXPECT_FALSE(is_recovered(Bytes(pack.begin(), pack.begin() + 4096)));
  std::fill_n(pack.begin() + 2048, 512, 0);
  EXPECT_FALSE(is_recovered(pack));
}

TEST_F(SpoolRecoveryTest, InterruptedAppendThatLostAnySectorGivesIntactFilesOrNone) {
  constexpr std::size_t kSectorBytes = 512;
  // The sizes put the second entry's status at every position in a sector. The last file has a content file.
  for (std::size_t size = 600; size < 600 + kSectorBytes; size += kPackUnitBytes) {
    SpoolFixture origin;
    require_value(origin.restart_process());
    std::vector<SpoolRecord> records;
    for (const std::size_t file_size : {size, size, size, std::size_t{40'000}}) {
      const int index = static_cast<int>(records.size());
      records.push_back(
          require_value(spool_file(*origin.spool, get_key(index), generate_content(0, file_size))).record);
    }
    require_value(origin.restart_process());
    const auto files = origin.disk.mount_observer();
    const std::string content_path = kContentPrefix + format_spool_name(records.back().handle.pack);
    require_value(files->remove_path(kIndexPath));
    require_value(files->rename_path(content_path, content_path + std::string(kPartialSuffix)));

    for (const std::uint64_t pack : {records.front().handle.pack, records.back().handle.pack}) {
      const std::string path = kContentPrefix + format_spool_name(pack, kPackSuffix);
      Bytes bytes = origin.read_file(path);
      for (const SpoolRecord& record : records) {
        if (record.handle.pack == pack) std::fill_n(&bytes.at(get_entry_end(record.handle)), kPackUnitBytes, 0);
      }
      for (std::size_t offset = 0; offset < bytes.size(); offset += kSectorBytes) {
        SCOPED_TRACE(fmt::format("size {}, {}, offset {}", size, path, offset));
        Bytes torn_bytes = bytes;
        std::fill_n(&torn_bytes[offset], std::min(kSectorBytes, bytes.size() - offset), 0);
        SpoolFixture machine = origin.clone_fixture();
        machine.write_file(path, torn_bytes);
        for (int start_count = 0; start_count < 2; ++start_count) {
          require_value(machine.restart_process());
          ASSERT_THAT(machine.spool->list_faults(), IsEmpty());
          for (const SpoolRecord& expected : records) {
            const std::optional<SpoolRecord> record = require_value(machine.spool->find_record(expected.key));
            if (!record) continue;
            ASSERT_EQ(record->status, expected.status);
            ASSERT_EQ(read_spooled_content(*machine.spool, *record), generate_content(0, record->size));
          }
        }
      }
    }
  }
}

TEST_F(SpoolRecoveryTest, FlippedBitInASparseFileIsNoTornWrite) {
  Bytes content(5000);
  content[1500] = 1;
  content[3000] = 3;
  require_value(restart_process());
  const SpoolRecord record = require_value(spool_file(*spool, get_key(8), content)).record;
  require_value(restart_process());
  remove_path(kIndexPath);
  const std::string path = kContentPrefix + format_spool_name(record.handle.pack, kPackSuffix);
  const auto is_recovered = [&](std::size_t offset) {
    Bytes pack = read_file(path);
    pack.resize(get_entry_end(record.handle));  // A power loss drops the commit marker.
    pack[get_inline_offset(record.handle) + offset] ^= 1;
    SpoolFixture machine = clone_fixture();
    machine.write_file(path, pack);
    require_value(machine.restart_process());
    return require_value(machine.spool->find_record(record.key)).has_value();
  };
  for (const std::size_t offset : {0, 1500, 3000, 4999}) EXPECT_TRUE(is_recovered(offset)) << offset;
}

TEST_F(SpoolRecoveryTest, UnreadableIndexOrPackDoesNotStopTheOtherFiles) {
  const auto fail_reads = [this](std::string_view operation, const std::string& path) -> Result<> {
    if (operation != "read" || (path != kIndexPath && path != get_path(0, kPackSuffix))) return {};
    return make_error(ErrorCode::Io, "bad sector");
  };
  require_value(restart_process(fail_reads));
  EXPECT_EQ(require_value(spool->find_record(get_key(1))), records_[1]);
  EXPECT_THAT(spool->list_faults(), ElementsAre(HasSubstr("bad sector")));
  EXPECT_EQ(check_open_files(*this), "ok");
}

class MovableFile final : public ImportableFile {
 public:
  static constexpr const char* kPath = "/scene";

  explicit MovableFile(FileSystem& file_system) : file_system_(file_system) {}
  bool clone_file(const std::string& /*path*/) override { return false; }
  [[nodiscard]] bool is_removed_from_volume(const std::string&) const override { return true; }
  std::optional<std::string> prepare_move(const std::string& /*directory*/) override { return kPath; }
  Result<> move_file(const std::string& path) override {
    RETURN_IF_ERROR(file_system_.rename_path(kPath, path));
    return file_system_.sync_directory(get_parent_path(path));
  }

 private:
  FileSystem& file_system_;
};

TEST_F(SpoolRecoveryTest, PowerLossAtAnyOperationOfARenameLeavesTheOriginalOrAnAcceptedFile) {
  const Bytes content = generate_content(1, 1 << 20);
  write_file(MovableFile::kPath, content);
  bool is_accepted = false;
  for (int failure_index = 0; !is_accepted; ++failure_index) {
    SpoolFixture machine = clone_fixture();
    require_value(machine.restart_process());
    machine.process->set_operation_hook([&, index = 0](std::string_view, const std::string&) mutable {
      if (index++ == failure_index) machine.disk.lose_power();
      return Result<>();
    });
    MovableFile file(*machine.process);
    const auto move_into_spool = [&]() -> Result<SpoolCommit> {
      ASSIGN_OR_RETURN(const auto writer, machine.spool->create_writer("acme", content.size(), &file));
      RETURN_IF_ERROR(writer->append_bytes(content));
      return writer->commit_file({get_key(9), "scene"}, {});
    };
    is_accepted = move_into_spool().has_value();
    machine.disk.lose_power();
    require_value(machine.restart_process());
    const std::optional<SpoolRecord> record = require_value(machine.spool->find_record(get_key(9)));
    ASSERT_NE(require_value(machine.process->has_path(MovableFile::kPath)), record.has_value()) << failure_index;
    ASSERT_TRUE(record ? read_spooled_content(*machine.spool, *record) == content : !is_accepted) << failure_index;
    ASSERT_THAT(machine.spool->list_faults(), IsEmpty());
  }
}

TEST_F(SpoolRecoveryTest, LargeFileSurvivesTheLossOfAnyBlockOfItsPack) {
  constexpr std::size_t kBlockBytes = 4096;
  const Bytes intact_pack = read_file(get_path(1, kPackSuffix));
  for (std::size_t offset = 0; offset < intact_pack.size(); offset += kBlockBytes) {
    SpoolFixture machine = clone_fixture();
    Bytes pack = intact_pack;
    std::fill_n(&pack[offset], std::min(kBlockBytes, pack.size() - offset), 0);
    machine.write_file(get_path(1, kPackSuffix), pack);
    EXPECT_EQ(check_open_files(machine), "ok") << offset;
  }
}

TEST_F(SpoolRecoveryTest, ReplacementOfADamagedCopySurvivesAPowerLossAtEveryStep) {
  for (const int file_index : {0, 1}) {
    const FileKey key = get_key(file_index);
    const Bytes content = get_content(file_index);
    for (int failure_index = 0, operation_count = 0; operation_count >= failure_index; ++failure_index) {
      SpoolFixture machine = clone_fixture();
      require_value(machine.restart_process());
      const std::uint64_t used_bytes = machine.spool->get_usage().used_bytes;
      require_value(set_spool_state(*machine.spool, key, SpoolState::Failed));
      operation_count = 0;
      machine.process->set_operation_hook([&](std::string_view, const std::string&) {
        if (operation_count++ == failure_index) machine.disk.lose_power();
        return Result<>();
      });
      const auto replace_copy = [&]() -> Result<SpoolCommit> {
        ASSIGN_OR_RETURN(const auto writer, machine.spool->create_writer("acme", content.size()));
        writer->allow_replacement(records_[file_index].handle.sequence);
        RETURN_IF_ERROR(writer->append_bytes(content));
        return writer->commit_file({key, "scene"}, {});
      };
      const bool is_accepted = replace_copy().has_value();
      machine.disk.lose_power();
      require_value(machine.restart_process());
      const SpoolRecord record = require_value(machine.spool->find_record(key)).value();
      ASSERT_TRUE(record.status.state == SpoolState::Active ? read_spooled_content(*machine.spool, record) == content
                                                            : !is_accepted)
          << failure_index;
      ASSERT_EQ(machine.spool->get_usage().used_bytes, used_bytes);
      ASSERT_THAT(machine.list_content_files(), SizeIs(kOpenFileCount / 2));
    }
  }
}

TEST_F(SpoolRecoveryTest, MediumFileOfABurstSharesAPack) {
  require_value(restart_process());
  std::vector<std::unique_ptr<SpoolWriter>> other_uploads;
  while (other_uploads.size() < 3) other_uploads.push_back(require_value(spool->create_writer("acme", 1)));
  const SpoolRecord record = require_value(spool_file(*spool, get_key(9), get_content(9))).record;
  EXPECT_EQ(record.handle.content_file, 0U);
  other_uploads.clear();
  require_value(restart_process());
  EXPECT_EQ(read_spooled_content(*spool, record), get_content(9));
}

TEST_F(SpoolRecoveryTest, FileWithoutAnyStatusIsPaused) {
  remove_path(kIndexPath);
  for (const std::uint64_t offset : {0U, kPackUnitBytes}) flip_bit(get_path(5, kPackSuffix), offset);
  require_value(restart_process());
  EXPECT_TRUE(get_status(5).is_paused);
  EXPECT_THAT(get_status(5).failure_reason, HasSubstr("paused or cancelled"));
}

TEST_F(SpoolRecoveryTest, MissingContentIsReportedUntilItReturns) {
  rename_path(get_path(0, kPackSuffix), "/small");
  rename_path(get_path(1), "/large");
  require_value(restart_process());
  for (const int index : {0, 1}) {
    EXPECT_EQ(get_status(index).state, SpoolState::Failed);
    EXPECT_THAT(get_status(index).failure_reason, HasSubstr(get_path(index)));
  }
  EXPECT_THAT(spool->list_faults(), ElementsAre(HasSubstr("lacks files")));
  rename_path("/small", get_path(0, kPackSuffix));
  rename_path("/large", get_path(1));
  EXPECT_EQ(check_open_files(*this), "ok");
}

TEST_F(SpoolRecoveryTest, ContentWithoutAnyDescriptionIsKeptAndReportedUntilItIsRemoved) {
  remove_path(kIndexPath);
  remove_path(get_path(1, kPackSuffix));
  const SpoolHandle& handle = records_[0].handle;
  for (const std::uint64_t offset : {get_description_offset(handle) + 20, get_inline_offset(handle) - 1})
    flip_bit(get_path(0, kPackSuffix), offset);
  require_value(restart_process());
  for (const int index : {2, 3, 4, 5}) require_value(set_spool_state(*spool, get_key(index), SpoolState::Cancelled));
  require_value(restart_process());
  EXPECT_THAT(spool->list_faults(), ElementsAre(HasSubstr("-0.unidentified")));
  EXPECT_EQ(read_file(get_path(1)), get_content(1));
  EXPECT_FALSE(std::ranges::search(static_cast<const Bytes&>(read_file(get_path(0, "-0.unidentified"))), get_content(0))
                   .empty());

  ASSERT_THAT(list_content_directory(), SizeIs(2));
  for (const std::string& name : list_content_directory()) remove_path(kContentPrefix + name);
  require_value(spool->recover_state());
  EXPECT_FALSE(spool->has_faults());
}

TEST_F(SpoolRecoveryTest, EmptyMountPointAndOtherSpoolAreRefusedUntilAdopted) {
  rename_path(settings.directory, "/volume");
  require_value(disk.mount_observer()->create_directory(settings.directory));
  EXPECT_THAT(describe_result(restart_process()), HasSubstr("holds no spool"));
  EXPECT_THAT(require_value(process->list_directory(settings.directory)), IsEmpty());

  remove_path(*settings.binding_path);
  require_value(restart_process());
  remove_path(settings.directory);
  rename_path("/volume", settings.directory);
  EXPECT_THAT(describe_result(restart_process()), HasSubstr("holds spool"));
  remove_path(*settings.binding_path);
  EXPECT_EQ(check_open_files(*this), "ok");
  flip_bit(*settings.binding_path, 0);
  EXPECT_EQ(check_open_files(*this), "ok");
}

TEST_F(SpoolRecoveryTest, VolumeThatDisappearsFromARunningSpoolOnlyDelaysIt) {
  require_value(restart_process());
  rename_path(settings.directory, "/volume");
  EXPECT_THAT(describe_result(spool->read_manifest(records_[0].handle)), StartsWith("unavailable"));
  EXPECT_THAT(describe_result(spool_file(*spool, get_key(9), {})), StartsWith("unavailable"));
  EXPECT_THAT(describe_result(set_spool_state(*spool, get_key(0), SpoolState::Failed)), StartsWith("unavailable"));
  EXPECT_THAT(spool->list_faults(), ElementsAre(HasSubstr("has disappeared")));
  rename_path("/volume", settings.directory);
  require_value(spool->recover_state());
  EXPECT_EQ(describe_result(spool_file(*spool, get_key(9), {})), "ok");
  EXPECT_EQ(check_open_files(*this), "ok");
}

TEST_F(SpoolRecoveryTest, FullVolumeOpensAndCommitsEveryCancellationAndReceipt) {
  constexpr int kFileCount = 1500;  // Their final records exceed any fixed margin of the index.
  require_value(restart_process());
  for (int index = 8; index < kFileCount; ++index) require_value(spool_file(*spool, get_key(index), {}));
  disk.set_faults({.is_full = true, .allows_overwrites = true});
  require_value(restart_process());
  EXPECT_EQ(describe_result(set_spool_state(*spool, get_key(0), SpoolState::Cancelling)), "ok");
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_EQ(describe_result(set_spool_state(*spool, get_key(index), SpoolState::Acknowledged)), "ok");
  EXPECT_THAT(list_content_directory(), IsEmpty());
}

TEST_F(SpoolRecoveryTest, CompactionBoundsTheIndexAndSurvivesAFaultAtEveryOperation) {
  settings.max_final_record_count = 2;
  require_value(restart_process());
  require_value(spool->update_records(std::vector(1000, SpoolUpdate{get_key(0)})));
  bool has_failed = true;
  for (int run_index = 0; has_failed; ++run_index) {
    SpoolFixture machine = clone_fixture();
    require_value(machine.restart_process());
    int operation_count = 0;
    machine.process->set_operation_hook([&](std::string_view, const std::string&) -> Result<> {
      if (operation_count++ != run_index / 2) return {};
      if (run_index % 2 == 0) machine.disk.lose_power();
      return make_error(ErrorCode::Io, "injected");
    });
    std::ignore = machine.spool->update_records(std::vector(100, SpoolUpdate{get_key(0)}));
    has_failed = operation_count > run_index / 2;
    const bool is_acknowledged = spool_file(*machine.spool, get_key(9), {}) &&
                                 set_spool_state(*machine.spool, get_key(9), SpoolState::Acknowledged);
    machine.disk.lose_power();
    ASSERT_EQ(check_open_files(machine), "ok") << "run " << run_index;
    EXPECT_TRUE(!is_acknowledged ||
                is_final(require_value(machine.spool->find_record(get_key(9))).value().status.state));
    EXPECT_TRUE(has_failed || machine.read_file(kIndexPath).size() < 140'000);
  }
}

TEST(PosixSpoolTest, FreesTheBlocksOfSmallFilesWhileOthersOfTheirPackRemain) {
  const TemporaryDirectory directory;
  const auto spool = require_value(Spool::open(get_posix_file_system(), {.directory = directory.get_path()}));
  std::vector<SpoolUpdate> updates;
  for (int index = 0; index < 100; ++index) {
    const FileKey key{"acme", std::to_string(index)};
    require_value(spool_file(*spool, key, generate_content(index, 3000)));
    if (index != 50) updates.push_back({key, {.state = SpoolState::Acknowledged}});
  }
  require_value(spool->update_records(updates));
  const SpoolRecord record = require_value(spool->find_record({"acme", "50"})).value();
  EXPECT_EQ(read_spooled_content(*spool, record), generate_content(50, 3000));
  struct stat status{};
  const auto names = require_value(get_posix_file_system().list_directory(directory.get_path() + "/content"));
  ASSERT_THAT(names, SizeIs(1));
  const std::string path = directory.get_path() + "/content/" + names.front();
  ASSERT_EQ(::stat(path.c_str(), &status), 0);
  EXPECT_LE(status.st_blocks * 512, 20'000);
}

}  // namespace
}  // namespace crossflow
