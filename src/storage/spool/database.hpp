// One SQLite connection with durable commits, cached statements and group commit.
#pragma once

#include <condition_variable>
#include <functional>
#include <initializer_list>
#include <map>
#include <mutex>
#include <variant>

#include "storage/spool/sqlite_vfs.hpp"

namespace crossflow {

/// Reads the columns of a result row from left to right. Views are valid until the row callback returns.
class SqlRow {
 public:
  explicit SqlRow(sqlite3_stmt* statement) : statement_(statement) {}

  std::int64_t read_integer() { return sqlite3_column_int64(statement_, column_++); }
  ByteView read_blob();
  std::string read_text() { return std::string(as_string_view(read_blob())); }

 private:
  sqlite3_stmt* statement_;
  int column_ = 0;
};

class Database {
 public:
  using Parameter = std::variant<std::int64_t, std::string_view, ByteView>;
  using RowCallback = std::function<Result<>(SqlRow)>;
  using Operation = std::function<Result<>()>;

  explicit Database(FileSystem& file_system) : vfs_(file_system) {}
  ~Database();

  /// Creates or recovers the database. Everything that is readable afterwards is durable.
  Result<> open_file(const std::string& path);

  /// Thread-safe. Runs one statement that changes nothing. It sees only durable transactions.
  Result<> run_query(std::string_view sql, std::initializer_list<Parameter> parameters, const RowCallback& on_row);
  /// Thread-safe. Runs `operation`, possibly on another caller's thread, and returns when it is durable. Operations
  /// that arrive during a commit share the next transaction, and fail together.
  Result<> run_transaction(const Operation& operation);
  /// Runs one statement. Only an Operation may call it.
  Result<> execute_statement(std::string_view sql, std::initializer_list<Parameter> parameters = {},
                             const RowCallback& on_row = {});

 private:
  struct CommitGroup {
    std::vector<const Operation*> operations;
    std::optional<Result<>> result;
    std::condition_variable completion;
  };

  Result<> commit_operations(std::span<const Operation* const> operations);
  Result<> check_code(int code);

  SqliteVfs vfs_;
  std::string path_;

  std::mutex connection_mutex_;
  sqlite3* connection_ = nullptr;
  std::map<std::string, sqlite3_stmt*, std::less<>> statements_;

  std::mutex group_mutex_;
  std::shared_ptr<CommitGroup> open_group_;  ///< Its first caller is waiting for connection_mutex_.
};

}  // namespace crossflow
