#include "storage/spool/spool_index.hpp"

namespace crossflow {
namespace {

constexpr std::int64_t kSpoolFormatVersion = 1;

constexpr std::string_view kSchema[] = {
    "CREATE TABLE files (sequence INTEGER PRIMARY KEY, content_file INTEGER, tenant TEXT, file_id TEXT, name TEXT,"
    " size INTEGER, manifest_hash BLOB, sha256 BLOB, accept_time INTEGER, state INTEGER, priority INTEGER,"
    " is_paused INTEGER, failure_reason TEXT, update_time INTEGER, UNIQUE (tenant, file_id))",
    // One row for each file that is not final.
    "CREATE TABLE contents (sequence INTEGER PRIMARY KEY, manifest BLOB, inline_content BLOB)",
    // One row for each final file, in the order in which they became final.
    "CREATE TABLE history (position INTEGER PRIMARY KEY, sequence INTEGER)"};

constexpr std::string_view kFindRecordSql = "SELECT * FROM files WHERE tenant = ? AND file_id = ?";

std::int64_t to_integer(WallTime time) { return Duration(time.time_since_epoch()).count(); }
std::int64_t to_integer(auto value) { return static_cast<std::int64_t>(value); }

Result<SpoolRecord> parse_record(SqlRow row) {
  SpoolRecord record;
  record.handle.sequence = row.read_integer();
  record.handle.content_file = row.read_integer();
  record.key = {row.read_text(), row.read_text()};
  record.name = row.read_text();
  record.size = row.read_integer();
  ASSIGN_OR_RETURN(record.manifest_hash, to_digest(row.read_blob()));
  ASSIGN_OR_RETURN(record.sha256, to_digest(row.read_blob()));
  record.accept_time = WallTime(Duration(row.read_integer()));
  const std::int64_t state = row.read_integer();
  if (state < 0 || state > to_integer(SpoolState::Cancelled)) {
    return make_error(ErrorCode::Corrupt, "spool record {} has the unknown state {}", record.handle.sequence, state);
  }
  record.status = {.state = static_cast<SpoolState>(state),
                   .priority = static_cast<std::uint8_t>(row.read_integer()),
                   .is_paused = row.read_integer() != 0,
                   .failure_reason = row.read_text(),
                   .update_time = WallTime(Duration(row.read_integer()))};
  return record;
}

Database::RowCallback make_record_reader(std::optional<SpoolRecord>& output) {
  return [&output](SqlRow row) -> Result<> {
    ASSIGN_OR_RETURN(output, parse_record(row));
    return {};
  };
}

}  // namespace

Result<> SpoolIndex::open_file(const std::string& path, bool may_create) {
  RETURN_IF_ERROR(database_.open_file(path));
  ASSIGN_OR_RETURN(const std::int64_t version, query_integer("PRAGMA user_version"));
  if (version == kSpoolFormatVersion) {
    ASSIGN_OR_RETURN(last_sequence_, query_integer("SELECT max(sequence) FROM files"));
    return {};
  }
  if (version != 0) {
    return make_error(ErrorCode::UnsupportedFormat, "{} has spool format version {}, expected {}", path, version,
                      kSpoolFormatVersion);
  }
  if (!may_create) {
    return make_error(ErrorCode::Corrupt,
                      "{} is missing or empty, but the spool has content files; restore it, or move them elsewhere",
                      path);
  }
  return database_.run_transaction([&]() -> Result<> {
    for (const std::string_view statement : kSchema) RETURN_IF_ERROR(database_.execute_statement(statement));
    return write_format_version();
  });
}

Result<> SpoolIndex::write_format_version() {
  return database_.execute_statement(fmt::format("PRAGMA user_version = {}", kSpoolFormatVersion));
}

Result<> SpoolIndex::invalidate_failed_commits() {
  return database_.run_transaction([&] { return write_format_version(); });
}

Result<> SpoolIndex::visit_contents(const std::function<void(const SpooledContent&)>& visitor) {
  return database_.run_query("SELECT tenant, size, content_file FROM files WHERE state NOT IN (?, ?)",
                             {to_integer(SpoolState::Acknowledged), to_integer(SpoolState::Cancelled)},
                             [&](SqlRow row) -> Result<> {
                               visitor({row.read_text(), static_cast<std::uint64_t>(row.read_integer()),
                                        static_cast<std::uint64_t>(row.read_integer())});
                               return {};
                             });
}

Result<SpoolCommit> SpoolIndex::insert_record(SpoolRecord record, ByteView manifest, ByteView inline_content) {
  std::optional<SpoolRecord> existing_record;
  const auto operation = [&]() -> Result<> {
    RETURN_IF_ERROR(database_.execute_statement(kFindRecordSql, {record.key.tenant, record.key.file_id},
                                                make_record_reader(existing_record)));
    if (existing_record) return {};
    record.handle.sequence = ++last_sequence_;
    const SpoolStatus& status = record.status;
    RETURN_IF_ERROR(database_.execute_statement(
        "INSERT INTO files VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
        {record.handle.sequence, to_integer(record.handle.content_file), record.key.tenant, record.key.file_id,
         record.name, to_integer(record.size), record.manifest_hash, record.sha256, to_integer(record.accept_time),
         to_integer(status.state), to_integer(status.priority), to_integer(status.is_paused), status.failure_reason,
         to_integer(status.update_time)}));
    return database_.execute_statement("INSERT INTO contents VALUES (?, ?, ?)",
                                       {record.handle.sequence, manifest, inline_content});
  };
  RETURN_IF_ERROR(database_.run_transaction(operation));
  if (existing_record) return SpoolCommit{.record = std::move(*existing_record), .is_new = false};
  return SpoolCommit{.record = std::move(record), .is_new = true};
}

Result<std::vector<SpooledContent>> SpoolIndex::update_records(std::span<const SpoolUpdate> updates) {
  std::vector<SpooledContent> freed_contents;
  const auto operation = [&]() -> Result<> {
    for (const SpoolUpdate& update : updates) RETURN_IF_ERROR(update_record(update, freed_contents));
    return database_.execute_statement(
        "DELETE FROM history WHERE position <= (SELECT max(position) FROM history) - ? RETURNING sequence",
        {max_final_record_count_}, [&](SqlRow row) {
          return database_.execute_statement("DELETE FROM files WHERE sequence = ?", {row.read_integer()});
        });
  };
  RETURN_IF_ERROR(database_.run_transaction(operation));
  return freed_contents;
}

Result<> SpoolIndex::update_record(const SpoolUpdate& update, std::vector<SpooledContent>& freed_contents) {
  std::optional<SpoolRecord> record;
  RETURN_IF_ERROR(
      database_.execute_statement(kFindRecordSql, {update.key.tenant, update.key.file_id}, make_record_reader(record)));
  if (!record || is_final(record->status.state)) return {};
  const SpoolStatus& status = update.status;
  const std::int64_t sequence = record->handle.sequence;
  RETURN_IF_ERROR(database_.execute_statement(
      "UPDATE files SET state = ?, priority = ?, is_paused = ?, failure_reason = ?, update_time = ? WHERE sequence = ?",
      {to_integer(status.state), to_integer(status.priority), to_integer(status.is_paused), status.failure_reason,
       to_integer(status.update_time), sequence}));
  if (!is_final(status.state)) return {};
  freed_contents.push_back({record->key.tenant, record->size, record->handle.content_file});
  RETURN_IF_ERROR(database_.execute_statement("DELETE FROM contents WHERE sequence = ?", {sequence}));
  return database_.execute_statement("INSERT INTO history (sequence) VALUES (?)", {sequence});
}

Result<std::optional<SpoolRecord>> SpoolIndex::find_record(const FileKey& key) {
  std::optional<SpoolRecord> record;
  RETURN_IF_ERROR(database_.run_query(kFindRecordSql, {key.tenant, key.file_id}, make_record_reader(record)));
  return record;
}

Result<std::vector<SpoolRecord>> SpoolIndex::list_records(const SpoolQuery& query) {
  std::int64_t state_mask = query.states.empty() ? -1 : 0;
  for (const SpoolState state : query.states) state_mask |= std::int64_t{1} << to_integer(state);
  std::vector<SpoolRecord> records;
  RETURN_IF_ERROR(database_.run_query(
      "SELECT * FROM files WHERE sequence > ? AND (? >> state) & 1 AND (? OR tenant = ?) ORDER BY sequence LIMIT ?",
      {query.after_sequence, state_mask, to_integer(!query.tenant), query.tenant.value_or(""), to_integer(query.limit)},
      [&](SqlRow row) -> Result<> {
        ASSIGN_OR_RETURN(records.emplace_back(), parse_record(row));
        return {};
      }));
  return records;
}

Result<Bytes> SpoolIndex::read_manifest(std::int64_t sequence) {
  return query_blob("SELECT manifest FROM contents WHERE sequence = ?", sequence);
}

Result<Bytes> SpoolIndex::read_inline_content(std::int64_t sequence) {
  return query_blob("SELECT inline_content FROM contents WHERE sequence = ?", sequence);
}

Result<std::int64_t> SpoolIndex::query_integer(std::string_view sql) {
  std::int64_t value = 0;
  RETURN_IF_ERROR(database_.run_query(sql, {}, [&](SqlRow row) -> Result<> {
    value = row.read_integer();
    return {};
  }));
  return value;
}

Result<Bytes> SpoolIndex::query_blob(std::string_view sql, std::int64_t sequence) {
  std::optional<Bytes> blob;
  RETURN_IF_ERROR(database_.run_query(sql, {sequence}, [&](SqlRow row) -> Result<> {
    blob = to_bytes(row.read_blob());
    return {};
  }));
  if (!blob) return make_error(ErrorCode::NotFound, "the spool has no content for record {}", sequence);
  return std::move(*blob);
}

}  // namespace crossflow
