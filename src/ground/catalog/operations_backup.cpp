#include "ground/catalog/operations_backup.hpp"

#include <fmt/ranges.h>

#include <charconv>
#include <thread>

#include "base/crypto/secure_random.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/catalog/journal.pb.h"
#include "ground/catalog/recovery.hpp"
#include "ground/database/schema.hpp"

namespace crossflow {
namespace {

// backups/snapshots/NUMBER     replaces the earlier snapshots
// backups/documents/HASH       a large document that the snapshot names
// backups/changes/GROUP/NUMBER rows of kTables; never removed
constexpr char kSnapshotArea[] = "backups/snapshots";
constexpr char kDocumentArea[] = "backups/documents";
constexpr char kChangeArea[] = "backups/changes";
constexpr int kGroupShift = 16;
constexpr std::size_t kPageRowCount = 10'000;
/// For each table, so that a record stays below the 64 MiB that the S3 client reads.
constexpr std::size_t kMaxPageBytes = 8 << 20;
constexpr Duration kStoreTimeout = 3s;

/// Satellites repeat their telemetry, and a backup must not keep the stream keys that the fleet has retired.
constexpr char kIsSaved[] =
    "(name LIKE 'commands/%' AND name NOT LIKE 'commands/telemetry%' OR name LIKE 'delivery-%')";
/// The blocks of uploads and the entries of logs never change, so each large one is read and written once.
/// Small blocks count as large while they would add over 16 MiB to the snapshot.
constexpr char kIsLarge[] =
    "(name LIKE 'commands/%' AND length(body) > 16384 OR name LIKE 'commands/uploads%' AND 16777216 <"
    " (SELECT SUM(length(body)) FROM documents WHERE name LIKE 'commands/uploads%' AND length(body) <= 16384))";

constexpr char kLastCommandEntry[] =
    "(SELECT COALESCE(MAX(name), '') FROM documents WHERE name > 'commands/log.1/' AND name < 'commands/log.10')";

/// A row needs a backup while its column backup_stamp differs from `stamp`, as in the table's partial index.
struct TableBackup {
  std::string_view name;
  std::vector<std::string_view> key_columns;
  std::string_view stamp;
  std::string_view saved_columns;
  std::string_view source;                      ///< $2 is the first slot of entitlements that may still change.
  std::vector<const char*> restore_statements;  ///< Their parameters are the stamp, and then `saved_columns`.
};

// A rebuild renumbers the release log, so the claim number identifies a delivery's release.
const TableBackup kTables[] = {
    {"deliveries",
     {"tenant", "sequence"},
     "repetition_count * 4 + CASE WHEN queue IS NULL THEN 3 WHEN queue = 'removal' THEN 2"
     " WHEN state = 'published' THEN 4 ELSE 1 END",
     "tenant, deliveries.file_id, claim_number, size_class, COALESCE(queue, ''), ready_time, state, repetition_count,"
     " COALESCE(location, ''), entry_number, CASE state WHEN 'published' THEN destination ELSE '' END,"
     " CASE state WHEN 'published' THEN path ELSE '' END",
     "deliveries JOIN releases USING (tenant, sequence) JOIN files USING (tenant, file_number) WHERE TRUE",
     {"INSERT INTO deliveries SELECT files.tenant, sequence, file_id, product, store_id, $5, NULLIF($6, ''), $7,"
      " CASE WHEN $8 = 'staged' THEN 'waiting' ELSE $8 END, $9, $12, $13, '', NULLIF($10, ''), $1"
      " FROM files JOIN releases USING (file_number) WHERE files.tenant = $2 AND file_id = $3 AND outcome <> 'lost'"
      " AND claim_number = $4 ON CONFLICT (tenant, sequence) DO UPDATE SET size_class = $5, queue = excluded.queue,"
      " ready_time = $7, state = excluded.state, repetition_count = $9, destination = $12, path = $13, handle = '',"
      " location = excluded.location, backup_stamp = $1 WHERE deliveries.backup_stamp <> $1",
      "UPDATE files SET entry_number = 0 WHERE tenant = $2 AND file_id = $3 AND outcome <> 'lost'"
      " AND outcome = 'release' AND claim_number = $4 AND $11 = 0"}},
    {"delivery_products",
     {"tenant", "product"},
     "arrival_count * 4 + CASE event WHEN 'completed' THEN 3 WHEN 'incomplete' THEN 2 ELSE 1 END",
     "tenant, product, file_count, arrival_count, last_release_time, event",
     "delivery_products WHERE TRUE",
     {"INSERT INTO delivery_products VALUES ($2, $3, $4, $5, 0, $6, $7, $1) ON CONFLICT (tenant, product) DO UPDATE"
      " SET file_count = $4, arrival_count = $5, last_release_time = $6, event = $7, backup_stamp = $1"}},
    {"entitlements",
     {"slot_number", "ground_node", "nonce"},
     "1",
     "slot_number, ground_node, nonce, record",
     "entitlements WHERE slot_number < $2",
     {"INSERT INTO entitlements VALUES ($2, $3, $4, $5, $1) ON CONFLICT (slot_number, ground_node, nonce) DO UPDATE"
      " SET record = $5, backup_stamp = $1"}},
    // With a time as the stream ID, these two make a satellite that returns list its files again, and refuse a replay.
    {"acceptances",
     {"tenant", "file_id", "satellite"},
     "revision",
     "tenant, file_id, satellite, name, product, product_file_count, size, accept_time, deadline, priority, state,"
     " failure_reason, end_time, is_event_due",
     "acceptances WHERE TRUE",
     {"DELETE FROM acceptances WHERE tenant = $2 AND file_id = $3 AND satellite = $4",
      "INSERT INTO acceptances VALUES ($2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, 0, 0, $14, $15, $1, $1)",
      "UPDATE satellite_reports SET stream_id = report_time WHERE satellite = $4"}},
    {"satellite_reports",
     {"satellite"},
     "revision",
     // Only a silent satellite has all of its rows saved.
     "satellite, report_time, unreported_count, complete_time * is_silent, progress",
     "satellite_reports WHERE TRUE",
     {"DELETE FROM satellite_reports WHERE satellite = $2",
      "INSERT INTO satellite_reports VALUES ($2, $3, 0, $3, $4, $5, $6, 1, $1, $1)"}}};

/// The indices of a snapshot's tables.
enum SnapshotTable : std::uint8_t { Documents, LargeNames, DeliveryTenants, SnapshotTableCount };

/// Returns "(column, ...) OPERATION ($FIRST, ...)".
std::string compare_key(const TableBackup& table, std::string_view operation, std::size_t first_parameter) {
  std::vector<std::string> parameters;
  for (std::size_t index = 0; index < table.key_columns.size(); ++index)
    parameters.push_back(fmt::format("${}", first_parameter + index));
  return fmt::format("({}) {} ({})", fmt::join(table.key_columns, ", "), operation, fmt::join(parameters, ", "));
}

/// Removes the rows that follow kMaxPageBytes of text and blobs. Returns whether the table may have further changes.
bool truncate_page(std::vector<SqlRow>& rows) {
  std::size_t row_count = 0;
  for (std::size_t byte_count = 0; row_count < rows.size() && byte_count < kMaxPageBytes; ++row_count) {
    for (const SqlValue& column : rows[row_count]) {
      if (std::holds_alternative<std::string>(column.get_variant())) byte_count += column.get_text().size();
      if (std::holds_alternative<Bytes>(column.get_variant())) byte_count += column.get_bytes().size();
    }
  }
  const bool has_more = row_count < rows.size() || row_count == kPageRowCount;
  rows.resize(row_count);
  return has_more;
}

std::string encode_tables(std::span<const StatementResult> tables) {
  journal::Backup backup;
  for (const StatementResult& result : tables) {
    journal::Backup::Table& table = *backup.add_tables();
    for (const SqlRow& row : result.rows) {
      journal::Backup::Row& values = *table.add_rows();
      for (const SqlValue& column : row) {
        journal::Backup::Value& value = *values.add_values();
        const SqlValue::Variant& variant = column.get_variant();
        if (std::holds_alternative<std::int64_t>(variant)) value.set_integer(column.get_integer());
        if (std::holds_alternative<std::string>(variant)) value.set_text(column.get_text());
        if (std::holds_alternative<Bytes>(variant)) value.set_blob(std::string(as_string_view(column.get_bytes())));
      }
    }
  }
  return encode_checked_record(backup);
}

Result<StatementResults> read_tables(BlobStore& store, const std::string& key, std::size_t table_count) {
  ASSIGN_OR_RETURN(const auto text, store.read_record(key));
  journal::Backup backup;
  if (!text || !parse_checked_record(*text, backup) || std::cmp_not_equal(backup.tables_size(), table_count)) {
    return make_error(ErrorCode::Corrupt, "{}/{}/{} is missing or damaged", store.get_location(), kStoreStateDirectory,
                      key);
  }
  StatementResults tables;
  for (const journal::Backup::Table& table : backup.tables()) {
    std::vector<SqlRow>& rows = tables.emplace_back().rows;
    for (const journal::Backup::Row& values : table.rows()) {
      SqlRow& row = rows.emplace_back();
      for (const journal::Backup::Value& value : values.values()) {
        row.push_back(value.has_integer() ? SqlValue(value.integer())
                      : value.has_text()  ? SqlValue(value.text())
                      : value.has_blob()  ? SqlValue(as_byte_view(value.blob()))
                                          : SqlValue());
      }
    }
  }
  return tables;
}

std::string compute_hash(std::string_view text) { return to_hex(compute_sha256(as_byte_view(text))); }

/// `row` has the name and the size, which tells the entries of a new log from those of the previous one.
std::string compute_document_hash(const SqlRow& row) {
  return compute_hash(fmt::format("{} {}", row.at(0).get_text(), row.at(1).get_integer()));
}

/// Omits temporary files.
Result<std::set<std::uint64_t>> list_numbers(BlobStore& store, const std::string& area) {
  ASSIGN_OR_RETURN(const auto names, store.list_entries(area));
  std::set<std::uint64_t> numbers;
  for (const std::string& name : names) {
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (name == std::to_string(number)) numbers.insert(number);
  }
  return numbers;
}

Result<> create_areas(BlobStore& store, std::initializer_list<std::string> areas) {
  RETURN_IF_ERROR(store.create_area("backups"));
  for (const std::string& area : areas) RETURN_IF_ERROR(store.create_area(area));
  return {};
}

/// Calls `visit` concurrently for each index below `count`, and starts no further call after a failure.
Result<> visit_documents(BlobStore& store, std::size_t count, const std::function<Result<>(std::size_t)>& visit) {
  constexpr std::size_t kMaxThreadCount = 16;
  std::atomic<bool> has_failed = false;
  const auto visit_unless_failed = [&](std::size_t index) {
    Result<> result = has_failed ? Result<>() : visit(index);
    if (!result) has_failed = true;
    return result;
  };
  return run_in_parallel(count, visit_unless_failed, std::min(kMaxThreadCount, store.get_max_caller_count()))
      .get_first_failure();
}

Result<> write_snapshot(Database& database, BlobStore& store, std::uint64_t number, const std::string& snapshot,
                        std::span<const SqlRow> large_names) {
  RETURN_IF_ERROR(create_areas(store, {kSnapshotArea, kDocumentArea}));
  ASSIGN_OR_RETURN(const auto stored_hashes, store.list_entries(kDocumentArea));
  std::set<std::string> unused_hashes(stored_hashes.begin(), stored_hashes.end());
  std::vector<SqlRow> new_names;
  for (const SqlRow& name : large_names) {
    if (unused_hashes.erase(compute_document_hash(name)) == 0) new_names.push_back(name);
  }
  const auto write_document = [&](std::size_t index) -> Result<> {
    const SqlRow& name = new_names[index];
    ASSIGN_OR_RETURN(const auto document,
                     database.run_read({{"SELECT name, body FROM documents WHERE name = $1", name}}));
    if (document[0].rows.empty())
      return make_error(ErrorCode::Unavailable, "{} has just been removed", name[0].get_text());
    return store.replace_record(fmt::format("{}/{}", kDocumentArea, compute_document_hash(name)),
                                encode_tables(document));
  };
  RETURN_IF_ERROR(visit_documents(store, new_names.size(), write_document));
  RETURN_IF_ERROR(store.create_record(fmt::format("{}/{}", kSnapshotArea, number), snapshot));
  ASSIGN_OR_RETURN(const auto numbers, list_numbers(store, kSnapshotArea));
  if (numbers.upper_bound(number) != numbers.end()) return {};
  for (const std::uint64_t earlier_number : numbers) {
    if (earlier_number < number)
      RETURN_IF_ERROR(store.remove_record(fmt::format("{}/{}", kSnapshotArea, earlier_number)));
  }
  // A later snapshot that is being written may need one of them.
  ASSIGN_OR_RETURN(const auto rows,
                   database.read_rows({"SELECT 1 FROM backup_state WHERE last_number = $1", {number}}));
  for (const std::string& hash : rows.empty() ? std::set<std::string>() : unused_hashes)
    RETURN_IF_ERROR(store.remove_record(fmt::format("{}/{}", kDocumentArea, hash)));
  return {};
}

std::size_t count_backup_stores(const CatalogState& state) {
  return needs_second_store(state.copy_counts) && std::ranges::count(state.stores, StoreUse::Active, &StoreRow::use) > 1
             ? 2
             : 1;
}

std::string describe_layout(const CatalogState& state) {
  std::string layout = count_backup_stores(state) > 1 ? "two copies;" : "";
  for (const StoreRow& row : state.stores) {
    if (row.use != StoreUse::Active || row.adoption_epoch > 0)
      layout += fmt::format("{} {} {};", row.identity.index, row.use == StoreUse::Active, row.adoption_epoch);
  }
  return layout;
}

/// Replaces the layout after a backup that has reached only one of two stores. It differs every 5 minutes.
std::string describe_degraded_layout(const CatalogState& state, WallTime time) {
  return fmt::format("{}one copy {}", describe_layout(state), time.time_since_epoch() / 5min);
}

/// Makes each row need a backup once a store has left or been adopted, since that may have had the only one, and some
/// minutes after the last backup with too few copies. Returns whether it has done so.
Result<bool> reset_stamps(Database& database, const CatalogState& state, WallTime now) {
  const std::string layout = describe_layout(state);
  ASSIGN_OR_RETURN(const auto rows, database.read_rows({"SELECT 1 FROM backup_state WHERE layout IN ($1, $2, $3)",
                                                        {layout, describe_degraded_layout(state, now),
                                                         describe_degraded_layout(state, now - 5min)}}));
  if (!rows.empty()) return false;
  for (const TableBackup& table : kTables) {
    // In pages, because a transaction holds the lock of all writers.
    for (SqlRow first_key;;) {
      const std::string page =
          fmt::format("SELECT {0} FROM {1} WHERE {2} ORDER BY {0}", fmt::join(table.key_columns, ", "), table.name,
                      first_key.empty() ? "TRUE" : compare_key(table, ">=", 1));
      ASSIGN_OR_RETURN(
          const StatementResults results,
          database.run_write({{fmt::format("UPDATE {} SET backup_stamp = 0 WHERE ({}) IN ({} LIMIT {})", table.name,
                                           fmt::join(table.key_columns, ", "), page, kPageRowCount),
                               first_key},
                              {fmt::format("{} LIMIT 1 OFFSET {}", page, kPageRowCount), first_key}}));
      if (results[1].rows.empty()) break;
      first_key = results[1].rows[0];
    }
  }
  return write_in_epoch(database, state.epoch, {{"UPDATE backup_state SET layout = $1", {layout}}}).map([] {
    return true;
  });
}

/// The records of one pass. Each takes one number.
struct BackupRecords {
  std::uint64_t number = 0;
  bool is_snapshot_new = false;
  std::string snapshot;
  std::vector<SqlRow> large_names;
  std::string changes;  ///< Empty without any.
};

Result<bool> write_records(Database& database, BlobStore& store, const StoreRow& store_row,
                           const BackupRecords& records) {
  std::optional<EntryName> latest_entry;
  RETURN_IF_ERROR(check_store(database, store, store_row, latest_entry));
  if (records.is_snapshot_new)
    RETURN_IF_ERROR(write_snapshot(database, store, records.number, records.snapshot, records.large_names));
  if (!records.changes.empty()) {
    const std::string group = fmt::format("{}/{}", kChangeArea, (records.number - 1) >> kGroupShift);
    RETURN_IF_ERROR(create_areas(store, {kChangeArea, group}));
    RETURN_IF_ERROR(store.create_record(fmt::format("{}/{}", group, records.number - 1), records.changes));
  }
  return check_store(database, store, store_row, latest_entry).map([] { return true; });
}

/// Calls `call` on the active stores in order, until `count` have succeeded. Fails if none has.
Result<std::size_t> call_stores(const CatalogState& state, const BackupCaller& call_store, std::size_t count,
                                const auto& call) {
  Result<std::size_t> result = make_error(ErrorCode::Unavailable, "no store takes new files");
  for (const StoreRow& row : state.stores) {
    if (row.use != StoreUse::Active || row.is_skipped(state.epoch) || result == count) continue;
    const Result<bool> outcome = call_store(row, [call, row](BlobStore& store) { return call(store, row); });
    if (outcome) result = result.value_or(0) + 1;
    if (!outcome && !result)
      result = make_error(outcome.error().code, "store {}: {}", row.location, outcome.error().message);
  }
  return result;
}

Result<bool> write_backup(const std::shared_ptr<Database>& shared_database, const BackupCaller& call_store,
                          const CatalogState& state, WallTime now, bool includes_rows) {
  Database& database = *shared_database;
  const std::size_t store_count = count_backup_stores(state);
  Statements queries{
      {fmt::format("SELECT name, body FROM documents WHERE {} AND NOT {} ORDER BY name", kIsSaved, kIsLarge)},
      {fmt::format("SELECT name, length(body) FROM documents WHERE {} AND {} ORDER BY name", kIsSaved, kIsLarge)},
      {"SELECT tenant, start_time, CASE WHEN queued_sequence IS NULL THEN 0 ELSE 1 END FROM delivery_tenants"
       " ORDER BY tenant"}};
  for (const TableBackup& table : kTables) {
    queries.push_back({fmt::format("SELECT {0}, {1}, {2} FROM {3} AND backup_stamp <> {0} LIMIT $1", table.stamp,
                                   table.saved_columns, fmt::join(table.key_columns, ", "), table.source),
                       {includes_rows ? kPageRowCount : 0, (now - 1min).time_since_epoch() / 5min}});
  }
  queries.push_back(
      {fmt::format("SELECT last_number, snapshot_number, snapshot_hash, {} FROM backup_state", kLastCommandEntry)});
  ASSIGN_OR_RETURN(StatementResults results, database.run_read(queries));
  const SqlRow& backup_state = results.back().rows.at(0);
  const std::span<StatementResult> changes = std::span(results).subspan(SnapshotTableCount, std::size(kTables));
  const std::span<const StatementResult> snapshot_tables = std::span(results).first(SnapshotTableCount);
  const auto is_empty = [](const StatementResult& table) { return table.rows.empty(); };
  const std::string snapshot = encode_tables(snapshot_tables);
  const std::string hash = compute_hash(snapshot);
  const bool has_changes = !std::ranges::all_of(changes, is_empty);
  const bool is_unused = backup_state[0] == 0 && std::ranges::all_of(snapshot_tables, is_empty);
  if (is_unused && !has_changes) return false;
  // No number is taken unless a store works.
  const auto lacking_count = std::make_shared<std::atomic<std::size_t>>(0);
  const auto find_snapshot = [=, is_current = backup_state[2] == hash,
                              key = fmt::format("{}/{}", kSnapshotArea, backup_state[1].get_unsigned())](
                                 BlobStore& store, const StoreRow& row) -> Result<bool> {
    if (is_current && store.has_record(key) == true) return true;
    std::optional<EntryName> latest_entry;
    return check_store(*shared_database, store, row, latest_entry).map([&] { return ++*lacking_count > 0; });
  };
  ASSIGN_OR_RETURN(const std::size_t working_count, call_stores(state, call_store, store_count, find_snapshot));
  ASSIGN_OR_RETURN(const bool is_reset, working_count == store_count ? reset_stamps(database, state, now) : false);
  if (is_reset) return write_backup(shared_database, call_store, state, now, includes_rows);
  const bool has_snapshot = is_unused || *lacking_count == 0;
  if (has_snapshot && !has_changes) return false;

  // The assertion makes a higher number mean a later read. Each of the two records takes one number.
  const TransactionResult allocation =
      database.run_write({make_epoch_assertion(state.epoch),
                          make_assertion("SELECT last_number = $1 FROM backup_state", {backup_state[0]}),
                          {"UPDATE catalog_state SET claim_number = claim_number + 2"},
                          {"UPDATE backup_state SET last_number = (SELECT claim_number FROM catalog_state)"},
                          {"SELECT last_number FROM backup_state"}});
  if (!allocation && allocation.error().code == ErrorCode::Conflict) return true;  // Another process was first.
  RETURN_IF_ERROR(allocation);
  const std::uint64_t number = allocation->back().rows.at(0)[0].get_unsigned();
  Statements updates;
  bool has_more = false;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const TableBackup& table = kTables[index];
    has_more |= truncate_page(changes[index].rows);
    const std::string sql =
        fmt::format("UPDATE {} SET backup_stamp = $1 WHERE {}", table.name, compare_key(table, "=", 2));
    for (SqlRow& row : changes[index].rows) {
      const auto key = row.end() - std::ssize(table.key_columns);
      SqlRow& parameters = updates.emplace_back(Statement{sql, {row[0]}}).parameters;
      parameters.insert(parameters.end(), key, row.end());
      row.erase(key, row.end());
    }
  }
  if (!has_snapshot) {
    updates.push_back(
        {"UPDATE backup_state SET snapshot_number = $1, snapshot_hash = $2, last_command_entry = $3"
         " WHERE snapshot_number < $1",
         {number, hash, backup_state[3]}});
  }
  const auto records = std::make_shared<const BackupRecords>(BackupRecords{
      number, !has_snapshot, snapshot, results[LargeNames].rows, has_changes ? encode_tables(changes) : ""});
  ASSIGN_OR_RETURN(const std::size_t written_count,
                   call_stores(state, call_store, store_count, [=](BlobStore& store, const StoreRow& row) {
                     return write_records(*shared_database, store, row, *records);
                   }));
  if (has_changes && written_count < store_count)
    updates.push_back({"UPDATE backup_state SET layout = $2 WHERE layout = $1 OR layout LIKE $1 || 'one copy%'",
                       {describe_layout(state), describe_degraded_layout(state, now)}});
  return write_in_epoch(database, state.epoch, std::move(updates)).map([&] { return has_more; });
}

struct StoredRecord {
  BlobStore* store = nullptr;
  std::string key;
  bool is_snapshot = false;
};

Result<std::uint64_t> read_last_number(Database& database) {
  ASSIGN_OR_RETURN(const auto rows, database.read_rows({"SELECT last_number FROM backup_state"}));
  return rows.at(0)[0].get_unsigned();
}

/// Adds the records of `store` that follow `last_number`.
Result<> list_records(BlobStore& store, std::uint64_t last_number, std::map<std::uint64_t, StoredRecord>& records) {
  ASSIGN_OR_RETURN(const auto groups, list_numbers(store, kChangeArea));
  std::vector<std::string> areas{kSnapshotArea};
  for (const std::uint64_t group : groups) {
    if (group >= last_number >> kGroupShift) areas.push_back(fmt::format("{}/{}", kChangeArea, group));
  }
  for (const std::string& area : areas) {
    ASSIGN_OR_RETURN(const auto numbers, list_numbers(store, area));
    for (const std::uint64_t number : numbers) {
      if (number > last_number) records[number] = {&store, fmt::format("{}/{}", area, number), area == kSnapshotArea};
    }
  }
  return {};
}

Result<Statements> read_snapshot_statements(const StoredRecord& record) {
  constexpr char kDocumentInsertion[] = "INSERT INTO documents VALUES ($1, $2)";
  ASSIGN_OR_RETURN(StatementResults tables, read_tables(*record.store, record.key, SnapshotTableCount));
  Statements statements{{fmt::format("DELETE FROM documents WHERE {}", kIsSaved)}};
  for (SqlRow& row : tables[Documents].rows) statements.push_back({kDocumentInsertion, std::move(row)});
  std::vector<StatementResults> documents(tables[LargeNames].rows.size());
  const auto read_document = [&](std::size_t index) -> Result<> {
    const std::string hash = compute_document_hash(tables[LargeNames].rows[index]);
    ASSIGN_OR_RETURN(documents[index], read_tables(*record.store, fmt::format("{}/{}", kDocumentArea, hash), 1));
    return {};
  };
  RETURN_IF_ERROR(visit_documents(*record.store, documents.size(), read_document));
  for (StatementResults& document : documents) {
    for (SqlRow& row : document.front().rows) statements.push_back({kDocumentInsertion, std::move(row)});
  }
  statements.push_back({fmt::format("UPDATE backup_state SET last_command_entry = {}", kLastCommandEntry)});
  for (SqlRow& row : tables[DeliveryTenants].rows) {
    // A delivery that had started passes the whole log again, and skips the releases that have a row.
    statements.push_back(
        {"INSERT INTO delivery_tenants VALUES ($1, $2, CASE WHEN $3 = 1 THEN"
         " (SELECT COALESCE(MAX(sequence), 0) FROM releases WHERE tenant = $1) END, CASE WHEN $3 = 1 THEN 0 END)"
         " ON CONFLICT (tenant) DO UPDATE SET start_time = $2, start_sequence = excluded.start_sequence,"
         " queued_sequence = excluded.queued_sequence WHERE delivery_tenants.queued_sequence IS NULL",
         std::move(row)});
  }
  return statements;
}

Result<Statements> read_change_statements(const StoredRecord& record) {
  ASSIGN_OR_RETURN(const StatementResults tables, read_tables(*record.store, record.key, std::size(kTables)));
  Statements statements;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    for (const SqlRow& row : tables[index].rows) {
      for (const char* sql : kTables[index].restore_statements) statements.push_back({sql, row});
    }
  }
  return statements;
}

}  // namespace

