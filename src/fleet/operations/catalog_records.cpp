#include <algorithm>
#include <set>

#include "fleet/operations/record_store.hpp"
#include "ground/database/schema.hpp"

namespace crossflow {
namespace {

/// An empty, restored or promoted database has another incarnation until a ground node starts an epoch in it. Its
/// recovery can then replace the documents with their backup.
constexpr char kIsAccepted[] =
    "EXISTS (SELECT 1 FROM catalog_state WHERE incarnation = get_incarnation()"
    " AND complete_history_id = get_history_id())";

class CatalogRecords final : public RecordStore {
 public:
  explicit CatalogRecords(Database& database) : database_(database) {}

  Result<> create_record(const std::string& key, const std::string& text) override {
    ASSIGN_OR_RETURN(const auto row_count, write_rows({"INSERT INTO documents VALUES ($1, $2) ON CONFLICT DO NOTHING",
                                                       {key, as_byte_view(text)}}));
    return row_count > 0 ? Result<>() : make_error(ErrorCode::AlreadyExists, "the catalog has the record {}", key);
  }

  Result<> replace_record(const std::string& key, const std::string& text) override {
    RETURN_IF_ERROR(write_rows({"INSERT INTO documents VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET body = $2",
                                {key, as_byte_view(text)}}));
    return {};
  }

  Result<std::optional<std::string>> read_record(const std::string& key) override {
    ASSIGN_OR_RETURN(const auto rows, read_rows({"SELECT body FROM documents WHERE name = $1", {key}}));
    if (rows.empty()) return std::nullopt;
    return std::string(as_string_view(rows[0][0].get_bytes()));
  }

  Result<bool> has_entry(const std::string& key) override {
    ASSIGN_OR_RETURN(const auto rows, read_rows({"SELECT 1 FROM documents WHERE name = $1", {key}}));
    return !rows.empty();
  }

  Result<std::vector<std::string>> list_entries(const std::string& directory) override {
    ASSIGN_OR_RETURN(const auto rows, read_rows(select_children("SELECT name", directory)));
    std::set<std::string> names;
    for (const SqlRow& row : rows) {
      const std::string path = row[0].get_text().substr(directory.size() + 1);
      names.insert(path.substr(0, path.find('/')));
    }
    return std::vector(names.begin(), names.end());
  }

  Result<> remove_record(const std::string& key) override {
    RETURN_IF_ERROR(write_rows({"DELETE FROM documents WHERE name = $1", {key}}));
    return {};
  }

  Result<> remove_directory(const std::string& directory) override {
    RETURN_IF_ERROR(write_rows(select_children("DELETE", directory)));
    return {};
  }

  Result<bool> has_event(const std::string& name) override {
    const FileKey key = get_event_key(name);
    ASSIGN_OR_RETURN(
        const auto rows,
        read_rows({"SELECT EXISTS (SELECT 1 FROM files WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost')"
                   " FROM catalog_state WHERE is_recovered = 1",
                   {key.tenant, key.file_id}}));
    if (rows.empty()) return make_recovery_error();
    return rows[0][0] != 0;
  }

 private:
  /// '0' follows '/' in ASCII.
  static Statement select_children(std::string_view action, const std::string& directory) {
    return {fmt::format("{} FROM documents WHERE name > $1 AND name < $2", action), {directory + "/", directory + "0"}};
  }

  [[nodiscard]] tl::unexpected<Error> make_recovery_error() const {
    return make_error(ErrorCode::Unavailable, "catalog {} awaits its recovery", database_.get_name());
  }

  Result<std::vector<SqlRow>> read_rows(Statement statement) {
    auto results = database_.run_read({std::move(statement), {fmt::format("SELECT {}", kIsAccepted)}});
    if (!results) return make_error(ErrorCode::Unavailable, "{}", results.error().message);
    if (results->back().rows[0][0] == 0) return make_recovery_error();
    return std::move(results->front().rows);
  }

  Result<std::int64_t> write_rows(Statement statement) {
    const TransactionResult results = database_.run_write({std::move(statement), make_assertion(kIsAccepted)});
    if (results) return results->front().changed_row_count;
    if (results.error().code == ErrorCode::Conflict) return make_recovery_error();
    return make_error(ErrorCode::Unavailable, "{}", results.error().message);
  }

  Database& database_;
};

}  // namespace

FileKey get_event_key(std::string name) {
  std::ranges::replace(name, '/', '-');
  return {"crossflow-history-events", std::move(name)};
}

Result<> access_catalog_records(Database& database, const RecordAccessor& access) {
  CatalogRecords records(database);
  return access(records);
}

}  // namespace crossflow
