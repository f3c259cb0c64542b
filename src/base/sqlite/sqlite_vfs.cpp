#include "base/sqlite/sqlite_vfs.hpp"

#include <algorithm>

namespace crossflow {
namespace {

struct OpenFile : sqlite3_file {
  SqliteVfs& owner;
  std::unique_ptr<File> file;
};

SqliteVfs& get_owner(sqlite3_vfs* vfs) { return *static_cast<SqliteVfs*>(vfs->pAppData); }
SqliteVfs& get_owner(sqlite3_file* handle) { return static_cast<OpenFile*>(handle)->owner; }
File& get_file(sqlite3_file* handle) { return *static_cast<OpenFile*>(handle)->file; }

int close_file(sqlite3_file* handle) {
  std::destroy_at(&static_cast<OpenFile*>(handle)->file);
  return SQLITE_OK;
}

int get_file_size(sqlite3_file* handle, sqlite3_int64* output) {
  const auto size = get_file(handle).get_size();
  *output = static_cast<sqlite3_int64>(size.value_or(0));
  return get_owner(handle).convert_result(size, SQLITE_IOERR_FSTAT);
}

int read_file(sqlite3_file* handle, void* output, int size, sqlite3_int64 offset) {
  const MutableByteView buffer(static_cast<std::uint8_t*>(output), size);
  Result<> result = get_file(handle).read_bytes(offset, buffer);
  if (!result && result.error().code == ErrorCode::Corrupt) {
    // SQLite reads past the end of a file, and requires zeros there.
    sqlite3_int64 file_size = 0;
    if (const int code = get_file_size(handle, &file_size); code != SQLITE_OK) return code;
    std::ranges::fill(buffer, 0);
    result = get_file(handle).read_bytes(offset, buffer.first(std::clamp<sqlite3_int64>(file_size - offset, 0, size)));
    if (result) return SQLITE_IOERR_SHORT_READ;
  }
  return get_owner(handle).convert_result(result, SQLITE_IOERR_READ);
}

int write_file(sqlite3_file* handle, const void* input, int size, sqlite3_int64 offset) {
  const ByteView buffer(static_cast<const std::uint8_t*>(input), size);
  return get_owner(handle).convert_result(get_file(handle).write_bytes(offset, buffer), SQLITE_IOERR_WRITE);
}

int truncate_file(sqlite3_file* handle, sqlite3_int64 size) {
  return get_owner(handle).convert_result(get_file(handle).set_size(size), SQLITE_IOERR_TRUNCATE);
}

int sync_file(sqlite3_file* handle, int /*flags*/) {
  return get_owner(handle).convert_result(get_file(handle).sync_data(), SQLITE_IOERR_FSYNC);
}

constexpr sqlite3_io_methods kFileMethods{
    .iVersion = 1,
    .xClose = close_file,
    .xRead = read_file,
    .xWrite = write_file,
    .xTruncate = truncate_file,
    .xSync = sync_file,
    .xFileSize = get_file_size,
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock =
        [](sqlite3_file*, int* is_reserved) {
          *is_reserved = 0;
          return SQLITE_OK;
        },
    .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
    .xSectorSize = [](sqlite3_file*) { return 4096; },
    // As in SQLite's own VFS. Without this flag a commit writes padding after its sync; if the next sync then fails,
    // the padding is lost, and the log ends there at the next power loss (journal/spool.md).
    .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; }};

int open_file(sqlite3_vfs* vfs, const char* path, sqlite3_file* handle, int flags, int* output_flags) {
  handle->pMethods = nullptr;
  CROSSFLOW_CHECK(path != nullptr);
  SqliteVfs& owner = get_owner(vfs);
  const bool may_create = (flags & SQLITE_OPEN_CREATE) != 0;
  auto file = owner.get_file_system().open_file(path, may_create ? OpenMode::Create : OpenMode::Write);
  if (!file) return owner.convert_result(file, SQLITE_CANTOPEN);
  if (const auto result = owner.get_file_system().sync_directory(get_parent_path(path)); !result) {
    return owner.convert_result(result, SQLITE_IOERR_DIR_FSYNC);
  }
  new (handle) OpenFile{{&kFileMethods}, owner, std::move(*file)};
  if (output_flags != nullptr) *output_flags = flags;
  return SQLITE_OK;
}

int delete_file(sqlite3_vfs* vfs, const char* path, int /*should_sync*/) {
  // Always synced: a rollback journal that reappeared after a power loss would empty the database.
  FileSystem& file_system = get_owner(vfs).get_file_system();
  Result<> result = ignore_error(ErrorCode::NotFound, file_system.remove_path(path));
  if (result) result = file_system.sync_directory(get_parent_path(path));
  return get_owner(vfs).convert_result(result, SQLITE_IOERR_DELETE);
}

int check_access(sqlite3_vfs* vfs, const char* path, int /*flags*/, int* output) {
  const auto exists = get_owner(vfs).get_file_system().has_path(path);
  *output = exists.value_or(false) ? 1 : 0;
  return get_owner(vfs).convert_result(exists, SQLITE_IOERR_ACCESS);
}

int copy_path(sqlite3_vfs* /*vfs*/, const char* path, int capacity, char* output) {
  if (std::string_view(path).size() >= static_cast<std::size_t>(capacity)) return SQLITE_TOOBIG;
  sqlite3_snprintf(capacity, output, "%s", path);
  return SQLITE_OK;
}

}  // namespace

SqliteVfs::SqliteVfs(FileSystem& file_system)
    : file_system_(file_system), name_(fmt::format("crossflow-{}", static_cast<void*>(this))) {
  // The memory statistics take a global mutex for each allocation, which serializes the threads of a simulation. The
  // call fails without effect if the program has already used SQLite.
  [[maybe_unused]] static const int kConfigurationResult = sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
  const sqlite3_vfs& system_vfs = *sqlite3_vfs_find(nullptr);
  vfs_ = {.iVersion = 1,
          .szOsFile = sizeof(OpenFile),
          .mxPathname = 4096,
          .zName = name_.c_str(),
          .pAppData = this,
          .xOpen = open_file,
          .xDelete = delete_file,
          .xAccess = check_access,
          .xFullPathname = copy_path,
          .xRandomness = system_vfs.xRandomness,
          .xSleep = system_vfs.xSleep,
          .xCurrentTime = system_vfs.xCurrentTime};
}

int SqliteVfs::open_connection(const std::string& path, sqlite3** connection) {
  // The registry is a linear list that only sqlite3_open_v2() reads, and a simulation has thousands of databases.
  sqlite3_vfs_register(&vfs_, /*makeDflt=*/0);
  const int code = sqlite3_open_v2(path.c_str(), connection,
                                   SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, name_.c_str());
  sqlite3_vfs_unregister(&vfs_);
  return code;
}

}  // namespace crossflow