Result<bool> save_operations(const std::shared_ptr<Database>& database, const BackupCaller& call_store, WallTime now,
                             bool includes_rows) {
  if (!check_schema(*database)) return false;  // The node reports that.
  ASSIGN_OR_RETURN(const CatalogState state, read_catalog_state(*database));
  if (!state.is_recovered || !state.has_same_incarnation) return false;
  return write_backup(database, call_store, state, now, includes_rows);
}

Result<bool> OperationsBackup::save_changes(WallTime now, bool includes_rows) {
  const std::lock_guard lock(mutex_);
  return save_operations(database_, std::bind_front(&OperationsBackup::call_store, this), now, includes_rows);
}

Result<> OperationsBackup::save_documents() {
  constexpr int kMaxTryCount = 10;
  for (int count = 0; count < kMaxTryCount; ++count) {
    ASSIGN_OR_RETURN(const bool has_more, save_changes(WallTime::clock::now(), /*includes_rows=*/false));
    if (!has_more) return {};
  }
  return make_error(ErrorCode::Unavailable, "changes remain after {} backups", kMaxTryCount);
}

bool OperationsBackup::has_command_entry(std::uint64_t index) {
  if (index <= saved_command_index_) return true;
  // After an operator has started a new log, the saved entry is one of the previous log until the next backup.
  const auto rows = database_->read_rows(
      {fmt::format("SELECT last_command_entry FROM backup_state WHERE last_command_entry <= {}", kLastCommandEntry)});
  const std::string name = rows && !rows->empty() ? rows->front()[0].get_text() : "";
  std::uint64_t saved_index = saved_command_index_;
  std::from_chars(name.data() + (name.rfind('/') + 1), name.data() + name.size(), saved_index);
  saved_command_index_ = saved_index;
  return index <= saved_index;
}

