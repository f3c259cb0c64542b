#include "ground/database/sqlite_connection.hpp"

#include <thread>

#include "base/sqlite/sqlite_vfs.hpp"
#include "ground/database/drivers.hpp"

namespace crossflow {
namespace {

/// SQLite's own handler backs off to 100 ms, during which a busy process would take the lock again and again.
int wait_for_lock(void* /*context*/, int attempt_count) {
  constexpr auto kRetryInterval = 500us;
  constexpr auto kLockTimeout = 10s;
  std::this_thread::sleep_for(kRetryInterval);
  return attempt_count < kLockTimeout / kRetryInterval ? 1 : 0;
}

/// The backup API, and so the command .restore, can replace a database that is open. It increments schema_version.
void append_schema_version(sqlite3_context* context, int /*argument_count*/, sqlite3_value** /*arguments*/) {
  sqlite3_stmt* statement = nullptr;
  int code = sqlite3_prepare_v2(sqlite3_context_db_handle(context), "PRAGMA schema_version", -1, &statement, nullptr);
  if (code == SQLITE_OK) code = sqlite3_step(statement);
  if (code == SQLITE_ROW) {
    const std::string text =
        fmt::format("{}/{}", static_cast<const char*>(sqlite3_user_data(context)), sqlite3_column_int64(statement, 0));
    sqlite3_result_text(context, text.c_str(), -1, SQLITE_TRANSIENT);
  } else {
    sqlite3_result_error_code(context, code);
  }
  sqlite3_finalize(statement);
}

ErrorCode convert_code(int code) {
  switch (code & 0xff) {
    case SQLITE_CONSTRAINT:
      return ErrorCode::Conflict;
    case SQLITE_BUSY:
    case SQLITE_PROTOCOL:
      return ErrorCode::Unavailable;
    case SQLITE_FULL:
      return ErrorCode::NoSpace;
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
      return ErrorCode::Corrupt;
    case SQLITE_ERROR:
    case SQLITE_RANGE:
    case SQLITE_TOOBIG:
      return ErrorCode::InvalidArgument;
    default:
      return ErrorCode::Io;
  }
}

int bind_parameter(sqlite3_stmt* statement, int index, const SqlValue& parameter) {
  if (parameter.is_null()) return sqlite3_bind_null(statement, index);
  if (const auto* text = std::get_if<std::string>(&parameter.get_variant())) {
    return sqlite3_bind_text64(statement, index, text->data(), text->size(), SQLITE_STATIC, SQLITE_UTF8);
  }
  if (const auto* bytes = std::get_if<Bytes>(&parameter.get_variant())) {
    return bytes->empty() ? sqlite3_bind_zeroblob(statement, index, 0)
                          : sqlite3_bind_blob64(statement, index, bytes->data(), bytes->size(), SQLITE_STATIC);
  }
  return sqlite3_bind_int64(statement, index, parameter.get_integer());
}

SqlValue read_column(sqlite3_stmt* statement, int column) {
  const int type = sqlite3_column_type(statement, column);
  if (type == SQLITE_NULL) return {};
  if (type == SQLITE_INTEGER) return sqlite3_column_int64(statement, column);
  const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement, column));
  const ByteView bytes(data, sqlite3_column_bytes(statement, column));
  return type == SQLITE_BLOB ? SqlValue(bytes) : SqlValue(as_string_view(bytes));
}

}  // namespace

Result<std::unique_ptr<SqliteConnection>> SqliteConnection::open(const std::string& path, bool is_writer,
                                                                 std::string incarnation, SqliteVfs* vfs) {
  std::unique_ptr<SqliteConnection> connection(new SqliteConnection(path, std::move(incarnation)));
  sqlite3* handle = nullptr;
  // SQLite opens a write-protected file for reading.
  const int code = vfs != nullptr
                       ? vfs->open_connection(path, &handle)
                       : sqlite3_open_v2(path.c_str(), &handle, SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr);
  connection->handle_.reset(handle);
  RETURN_IF_ERROR(connection->check_code(code));
  sqlite3_busy_handler(handle, wait_for_lock, nullptr);
  char* const text = connection->incarnation_.data();
  for (const auto& [name, prefix] : {std::pair("get_incarnation", text),
                                     std::pair("get_history_id", text + (connection->incarnation_.find('#') + 1))}) {
    RETURN_IF_ERROR(connection->check_code(
        sqlite3_create_function(handle, name, 0, SQLITE_UTF8, prefix, append_schema_version, nullptr, nullptr)));
  }
  // A user who may only read the directory cannot create the log and its index, so they outlast the last connection.
  int is_log_persistent = 1;
  sqlite3_file_control(handle, "main", SQLITE_FCNTL_PERSIST_WAL, &is_log_persistent);
  if (vfs != nullptr) RETURN_IF_ERROR(connection->run_script("PRAGMA locking_mode=EXCLUSIVE"));
  RETURN_IF_ERROR(
      connection->run_script("PRAGMA temp_store=MEMORY; PRAGMA synchronous=FULL; PRAGMA journal_size_limit=67108864"));
  if (is_writer) {
    RETURN_IF_ERROR(connection->run_script("PRAGMA journal_mode=WAL; PRAGMA cache_size=-65536"));
    // A long log lets a checkpoint write each index page once. A simulation keeps the default, to reach checkpoints.
    if (vfs == nullptr) RETURN_IF_ERROR(connection->run_script("PRAGMA wal_autocheckpoint=10000"));
  }
  return connection;
}

