#include "migration/spool_format_1/legacy_database.hpp"

#include <algorithm>

#include "base/sqlite/sqlite_vfs.hpp"

namespace crossflow {
namespace {

using FileVisitor = std::function<Result<>(NewSpoolFile)>;

constexpr std::string_view kOpenFilesSql =
    "SELECT files.*, manifest, inline_content FROM files LEFT JOIN contents USING (sequence)"
    " WHERE state < 4 OR manifest NOT NULL ORDER BY sequence";
constexpr std::string_view kFinalFilesSql =
    "SELECT files.*, NULL, NULL FROM history JOIN files USING (sequence) WHERE state IN (4, 5) ORDER BY position";
constexpr int kManifestColumn = 14;

/// SQLite silently ends a log at its first invalid frame. That is right only for the last transaction, which a crash
/// can tear. The layout is that of https://sqlite.org/fileformat2.html#walformat.
Result<> check_log(ByteView log, const std::string& path) {
  constexpr std::size_t kHeaderBytes = 32;
  constexpr std::size_t kFrameHeaderBytes = 24;
  constexpr std::size_t kFrameBytes = kFrameHeaderBytes + 4096;
  using Checksum = std::pair<std::uint32_t, std::uint32_t>;
  const auto load_word = [&](std::size_t offset, bool is_big_endian) {
    std::uint32_t word = 0;
    for (std::size_t index = 0; index < 4; ++index)
      word = word << 8 | log[offset + (is_big_endian ? index : 3 - index)];
    return word;
  };
  const auto load_pair = [&](std::size_t offset) {
    return Checksum(load_word(offset, true), load_word(offset + 4, true));
  };
  const auto extend_checksum = [&](Checksum sum, std::size_t offset, std::size_t size) {
    const bool is_big_endian = (log[3] & 1) != 0;
    for (const std::size_t end = offset + size; offset < end; offset += 8) {
      sum.first += load_word(offset, is_big_endian) + sum.second;
      sum.second += load_word(offset + 4, is_big_endian) + sum.first;
    }
    return sum;
  };
  if (log.size() < kHeaderBytes + kFrameBytes) return {};
  Checksum sum = extend_checksum({}, 0, 24);
  bool is_valid = sum == load_pair(24);
  const Checksum salt = load_pair(is_valid ? 16 : kHeaderBytes + 8);
  for (std::size_t offset = kHeaderBytes; offset + kFrameBytes <= log.size(); offset += kFrameBytes) {
    sum = extend_checksum(extend_checksum(sum, offset, 8), offset + kFrameHeaderBytes, kFrameBytes - kFrameHeaderBytes);
    const bool has_salt = load_pair(offset + 8) == salt;
    const bool has_checksum = sum == load_pair(offset + 16);
    is_valid = is_valid && has_salt && has_checksum;
    // Even the last transaction counts as damaged if its commit frame exists, because a client may have had its answer.
    if (!is_valid && (has_salt || has_checksum) && load_word(offset + 4, true) != 0)
      return make_error(ErrorCode::Corrupt, "{} is damaged before the commit at offset {}", path, offset);
  }
  return {};
}

NewSpoolFile parse_row(sqlite3_stmt* statement) {
  int column = 0;
  const auto read_integer = [&] { return sqlite3_column_int64(statement, column++); };
  const auto read_blob = [&] {
    const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement, column));
    return ByteView(data, static_cast<std::size_t>(sqlite3_column_bytes(statement, column++)));
  };
  const auto read_text = [&] { return std::string(as_string_view(read_blob())); };
  const bool has_content = sqlite3_column_type(statement, kManifestColumn) != SQLITE_NULL;
  NewSpoolFile file;
  SpoolRecord& record = file.record;
  record.handle.sequence = read_integer();
  record.handle.content_file = read_integer();
  record.key = {read_text(), read_text()};
  record.name = read_text();
  record.size = read_integer();
  record.manifest_hash = to_digest(read_blob()).value_or(Digest{});
  record.sha256 = to_digest(read_blob()).value_or(Digest{});
  record.accept_time = WallTime(Duration(read_integer()));
  record.status = {.state = static_cast<SpoolState>(read_integer()),
                   .priority = static_cast<std::uint8_t>(read_integer()),
                   .is_paused = read_integer() != 0,
                   .failure_reason = read_text(),
                   .update_time = WallTime(Duration(read_integer()))};
  // The commit of a final state deleted the row in `contents`, so only damage leaves both.
  if ((has_content && is_final(record.status.state)) || record.status.state > SpoolState::Cancelled) {
    record.status.state = SpoolState::Failed;
    record.status.failure_reason = "its state was damaged in the database of spool format 1";
  }
  file.manifest = to_bytes(read_blob());
  if (record.handle.content_file == 0 && !is_final(record.status.state)) {
    file.inline_content = to_bytes(read_blob());
    record.size = file.inline_content.size();  // The sender compares it with the manifest.
  }
  return file;
}