Result<bool> OperationsBackup::call_store(const StoreRow& row, std::function<Result<bool>(BlobStore&)> call) {
  Target& target = targets_[row.location];
  if (!target.store) {
    ASSIGN_OR_RETURN(target.store, open_blob_store(row.location, {.seed = draw_secure_seed()}));
  }
  const auto timeout = make_error(ErrorCode::Unavailable, "it has not answered for {} s", kStoreTimeout / 1s);
  if (target.call.valid() && target.call.wait_for(0s) != std::future_status::ready) return timeout;
  // A call into a volume that hangs cannot be interrupted.
  std::packaged_task<Result<bool>()> task([store = target.store, call = std::move(call)] { return call(*store); });
  target.call = task.get_future();
  std::thread(std::move(task)).detach();
  return target.call.wait_for(kStoreTimeout) == std::future_status::ready ? target.call.get() : timeout;
}

Result<bool> has_later_backup(Database& database, BlobStore& store) {
  std::map<std::uint64_t, StoredRecord> records;
  RETURN_IF_ERROR(
      read_last_number(database).and_then([&](std::uint64_t number) { return list_records(store, number, records); }));
  // Another process may have written one meanwhile.
  return read_last_number(database).map(
      [&](std::uint64_t number) { return records.upper_bound(number) != records.end(); });
}