TransactionResult SqliteConnection::run_transaction(const Statements& statements, bool is_write,
                                                    const std::string& script) {
  Result<StatementResults> results = run_statements(statements, is_write, script);
  const bool has_tried_commit = results.has_value();
  if (has_tried_commit) {
    const Result<> commit_result = run_script("COMMIT");
    if (commit_result) return std::move(*results);
    results = tl::make_unexpected(commit_result.error());
  }
  sqlite3_exec(handle_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
  // After a failed sync, the log may hold the whole transaction, which a restart would then replay.
  return tl::make_unexpected(TransactionError{std::move(results.error()), is_write && has_tried_commit});
}

Result<> SqliteConnection::check_code(int code) const {
  if (code == SQLITE_OK || code == SQLITE_DONE) return {};
  return make_error(convert_code(code), "catalog {}: {}", path_, sqlite3_errmsg(handle_.get()));
}

Result<> SqliteConnection::run_script(const std::string& script) {
  return check_code(sqlite3_exec(handle_.get(), script.c_str(), nullptr, nullptr, nullptr));
}

Result<StatementResults> SqliteConnection::run_statements(const Statements& statements, bool is_write,
                                                          const std::string& script) {
  RETURN_IF_ERROR(check_text_parameters(statements));
  RETURN_IF_ERROR(run_script(is_write ? "BEGIN IMMEDIATE;" + script : "BEGIN"));
  StatementResults results(statements.size());
  for (std::size_t index = 0; index < statements.size(); ++index) {
    ASSIGN_OR_RETURN(results[index], run_statement(statements[index], is_write));
  }
  return results;
}

Result<StatementResult> SqliteConnection::run_statement(const Statement& statement, bool is_write) {
  auto position = prepared_statements_.find(statement.sql);
  if (position == prepared_statements_.end()) {
    // SQLite numbers the parameters $N in order of appearance, and ?N by N.
    const std::string sql = replace_all(statement.sql, "$", "?");
    sqlite3_stmt* handle = nullptr;
    RETURN_IF_ERROR(
        check_code(sqlite3_prepare_v3(handle_.get(), sql.c_str(), -1, SQLITE_PREPARE_PERSISTENT, &handle, nullptr)));
    position = prepared_statements_.emplace(statement.sql, PreparedStatement(handle, sqlite3_finalize)).first;
  }
  sqlite3_stmt* prepared = position->second.get();
  const bool is_select = sqlite3_stmt_readonly(prepared) != 0;
  if (!is_write && !is_select) {
    return make_error(ErrorCode::InvalidArgument, "a read transaction cannot run: {}", statement.sql);
  }
  // As in PostgreSQL, a statement may leave parameters unused, but must not lack one.
  const int parameter_count = sqlite3_bind_parameter_count(prepared);
  if (std::cmp_less(statement.parameters.size(), parameter_count)) {
    return make_error(ErrorCode::InvalidArgument, "expected {} parameters for: {}", parameter_count, statement.sql);
  }
  for (int index = 0; index < parameter_count; ++index) {
    RETURN_IF_ERROR(check_code(bind_parameter(prepared, index + 1, statement.parameters[index])));
  }
  StatementResult result;
  while (sqlite3_step(prepared) == SQLITE_ROW) {
    SqlRow& row = result.rows.emplace_back(sqlite3_column_count(prepared));
    for (int column = 0; std::cmp_less(column, row.size()); ++column) row[column] = read_column(prepared, column);
  }
  RETURN_IF_ERROR(check_code(sqlite3_reset(prepared)));
  if (!is_select) result.changed_row_count = sqlite3_changes64(handle_.get());
  return result;
}

}  // namespace crossflow
