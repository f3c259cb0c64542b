// Spools of format 1 under faults. tests/system/test_upgrade.py uses those of the released executable.
#include <gmock/gmock.h>

#include "base/sqlite/sqlite_vfs.hpp"
#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::string kDatabasePath = "/state/spool/spool.db";

/// Has small and large files, of which 3 and 4 are paused and 5 and 6 acknowledged. All are only in the database's log.
class SpoolMigrationTest : public testing::Test, protected SpoolFixture {
 protected:
  static constexpr int kFileCount = 6;

  SpoolMigrationTest() {
    const auto old_process = disk.mount_file_system();
    require_value(create_directories(*old_process, get_spool_content_directory(settings.directory)));
    write_file(settings.directory + "/lock", {});
    SqliteVfs vfs(*old_process);
    sqlite3* connection = nullptr;
    CROSSFLOW_CHECK(vfs.open_connection(kDatabasePath, &connection) == SQLITE_OK);
    std::string script =
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL; BEGIN;"
        "CREATE TABLE files (sequence INTEGER PRIMARY KEY, content_file INTEGER, tenant TEXT, file_id TEXT, name TEXT,"
        " size INTEGER, manifest_hash BLOB, sha256 BLOB, accept_time INTEGER, state INTEGER, priority INTEGER,"
        " is_paused INTEGER, failure_reason TEXT, update_time INTEGER, UNIQUE (tenant, file_id));"
        "CREATE TABLE contents (sequence INTEGER PRIMARY KEY, manifest BLOB, inline_content BLOB);"
        "CREATE TABLE history (position INTEGER PRIMARY KEY, sequence INTEGER); PRAGMA user_version = 1; COMMIT;";
    for (int index = 1; index <= kFileCount; ++index) {
      const Bytes content = get_content(index);
      const bool is_large = index % 2 == 0;
      if (is_large) write_file(get_content_path(index), content);
      script += fmt::format(
          "BEGIN; INSERT INTO files VALUES ({0}, {1}, 'acme', '{0}', 'name', {2}, zeroblob(32),"
          " zeroblob(32), 7, {3}, 2, {4}, '', 8);",
          index, is_large ? index : 0, content.size(), index > 4 ? 4 : 0, index > 2);
      script += index > 4 ? fmt::format("INSERT INTO history (sequence) VALUES ({}); COMMIT;", index)
                          : fmt::format("INSERT INTO contents VALUES ({}, x'2a', x'{}'); COMMIT;", index,
                                        is_large ? "" : to_hex(content));
    }
    CROSSFLOW_CHECK(sqlite3_exec(connection, script.c_str(), nullptr, nullptr, nullptr) == SQLITE_OK);
    old_process->kill_process();
    sqlite3_close(connection);
  }

