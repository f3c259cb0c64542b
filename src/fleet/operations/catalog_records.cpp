#include <algorithm>
#include <set>

#include "fleet/operations/record_store.hpp"
#include "ground/database/schema.hpp"
#include "ground/store/ledger_record.hpp"

namespace crossflow {
namespace {

/// An empty, restored or promoted database has another incarnation until a ground node starts an epoch in it. Its
/// recovery can then replace the documents with their backup.
constexpr char kIsAccepted[] =
    "EXISTS (SELECT 1 FROM catalog_state WHERE incarnation = get_incarnation()"
    " AND complete_history_id = get_history_id())";

/// '0' follows '/' in ASCII.
Statement select_children(std::string_view action, const std::string& directory) {
  return {fmt::format("{} FROM documents WHERE name > $1 AND name < $2", action), {directory + "/", directory + "0"}};
}

tl::unexpected<Error> make_recovery_error(const Database& database) {
  return make_error(ErrorCode::Unavailable, "catalog {} awaits its recovery", database.get_name());
}

Result<std::vector<SqlRow>> read_rows(Database& database, Statement statement) {
  auto results = database.run_read({std::move(statement), {fmt::format("SELECT {}", kIsAccepted)}});
  if (!results) return make_error(ErrorCode::Unavailable, "{}", results.error().message);
  if (results->back().rows[0][0] == 0) return make_recovery_error(database);
  return std::move(results->front().rows);
}

Result<std::int64_t> write_rows(Database& database, Statement statement) {
  const TransactionResult results = database.run_write({std::move(statement), make_assertion(kIsAccepted)});
  if (results) return results->front().changed_row_count;
  if (results.error().code == ErrorCode::Conflict) return make_recovery_error(database);
  return make_error(ErrorCode::Unavailable, "{}", results.error().message);
}

}  // namespace

Result<> RecordStore::create_record(const std::string& key, const std::string& text) {
  ASSIGN_OR_RETURN(const auto row_count,
                   write_rows(database_, {"INSERT INTO documents VALUES ($1, $2) ON CONFLICT DO NOTHING",
                                          {key, as_byte_view(text)}}));
  return row_count > 0 ? Result<>() : make_error(ErrorCode::AlreadyExists, "the catalog has the record {}", key);
}

Result<> RecordStore::replace_record(const std::string& key, const std::string& text) {
  RETURN_IF_ERROR(write_rows(
      database_,
      {"INSERT INTO documents VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET body = $2", {key, as_byte_view(text)}}));
  return {};
}

Result<std::optional<std::string>> RecordStore::read_record(const std::string& key) {
  ASSIGN_OR_RETURN(const auto rows, read_rows(database_, {"SELECT body FROM documents WHERE name = $1", {key}}));
  if (rows.empty()) return std::nullopt;
  return std::string(as_string_view(rows[0][0].get_bytes()));
}

Result<bool> RecordStore::has_entry(const std::string& key) {
  ASSIGN_OR_RETURN(const auto rows, read_rows(database_, {"SELECT 1 FROM documents WHERE name = $1", {key}}));
  return !rows.empty();
}

Result<std::vector<std::string>> RecordStore::list_entries(const std::string& directory) {
  ASSIGN_OR_RETURN(const auto rows, read_rows(database_, select_children("SELECT name", directory)));
  std::set<std::string> names;
  for (const SqlRow& row : rows) {
    const std::string path = row[0].get_text().substr(directory.size() + 1);
    names.insert(path.substr(0, path.find('/')));
  }
  return std::vector(names.begin(), names.end());
}

Result<> RecordStore::remove_record(const std::string& key) {
  RETURN_IF_ERROR(write_rows(database_, {"DELETE FROM documents WHERE name = $1", {key}}));
  return {};
}

Result<> RecordStore::remove_directory(const std::string& directory) {
  RETURN_IF_ERROR(write_rows(database_, select_children("DELETE", directory)));
  return {};
}

Result<bool> RecordStore::has_event(const std::string& name) {
  const FileKey key = get_event_key(name);
  ASSIGN_OR_RETURN(
      const auto rows,
      read_rows(database_,
                {"SELECT EXISTS (SELECT 1 FROM files WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost')"
                 " FROM catalog_state WHERE is_recovered = 1",
                 {key.tenant, key.file_id}}));
  if (rows.empty()) return make_recovery_error(database_);
  return rows[0][0] != 0;
}

FileKey get_event_key(std::string name) {
  std::ranges::replace(name, '/', '-');
  return {kEventTenant, std::move(name)};
}

Result<> access_catalog_records(Database& database, const RecordAccessor& access) {
  RecordStore records(database);
  return access(records);
}

}  // namespace crossflow
