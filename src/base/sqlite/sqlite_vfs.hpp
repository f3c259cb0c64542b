// Runs SQLite on a FileSystem, so that fault tests cover the databases on a simulated disk.
#pragma once

#include <sqlite3.h>

#include <optional>
#include <string>

#include "base/file_system/file_system.hpp"

namespace crossflow {

/// Serves one connection, which it must outlive. It has no locks, shared memory or temporary files: the connection
/// needs locking_mode=EXCLUSIVE and temp_store=MEMORY, and its owner must exclude other processes.
class SqliteVfs {
 public:
  explicit SqliteVfs(FileSystem& file_system);
  SqliteVfs(const SqliteVfs&) = delete;
  SqliteVfs& operator=(const SqliteVfs&) = delete;

  /// As sqlite3_open_v2().
  int open_connection(const std::string& path, sqlite3** connection);
  FileSystem& get_file_system() { return file_system_; }

  /// Returns SQLITE_OK, or remembers the error of `result` and returns `failure_code`.
  template <typename Value>
  int convert_result(const Result<Value>& result, int failure_code) {
    if (result) return SQLITE_OK;
    last_error_ = result.error();
    return failure_code;
  }
  /// The cause of the latest SQLITE_IOERR or SQLITE_CANTOPEN.
  [[nodiscard]] const std::optional<Error>& get_last_error() const { return last_error_; }

 private:
  FileSystem& file_system_;
  std::string name_;
  sqlite3_vfs vfs_{};
  std::optional<Error> last_error_;
};

}  // namespace crossflow
