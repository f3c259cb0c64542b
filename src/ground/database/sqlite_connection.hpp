// One SQLite connection and its prepared statements.
#pragma once

#include <sqlite3.h>

#include <unordered_map>

#include "ground/database/database.hpp"

namespace crossflow {

class SqliteVfs;

/// Belongs to one thread at a time.
class SqliteConnection {
 public:
  /// Uses the operating system's files if `vfs` is null, and then never creates the file.
  static Result<std::unique_ptr<SqliteConnection>> open(const std::string& path, bool is_writer,
                                                        std::string incarnation, SqliteVfs* vfs = nullptr);

  /// Runs `script`, which may be empty, and then `statements`.
  TransactionResult run_transaction(const Statements& statements, bool is_write, const std::string& script = "");

 private:
  using PreparedStatement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  SqliteConnection(std::string path, std::string incarnation)
      : path_(std::move(path)), incarnation_(std::move(incarnation)) {}
  Result<> check_code(int code) const;
  Result<> run_script(const std::string& script);
  Result<StatementResult> run_statement(const Statement& statement, bool is_write);
  Result<StatementResults> run_statements(const Statements& statements, bool is_write, const std::string& script);

  std::string path_;
  std::string incarnation_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_{nullptr, sqlite3_close};
  std::unordered_map<std::string, PreparedStatement> prepared_statements_;
};

}  // namespace crossflow