class LegacyDatabase {
 public:
  LegacyDatabase(FileSystem& file_system, const std::string& path) : vfs_(file_system), path_(path) {}
  ~LegacyDatabase() { sqlite3_close(connection_); }

  Result<> visit_files(const FileVisitor& visit_file) {
    RETURN_IF_ERROR(check_code(vfs_.open_connection(path_, &connection_)));
    RETURN_IF_ERROR(check_code(sqlite3_db_config(connection_, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr)));
    RETURN_IF_ERROR(check_code(sqlite3_exec(connection_, "PRAGMA locking_mode = EXCLUSIVE; PRAGMA temp_store = MEMORY",
                                            nullptr, nullptr, nullptr)));
    ASSIGN_OR_RETURN(const std::string table_count, query_text("SELECT count(*) FROM sqlite_master"));
    if (table_count != "0") {
      const auto visit_row = [&](sqlite3_stmt* statement) { return visit_file(parse_row(statement)); };
      Result<> result = run_query(kOpenFilesSql, visit_row);
      if (!result && result.error().code == ErrorCode::Corrupt)  // Reaches the rows after a damaged page.
        RETURN_IF_ERROR(run_query(fmt::format("{} DESC", kOpenFilesSql), visit_row));
      RETURN_IF_ERROR(result);
      RETURN_IF_ERROR(run_query(kFinalFilesSql, visit_row));
    }
    ASSIGN_OR_RETURN(const std::string verdict, query_text("PRAGMA integrity_check(1)"));
    if (verdict == "ok") return {};
    if (vfs_.get_last_error()) return check_code(SQLITE_IOERR);  // The check reports a failed read as damage.
    return make_error(ErrorCode::Corrupt, "{}: {}", path_, verdict);
  }

 private:
  Result<> run_query(std::string_view sql, const std::function<Result<>(sqlite3_stmt*)>& visit_row) {
    sqlite3_stmt* prepared = nullptr;
    RETURN_IF_ERROR(
        check_code(sqlite3_prepare_v2(connection_, sql.data(), static_cast<int>(sql.size()), &prepared, nullptr)));
    const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement(prepared, sqlite3_finalize);
    int code = SQLITE_OK;
    while ((code = sqlite3_step(prepared)) == SQLITE_ROW) RETURN_IF_ERROR(visit_row(prepared));
    return check_code(code);
  }

  Result<std::string> query_text(std::string_view sql) {
    std::string text;
    RETURN_IF_ERROR(run_query(sql, [&](sqlite3_stmt* statement) {
      text = reinterpret_cast<const char*>(sqlite3_column_text(statement, 0));
      return Result<>();
    }));
    return text;
  }

  Result<> check_code(int code) {
    if (code == SQLITE_OK || code == SQLITE_DONE) return {};
    if (vfs_.get_last_error()) return tl::make_unexpected(*vfs_.get_last_error());
    // A damaged schema gives errors such as "no such column".
    return make_error(code == SQLITE_NOMEM ? ErrorCode::Io : ErrorCode::Corrupt, "{}: {}", path_,
                      sqlite3_errmsg(connection_));
  }

  SqliteVfs vfs_;
  const std::string& path_;
  sqlite3* connection_ = nullptr;
};

}  // namespace

Result<> read_legacy_database(FileSystem& file_system, const std::string& path, const FileVisitor& visit_file) {
  Result<Bytes> log = read_whole_file(file_system, path + "-wal");
  if (!log && log.error().code == ErrorCode::NotFound) log.emplace();
  RETURN_IF_ERROR(log);
  const Result<std::uint64_t> size =
      file_system.open_file(path, OpenMode::Read).and_then([](const std::unique_ptr<File>& file) {
        return file->get_size();
      });
  if (!size && size.error().code != ErrorCode::NotFound) return tl::make_unexpected(size.error());
  if (size.value_or(0) == 0) {  // SQLite would delete the log.
    if (log->empty()) return {};
    return make_error(ErrorCode::Corrupt, "{} is missing or empty, but has a log", path);
  }
  RETURN_IF_ERROR(LegacyDatabase(file_system, path).visit_files(visit_file));
  return check_log(*log, path + "-wal");
}

}  // namespace crossflow