  static Bytes get_content(int index) { return generate_content(index, index % 2 == 0 ? 40'000 : 1000); }
  static std::string get_content_path(int index) { return "/state/spool/content/" + format_spool_name(index); }

  void start_on_full_volume() {
    disk.set_faults({.is_full = true, .allows_overwrites = true});
    if (process) process->kill_process();
    spool.reset();
    process = disk.mount_file_system();
    spool = Spool::create(*process, settings);
    EXPECT_THAT(describe_result(spool->recover_state()), testing::StartsWith("no_space"));
  }

  static std::string check_migrated_spool(SpoolFixture& machine) {
    if (const Result<> result = machine.restart_process(); !result) return describe_result(result);
    for (int index = 1; index <= kFileCount; ++index) {
      const auto record = require_value(machine.spool->find_record({"acme", std::to_string(index)}));
      const SpoolStatus expected{index > 4 ? SpoolState::Acknowledged : SpoolState::Active, 2, index > 2, "",
                                 WallTime(8ns)};
      if (!record || record->status != expected || record->accept_time != WallTime(7ns))
        return fmt::format("record {} differs", index);
      if (index <= 4 && (read_spooled_content(*machine.spool, *record) != get_content(index) ||
                         require_value(machine.spool->read_manifest(record->handle)) != Bytes{0x2a}))
        return fmt::format("content {} differs", index);
    }
    if (machine.spool->has_faults()) return machine.spool->list_faults().front();
    for (const std::string& name : require_value(machine.process->list_directory(machine.settings.directory))) {
      if (name.starts_with("spool.db")) return name + " remains";
    }
    return machine.spool->get_usage().used_bytes == 82'000 && machine.list_content_files().size() == 2
               ? "ok"
               : "the usage differs";
  }
};

TEST_F(SpoolMigrationTest, SurvivesAFaultAtEveryOperation) {
  for (int variant = 0; variant < 4; ++variant) {
    bool has_failed = true;
    for (int fault_index = 0; has_failed; ++fault_index) {
      SpoolFixture machine = clone_fixture();
      int operation_count = 0;
      std::ignore = machine.restart_process([&](std::string_view, const std::string&) -> Result<> {
        if (operation_count++ != fault_index) return {};
        if (variant == 1) machine.process->kill_process();
        if (variant >= 2) machine.disk.lose_power();
        return make_error(ErrorCode::Io, "injected");
      });
      has_failed = operation_count > fault_index;
      for (int count = 0; count < 2; ++count) {
        ASSERT_EQ(check_migrated_spool(machine), "ok") << "variant " << variant << ", operation " << fault_index;
        machine.disk.lose_power();
      }
    }
  }
}

TEST_F(SpoolMigrationTest, ServesAFileOnAFullVolume) {
  start_on_full_volume();
  EXPECT_FALSE(spool->recover_state());
  EXPECT_FALSE(spool->create_writer("acme", 1));
  for (const int index : {1, 2}) {
    const auto record = spool->find_record({"acme", std::to_string(index)}).value_or(std::nullopt);
    ASSERT_TRUE(record) << index;
    EXPECT_EQ(read_spooled_content(*spool, *record), get_content(index));
    EXPECT_EQ(require_value(spool->read_manifest(record->handle)), Bytes{0x2a});
    EXPECT_EQ(describe_result(set_spool_state(*spool, record->key, SpoolState::Acknowledged)), "ok");
  }
  EXPECT_FALSE(require_value(process->has_path(get_content_path(2))));

  disk.set_faults({});
  require_value(spool->recover_state());
  disk.lose_power();
  require_value(restart_process());
  EXPECT_EQ(spool->get_usage().used_bytes, 41'000);
  EXPECT_FALSE(spool->has_faults());
  EXPECT_FALSE(require_value(process->has_path(kDatabasePath)));
}

TEST_F(SpoolMigrationTest, FileWhoseReceiptWasNotIndexedIsNoDamageOfTheDatabase) {
  const FileKey key{"acme", "2"};
  start_on_full_volume();
  require_value(set_spool_state(*spool, key, SpoolState::Acknowledged));
  start_on_full_volume();
  // The sender finds no content, and the ground's answer has not arrived yet.
  ASSERT_EQ(require_value(spool->find_record(key)).value().status.state, SpoolState::Active);
  require_value(set_spool_state(*spool, key, SpoolState::Failed));
  disk.set_faults({});
  require_value(spool->recover_state());
  require_value(set_spool_state(*spool, key, SpoolState::Acknowledged));
  require_value(restart_process());
  EXPECT_THAT(spool->list_faults(), testing::IsEmpty());
}

TEST_F(SpoolMigrationTest, KeepsTheDatabaseIfItHasWhatAFailedImportLacks) {
  for (const int index : {1, 2}) {
    SpoolFixture machine = clone_fixture();
    machine.process = machine.disk.mount_file_system();
    machine.process->set_operation_hook([](std::string_view, const std::string& path) -> Result<> {
      return path == get_content_path(4) + ".pack" ? make_error(ErrorCode::NoSpace, "injected") : Result<>();
    });
    machine.spool = Spool::create(*machine.process, machine.settings);
    ASSERT_FALSE(machine.spool->recover_state());
    const SpoolRecord record = require_value(machine.spool->find_record({"acme", std::to_string(index)})).value();
    require_value(set_spool_state(*machine.spool, record.key, SpoolState::Failed));
    if (index == 2) require_value(machine.process->remove_path(get_content_path(index) + ".pack"));
    require_value(machine.restart_process());
    EXPECT_THAT(machine.spool->list_faults(), testing::Contains(HasSubstr("spool.db"))) << index;
  }
}

TEST_F(SpoolMigrationTest, FileThatWasServedOnAFullVolumeKeepsItsHandleAndSurvivesAFaultAtEveryOperation) {
  start_on_full_volume();
  const SimulatedDisk backup = disk.take_snapshot();
  bool has_failed = true;
  for (int fault_index = 0; has_failed; ++fault_index) {
    process->kill_process();
    spool.reset();
    process.reset();
    disk = backup.take_snapshot();
    start_on_full_volume();
    const std::vector<SpoolRecord> records = spool->list_records({}).value_or(std::vector<SpoolRecord>());
    ASSERT_EQ(records.size(), 2);
    disk.set_faults({});
    int operation_count = 0;
    process->set_operation_hook([&](std::string_view, const std::string&) -> Result<> {
      return operation_count++ == fault_index ? make_error(ErrorCode::Io, "injected") : Result<>();
    });
    std::ignore = spool->recover_state();
    process->set_operation_hook({});
    has_failed = operation_count > fault_index;
    SpoolFixture interrupted = clone_fixture();
    interrupted.disk.lose_power();
    ASSERT_EQ(check_migrated_spool(interrupted), "ok") << fault_index;

    require_value(spool->recover_state());
    for (const SpoolRecord& record : records) {
      EXPECT_EQ(require_value(spool->find_record(record.key)), record);
      EXPECT_EQ(read_spooled_content(*spool, record), get_content(std::stoi(record.key.file_id)));
    }
    disk.lose_power();
    ASSERT_EQ(check_migrated_spool(*this), "ok") << fault_index;
  }
}

TEST_F(SpoolMigrationTest, ConfirmsNoPauseThatAFullVolumeCannotRecord) {
  start_on_full_volume();
  const SpoolUpdate pause{{"acme", "2"}, {.is_paused = true}};
  EXPECT_THAT(describe_result(spool->update_records({&pause, 1})), testing::StartsWith("no_space"));
  disk.set_faults({});
  require_value(spool->update_records({&pause, 1}));
  disk.lose_power();
  require_value(restart_process());
  EXPECT_TRUE(require_value(spool->find_record(pause.key)).value().status.is_paused);
}

TEST_F(SpoolMigrationTest, ServesImportedFilesWhileTheRestLacksSpace) {
  process = disk.mount_file_system();
  process->set_operation_hook([](std::string_view, const std::string& path) -> Result<> {
    if (path != get_content_path(4) + ".pack") return {};
    return make_error(ErrorCode::NoSpace, "injected");
  });
  spool = Spool::create(*process, settings);
  EXPECT_EQ(describe_result(spool->recover_state()), "no_space: injected");
  EXPECT_EQ(describe_result(spool->create_writer("acme", 1)), "unavailable: the spool is unavailable: injected");
  EXPECT_EQ(read_spooled_content(*spool, require_value(spool->list_records({})).at(0)), get_content(1));
  require_value(set_spool_state(*spool, {"acme", "1"}, SpoolState::Acknowledged));
  process->set_operation_hook({});
  require_value(spool->recover_state());
  EXPECT_EQ(spool->get_usage().file_count, 3U);
  EXPECT_FALSE(spool->has_faults());
}

TEST_F(SpoolMigrationTest, KeepsAndReportsADamagedLogAndAllContent) {
  const std::string log_path = kDatabasePath + "-wal";
  for (std::size_t offset = 0, size = read_file(log_path).size(); offset < size; offset += offset < 64 ? 3 : 997) {
    SpoolFixture machine = clone_fixture();
    machine.flip_bit(log_path, offset);
    const Bytes log = machine.read_file(log_path);
    require_value(machine.restart_process());
    require_value(machine.restart_process());
    ASSERT_THAT(machine.spool->list_faults(), ElementsAre(HasSubstr("no intact record"))) << "offset " << offset;
    std::vector<Bytes> contents;
    for (const std::string& name : machine.list_content_files())
      contents.push_back(machine.read_file("/state/spool/content/" + name));
    for (const Bytes& expected : {log, get_content(2), get_content(4)})
      ASSERT_EQ(std::ranges::count(contents, expected), 1) << "offset " << offset;
  }
}

TEST_F(SpoolMigrationTest, AcceptsNewFilesAlthoughTheDatabaseIsUnusable) {
  require_value(disk.mount_observer()->remove_path(kDatabasePath + "-wal"));
  flip_bit(kDatabasePath, 0);
  require_value(restart_process());
  EXPECT_THAT(spool->list_faults(), ElementsAre(HasSubstr("spool.db")));
  EXPECT_EQ(read_file(get_content_path(2)), get_content(2));
  EXPECT_EQ(describe_result(spool_file(*spool, {"acme", "new"}, {})), "ok");
}

}  // namespace
}  // namespace crossflow
