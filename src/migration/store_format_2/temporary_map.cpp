#include "migration/store_format_2/temporary_map.hpp"

namespace crossflow {

Result<> TemporaryMap::set_value(std::string_view key, std::string_view value) {
  return run_statement(insertion_, key, value).map([](const auto&) {});
}

Result<std::optional<std::string>> TemporaryMap::find_value(std::string_view key) {
  ASSIGN_OR_RETURN(auto entries, run_statement(range_query_, key, key));
  return entries.empty() ? std::nullopt : std::optional(std::move(entries[0].second));
}

Result<std::vector<TemporaryMap::Entry>> TemporaryMap::read_entries(const std::string& prefix) {
  std::vector<Entry> entries;
  RETURN_IF_ERROR(visit_batches(prefix, [&](std::span<const Entry> batch) {
    entries.insert(entries.end(), batch.begin(), batch.end());
    return Result<>();
  }));
  return entries;
}

Result<> TemporaryMap::visit_batches(const std::string& prefix,
                                     const std::function<Result<>(std::span<const Entry>)>& visit) {
  for (std::string first_key = prefix;;) {
    ASSIGN_OR_RETURN(const auto entries, run_statement(range_query_, first_key, prefix + '\xff'));
    if (!entries.empty()) RETURN_IF_ERROR(visit(entries));
    if (entries.size() < kMigrationBatchSize) return {};
    first_key = entries.back().first + '\0';
  }
}

Result<> TemporaryMap::open_database() {
  sqlite3* handle = nullptr;
  const int code = sqlite3_open_v2("", &handle, SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr);
  database_.reset(handle);
  RETURN_IF_ERROR(check_code(code));
  constexpr char kScript[] =
      "PRAGMA journal_mode=OFF; PRAGMA cache_size=-4096;"
      " CREATE TABLE map (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID; BEGIN";
  RETURN_IF_ERROR(check_code(sqlite3_exec(handle, kScript, nullptr, nullptr, nullptr)));
  for (const auto& [statement, sql] : {std::pair(&insertion_, "REPLACE INTO map VALUES (?, ?)"),
                                       {&range_query_, "SELECT * FROM map WHERE key BETWEEN ? AND ? ORDER BY key"}}) {
    sqlite3_stmt* prepared = nullptr;
    RETURN_IF_ERROR(check_code(sqlite3_prepare_v2(handle, sql, -1, &prepared, nullptr)));
    statement->reset(prepared);
  }
  return {};
}

Result<> TemporaryMap::check_code(int code) const {
  if (code == SQLITE_OK) return {};
  return make_error(ErrorCode::Io, "the migration cannot use a temporary file in $TMPDIR or /var/tmp: {}",
                    sqlite3_errmsg(database_.get()));
}

Result<std::vector<TemporaryMap::Entry>> TemporaryMap::run_statement(const PreparedStatement& statement,
                                                                     std::string_view first, std::string_view second) {
  if (!range_query_) RETURN_IF_ERROR(open_database());
  for (int index = 0; const std::string_view text : {first, second}) {
    const char* const data = text.empty() ? "" : text.data();  // A null pointer would bind NULL.
    RETURN_IF_ERROR(check_code(sqlite3_bind_blob64(statement.get(), ++index, data, text.size(), SQLITE_STATIC)));
  }
  const auto read_column = [&](int column) {
    const auto* const data = static_cast<const char*>(sqlite3_column_blob(statement.get(), column));
    return std::string(data, data + sqlite3_column_bytes(statement.get(), column));
  };
  std::vector<Entry> entries;
  while (entries.size() < kMigrationBatchSize && sqlite3_step(statement.get()) == SQLITE_ROW)
    entries.emplace_back(read_column(0), read_column(1));
  RETURN_IF_ERROR(check_code(sqlite3_reset(statement.get())));
  return entries;
}

}  // namespace crossflow
