// A spool on a simulated disk, in a process that a test can restart.
#pragma once

#include "migration/spool_format_1/spool_migration.hpp"
#include "satellite/spool/pack_store.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {

inline constexpr std::size_t kMegabyte = 1'000'000;

inline Bytes read_spooled_content(Spool& spool, const SpoolRecord& record) {
  Bytes content(record.size);
  const MutableByteView view(content);
  const MutableByteView pieces[] = {view.first(view.size() / 3), view.subspan(view.size() / 3)};
  require_value(spool.read_content(record.handle, 0, pieces));
  return content;
}

struct SpoolFixture {
  explicit SpoolFixture(std::uint64_t seed = 1) : disk(seed) {}

  /// Kills the running process, if any, and starts another.
  Result<> restart_process(SimulatedFileSystem::OperationHook hook = {}) {
    if (process) process->kill_process();
    spool.reset();
    process = disk.mount_file_system();
    process->set_operation_hook(std::move(hook));
    ++settings.seed;
    ASSIGN_OR_RETURN(spool, Spool::open(*process, settings));
    return {};
  }

  std::vector<std::string> list_content_directory() {
    return require_value(disk.mount_observer()->list_directory(get_spool_content_directory(settings.directory)));
  }

  /// Omits packs.
  std::vector<std::string> list_content_files() {
    std::vector<std::string> names = list_content_directory();
    std::erase_if(names, [](const std::string& name) { return name.ends_with(kPackSuffix); });
    return names;
  }

  Bytes read_file(const std::string& path) { return require_value(read_whole_file(*disk.mount_observer(), path)); }
  void write_file(const std::string& path, ByteView bytes) {
    require_value(replace_file(*disk.mount_observer(), path, bytes));
  }

  void flip_bit(const std::string& path, std::uint64_t offset) {
    const auto observer = disk.mount_observer();
    const auto file = require_value(observer->open_file(path, OpenMode::Write));
    Bytes byte(1);
    require_value(file->read_bytes(offset, byte));
    byte[0] ^= 1U << offset % 8;
    require_value(file->write_bytes(offset, byte));
    require_value(file->sync_data());
  }

  /// Returns a stopped machine with a copy of the disk.
  [[nodiscard]] SpoolFixture clone_fixture() const {
    SpoolFixture clone;
    clone.disk = disk.take_snapshot();
    clone.settings = settings;
    return clone;
  }

  SimulatedDisk disk;
  SpoolSettings settings{.directory = "/state/spool",
                         .capacity_bytes = 10 * kMegabyte,
                         .binding_path = "/state/spool.id",
                         .migrate_spool = migrate_spool};
  std::unique_ptr<SimulatedFileSystem> process;
  std::unique_ptr<Spool> spool;
};

}  // namespace crossflow
