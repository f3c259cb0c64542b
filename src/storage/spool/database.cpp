#include "storage/spool/database.hpp"

namespace crossflow {
namespace {

/// After a kill or a failed sync, the page cache can hold transactions that are not on the disk. SQLite would recover
/// them and append to them, and a later power loss would then cut the log before commits that were reported durable.
/// Another sync is not enough, because Linux marks pages clean when their writeback fails.
Result<> rewrite_file(FileSystem& file_system, const std::string& path, std::uint64_t max_size) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::Write));
  ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
  Bytes contents(std::min(size, max_size));
  RETURN_IF_ERROR(file->read_bytes(0, contents));
  RETURN_IF_ERROR(file->write_bytes(0, contents));
  return file->sync_data();
}

int bind_parameter(sqlite3_stmt* statement, int index, const Database::Parameter& parameter) {
  if (const auto* integer = std::get_if<std::int64_t>(&parameter))
    return sqlite3_bind_int64(statement, index, *integer);
  // An empty view may have a null pointer, which would bind NULL.
  if (const auto* text = std::get_if<std::string_view>(&parameter)) {
    return sqlite3_bind_text64(statement, index, text->empty() ? "" : text->data(), text->size(), SQLITE_STATIC,
                               SQLITE_UTF8);
  }
  const std::string_view blob = as_string_view(std::get<ByteView>(parameter));
  return sqlite3_bind_blob64(statement, index, blob.empty() ? "" : blob.data(), blob.size(), SQLITE_STATIC);
}

}  // namespace

ByteView SqlRow::read_blob() {
  const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_, column_));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_, column_++))};
}

Database::~Database() {
  for (const auto& [sql, statement] : statements_) sqlite3_finalize(statement);
  sqlite3_close(connection_);
}

Result<> Database::open_file(const std::string& path) {
  constexpr std::uint64_t kHeaderPageBytes = 4096;  // The only page that is ever written outside the log.
  path_ = path;
  RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, rewrite_file(vfs_.get_file_system(), path, kHeaderPageBytes)));
  RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, rewrite_file(vfs_.get_file_system(), path + "-wal", UINT64_MAX)));
  RETURN_IF_ERROR(check_code(vfs_.open_connection(path, &connection_)));
  return check_code(sqlite3_exec(connection_,
                                 "PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL;"
                                 "PRAGMA journal_mode = WAL; PRAGMA journal_size_limit = 8388608;"
                                 "PRAGMA temp_store = MEMORY; PRAGMA secure_delete = OFF;",
                                 nullptr, nullptr, nullptr));
}

Result<> Database::run_query(std::string_view sql, std::initializer_list<Parameter> parameters,
                             const RowCallback& on_row) {
  const std::lock_guard lock(connection_mutex_);
  return execute_statement(sql, parameters, on_row);
}

Result<> Database::run_transaction(const Operation& operation) {
  std::unique_lock group_lock(group_mutex_);
  if (!open_group_) open_group_ = std::make_shared<CommitGroup>();
  const std::shared_ptr<CommitGroup> group = open_group_;
  group->operations.push_back(&operation);
  if (group->operations.size() > 1) {
    group->completion.wait(group_lock, [&] { return group->result.has_value(); });
    return *group->result;
  }
  group_lock.unlock();

  std::unique_lock connection_lock(connection_mutex_);
  group_lock.lock();
  open_group_.reset();
  group_lock.unlock();
  Result<> result = commit_operations(group->operations);
  if (sqlite3_get_autocommit(connection_) == 0) sqlite3_exec(connection_, "ROLLBACK", nullptr, nullptr, nullptr);
  connection_lock.unlock();

  group_lock.lock();
  group->result = result;
  group_lock.unlock();
  group->completion.notify_all();
  return result;
}

Result<> Database::commit_operations(std::span<const Operation* const> operations) {
  RETURN_IF_ERROR(execute_statement("BEGIN"));
  for (const Operation* operation : operations) RETURN_IF_ERROR((*operation)());
  return execute_statement("COMMIT");
}

Result<> Database::execute_statement(std::string_view sql, std::initializer_list<Parameter> parameters,
                                     const RowCallback& on_row) {
  auto entry = statements_.find(sql);
  if (entry == statements_.end()) {
    sqlite3_stmt* prepared = nullptr;
    RETURN_IF_ERROR(check_code(sqlite3_prepare_v3(connection_, sql.data(), static_cast<int>(sql.size()),
                                                  SQLITE_PREPARE_PERSISTENT, &prepared, nullptr)));
    entry = statements_.emplace(sql, prepared).first;
  }
  const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement(entry->second, sqlite3_reset);
  for (int index = 0; const Parameter& parameter : parameters) {
    RETURN_IF_ERROR(check_code(bind_parameter(statement.get(), ++index, parameter)));
  }
  int code = SQLITE_OK;
  while ((code = sqlite3_step(statement.get())) == SQLITE_ROW) RETURN_IF_ERROR(on_row(SqlRow(statement.get())));
  return check_code(code);
}

Result<> Database::check_code(int code) {
  if (code == SQLITE_OK || code == SQLITE_DONE) return {};
  if ((code == SQLITE_IOERR || code == SQLITE_CANTOPEN) && vfs_.get_last_error()) {
    return tl::make_unexpected(*vfs_.get_last_error());
  }
  const bool is_corrupt = code == SQLITE_CORRUPT || code == SQLITE_NOTADB;
  return make_error(is_corrupt ? ErrorCode::Corrupt : ErrorCode::Io, "{}: {}", path_, sqlite3_errmsg(connection_));
}

}  // namespace crossflow