Result<> restore_operations(Database& database, const StoreTable& locations, const CatalogState& state) {
  ASSIGN_OR_RETURN(const std::uint64_t last_number, read_last_number(database));
  std::map<std::uint64_t, StoredRecord> records;
  for (const StoreRow& row : state.stores) {
    if (row.is_in_service()) RETURN_IF_ERROR(list_records(*locations[row.identity.index].store, last_number, records));
  }
  std::uint64_t snapshot_number = 0;
  for (const auto& [number, record] : records) snapshot_number = record.is_snapshot ? number : snapshot_number;
  std::uint64_t previous_number = last_number;
  for (const auto& [number, record] : records) {
    if (record.is_snapshot && number != snapshot_number) continue;
    Result<Statements> statements =
        record.is_snapshot ? read_snapshot_statements(record) : read_change_statements(record);
    if (!statements && statements.error().code == ErrorCode::Corrupt) {
      statements.error().message += fmt::format("; restore it, or remove {} to continue without {}", record.key,
                                                record.is_snapshot ? "the commands" : "some deliveries' state");
    }
    RETURN_IF_ERROR(statements);
    // Of several processes, only one continues.
    statements->insert(statements->begin(),
                       {make_assertion("SELECT last_number = $1 AND is_recovered = 0 FROM backup_state, catalog_state",
                                       {std::exchange(previous_number, number)}),
                        {"UPDATE backup_state SET last_number = $1", {number}}});
    RETURN_IF_ERROR(write_in_epoch(database, state.epoch, std::move(*statements)));
  }
  return {};
}

}  // namespace crossflow
