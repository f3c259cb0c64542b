#include "ground/acceptances/acceptance_table.hpp"

#include "base/wire/protobuf_bytes.hpp"
#include "ground/database/schema.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {
namespace {

constexpr std::int64_t kLedgerPageRowCount = 20'000;
constexpr std::uint64_t kMaxTimeMs = std::uint64_t{1} << 43;
constexpr char kIsRecovered[] = "SELECT is_recovered = 1 AND incarnation = get_incarnation() FROM catalog_state";
constexpr char kLedgerRow[] =
    "FROM files WHERE files.tenant = acceptances.tenant AND files.file_id = acceptances.file_id AND outcome <> 'lost'";
/// These three have the parameters satellite, stream ID and batch number.
constexpr char kHasBatch[] =
    "EXISTS (SELECT 1 FROM satellite_reports WHERE satellite = $2 AND stream_id = $3 AND batch_number = $4)";
constexpr char kIsInBatch[] = "satellite = $2 AND stream_id = $3 AND batch_number = $4 AND end_time = 0";
constexpr char kIsOfOtherStream[] = "satellite = $2 AND stream_id <> $3 AND end_time = 0";

std::int64_t to_microseconds(WallTime time) { return time.time_since_epoch() / 1us; }

/// The only way in which a row gets the ledger's outcome. `parameters` starts with the current time. A released file ID
/// keeps a row only for a copy with other contents.
void add_ledger_application(Statements& statements, std::string_view condition,
                            const std::vector<SqlValue>& parameters) {
  statements.push_back(
      {fmt::format(
           "UPDATE acceptances SET (state, end_time) = (SELECT reason, COALESCE(NULLIF(release_time, 0), $1) {0}),"
           " failure_reason = '', is_event_due = 1, revision = revision + 1 WHERE {1}"
           " AND (end_time = 0 OR state = 'lost') AND EXISTS (SELECT 1 {0} AND outcome = 'cancel')",
           kLedgerRow, condition),
       parameters});
  statements.push_back(
      {fmt::format(
           "DELETE FROM acceptances WHERE {} AND state <> 'conflict' AND EXISTS (SELECT 1 {} AND outcome <> 'cancel')",
           condition, kLedgerRow),
       parameters});
}

bool is_valid(const acceptances::Entry& entry, const acceptances::Entry& inherited) {
  const std::string& state = entry.state();
  return validate_file_key({inherited.tenant(), entry.file_id()}) &&
         (entry.name().empty() || validate_file_name(entry.name())) &&
         (inherited.product().empty() || validate_file_id(inherited.product())) && entry.size() <= kMaxFileBytes &&
         (state.empty() || state == "paused" || state == "cancelling" || state == "conflict" || state == "failed" ||
          state == "missing");
}

/// A reason may have been cut within a character.
std::string to_ascii(std::string text) {
  std::ranges::replace_if(text, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return text;
}

void add_entries(Statements& statements, const acceptances::Batch& batch, const std::vector<SqlValue>& parameters) {
  static const std::string kUpsert = fmt::format(
      "INSERT INTO acceptances AS old SELECT $5, $6, $2, $7, $8, $9, $10, $11, $12, $13, $14, $15, $3, $4, 0, 0, 0, 0"
      " WHERE {} ON CONFLICT (tenant, file_id, satellite) DO UPDATE SET name = $7, product = $8,"
      " product_file_count = $9, size = $10, accept_time = $11, deadline = $12, priority = $13, state = $14,"
      " failure_reason = $15, stream_id = $3, batch_number = $4, end_time = 0, is_event_due = 0,"
      " revision = CASE old.revision WHEN 0 THEN 0 ELSE old.revision + 1 END"
      " WHERE old.end_time = 0 OR old.state = 'lost'",
      kHasBatch);
  const auto encode_time = [](std::uint64_t time_ms) { return 1000 * std::min(time_ms, kMaxTimeMs); };
  acceptances::Entry inherited;
  for (const acceptances::Entry& entry : batch.entries()) {
    if (entry.has_tenant()) inherited.set_tenant(entry.tenant());
    if (entry.has_product()) inherited.set_product(entry.product());
    if (entry.has_product_file_count()) inherited.set_product_file_count(entry.product_file_count());
    if (!is_valid(entry, inherited)) continue;
    std::vector<SqlValue>& values = statements.emplace_back(Statement{kUpsert, parameters}).parameters;
    values.insert(values.end(),
                  {inherited.tenant(), entry.file_id(), entry.name().empty() ? entry.file_id() : entry.name(),
                   inherited.product(), std::min<std::uint64_t>(inherited.product_file_count(), INT64_MAX),
                   entry.size(), encode_time(entry.accept_time_ms()),
                   entry.has_deadline_ms() ? SqlValue(encode_time(entry.deadline_ms())) : SqlValue(-1),
                   std::min(entry.priority(), static_cast<std::uint32_t>(Priority::Urgent)),
                   entry.state().empty() ? "queued" : entry.state(), to_ascii(entry.failure_reason())});
  }
}

void add_batch(Statements& statements, const SatelliteBatch& received, WallTime now) {
  const acceptances::Batch& batch = received.batch;
  const std::vector<SqlValue> parameters{to_microseconds(now), received.satellite, batch.stream_id(), batch.number()};
  const Bytes progress = encode_protobuf(batch.progress());
  if (batch.number() == 1) {
    statements.push_back(
        {"INSERT INTO satellite_reports VALUES ($1, 0, 0, 0, 0, 0, $2, 0, 0, 0) ON CONFLICT DO NOTHING",
         {received.satellite, progress}});
  }
  // A late copy of an earlier batch changes nothing.
  statements.push_back(
      {"UPDATE satellite_reports SET stream_id = $2, batch_number = $3, report_time = $4, unreported_count = $5,"
       " progress = $6, complete_time = CASE $7 WHEN 1 THEN $4 ELSE complete_time END, is_silent = 0 WHERE satellite = "
       "$1"
       " AND CASE WHEN stream_id = $2 THEN batch_number IN ($3 - 1, $3) ELSE $3 = 1 END",
       {received.satellite, batch.stream_id(), batch.number(), to_microseconds(received.time),
        std::min<std::uint64_t>(batch.unreported_count(), INT32_MAX), progress, batch.is_complete()}});
  add_entries(statements, batch, parameters);
  if (!batch.entries().empty()) add_ledger_application(statements, kIsInBatch, parameters);
  if (batch.ends_inventory()) {
    statements.push_back(
        {fmt::format("UPDATE acceptances SET state = 'missing', failure_reason = '', revision = revision + 1"
                     " WHERE {} AND state <> 'missing' AND {}",
                     kIsOfOtherStream, kHasBatch),
         parameters});
    add_ledger_application(statements, kIsOfOtherStream, parameters);
  }
  statements.push_back(
      {"SELECT 1 FROM satellite_reports WHERE satellite = $2 AND stream_id = $3 AND batch_number >= $4", parameters});
}

}  // namespace

Result<std::vector<bool>> record_batches(Database& database, std::span<const SatelliteBatch> batches, WallTime now) {
  Statements statements{make_assertion(kIsRecovered)};
  std::vector<std::size_t> result_indices;
  for (const SatelliteBatch& batch : batches) {
    add_batch(statements, batch, now);
    result_indices.push_back(statements.size() - 1);
  }
  ASSIGN_OR_RETURN(const StatementResults results, database.run_write(statements));
  std::vector<bool> are_recorded;
  are_recorded.reserve(batches.size());
  for (const std::size_t index : result_indices) are_recorded.push_back(!results[index].rows.empty());
  return are_recorded;
}

Result<bool> follow_ledger(Database& database, WallTime now) {
  constexpr char kNewFiles[] = "files WHERE file_number > $2 AND file_number <= $3";
  constexpr char kIsNewlySilent[] = "is_silent = 0 AND report_time < $4";
  std::vector<SqlValue> parameters{to_microseconds(now), 0, 0, to_microseconds(now - kSatelliteSilenceTimeout)};
  ASSIGN_OR_RETURN(
      const auto rows,
      database.read_rows({fmt::format("SELECT file_number, (SELECT COALESCE(MAX(file_number), 0) FROM files),"
                                      " EXISTS (SELECT 1 FROM satellite_reports WHERE {})"
                                      " FROM acceptance_position",
                                      kIsNewlySilent),
                          parameters}));
  const std::int64_t position = rows.at(0)[0].get_integer();
  const std::int64_t end_position = std::min(rows[0][1].get_integer(), position + kLedgerPageRowCount);
  if (end_position <= position && rows[0][2] == 0) return false;
  parameters[1] = position;
  parameters[2] = end_position;
  Statements statements{
      make_assertion(kIsRecovered),
      // Another node may have been first, or the catalog may have been restored since the read.
      make_assertion("SELECT file_number = $2 AND $3 <= (SELECT COALESCE(MAX(file_number), 0) FROM files) FROM "
                     "acceptance_position",
                     parameters),
      {"UPDATE acceptance_position SET file_number = $3", parameters},
      // The ledger describes the files that a satellite has cancelled before it could report them.
      {fmt::format(
           "INSERT INTO acceptances SELECT tenant, file_id, satellite, name, product, 0, size, accept_time, -1, 1,"
           " 'cancelling', '', 0, 0, 0, 0, 0, 0 FROM {} AND outcome = 'cancel' AND satellite <> ''"
           " ON CONFLICT DO NOTHING",
           kNewFiles),
       parameters}};
  add_ledger_application(statements, fmt::format("(tenant, file_id) IN (SELECT tenant, file_id FROM {})", kNewFiles),
                         parameters);
  // Any other satellite repeats its files to a new catalog.
  statements.push_back({fmt::format("UPDATE acceptances SET revision = 1 WHERE satellite IN (SELECT satellite FROM"
                                    " satellite_reports WHERE {}) AND end_time = 0 AND revision = 0",
                                    kIsNewlySilent),
                        parameters});
  statements.push_back(
      {fmt::format("UPDATE satellite_reports SET is_silent = 1, revision = revision + 1 WHERE {}", kIsNewlySilent),
       parameters});
  RETURN_IF_ERROR(database.run_write(statements));
  return end_position < rows[0][1].get_integer();
}

Result<std::vector<SqlRow>> declare_files_lost(Database& database, const std::string& satellite, bool is_only_missing,
                                               WallTime now) {
  constexpr char kIsDeclared[] = "satellite = $2 AND state = 'lost' AND end_time = 0";
  const std::vector<SqlValue> parameters{to_microseconds(now), satellite, is_only_missing};
  Statements statements{
      make_assertion(kIsRecovered),
      {"UPDATE acceptances SET state = 'lost' WHERE satellite = $2 AND end_time = 0 AND ($3 = 0 OR state = 'missing')",
       parameters},
      // A satellite that returns must list its files again.
      {"UPDATE satellite_reports SET stream_id = 0 WHERE satellite = $2 AND $3 = 0", parameters}};
  add_ledger_application(statements, kIsDeclared, parameters);
  statements.push_back(
      {fmt::format("SELECT tenant, COUNT(*), SUM(size) FROM acceptances WHERE {} GROUP BY tenant ORDER BY tenant",
                   kIsDeclared),
       parameters});
  statements.push_back(
      {fmt::format("UPDATE acceptances SET end_time = $1, is_event_due = 1, revision = revision + 1 WHERE {}",
                   kIsDeclared),
       parameters});
  ASSIGN_OR_RETURN(StatementResults results, database.run_write(statements));
  return std::move(results[results.size() - 2].rows);
}

}  // namespace crossflow
