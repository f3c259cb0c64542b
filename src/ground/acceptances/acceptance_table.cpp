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

/// Returns the values of each valid entry, from its tenant to its failure reason.
std::vector<SqlRow> parse_entries(const acceptances::Batch& batch) {
  const auto encode_time = [](std::uint64_t time_ms) { return 1000 * std::min(time_ms, kMaxTimeMs); };
  std::vector<SqlRow> rows;
  acceptances::Entry inherited;
  for (const acceptances::Entry& entry : batch.entries()) {
    if (entry.has_tenant()) inherited.set_tenant(entry.tenant());
    if (entry.has_product()) inherited.set_product(entry.product());
    if (entry.has_product_file_count()) inherited.set_product_file_count(entry.product_file_count());
    if (!is_valid(entry, inherited)) continue;
    rows.push_back({inherited.tenant(), entry.file_id(), entry.name().empty() ? entry.file_id() : entry.name(),
                    inherited.product(), std::min<std::uint64_t>(inherited.product_file_count(), INT64_MAX),
                    entry.size(), encode_time(entry.accept_time_ms()),
                    entry.has_deadline_ms() ? SqlValue(encode_time(entry.deadline_ms())) : SqlValue(-1),
                    std::min(entry.priority(), static_cast<std::uint32_t>(Priority::Urgent)),
                    entry.state().empty() ? "queued" : entry.state(), to_ascii(entry.failure_reason())});
  }
  return rows;
}

/// Adds the reads that tell which writes a batch needs: two for the batch, and then one for each entry.
void add_batch_queries(Statements& queries, const SatelliteBatch& received, std::span<const SqlRow> entries) {
  const std::vector<SqlValue> parameters{received.batch.ends_inventory(), received.satellite,
                                         received.batch.stream_id()};
  queries.push_back({"SELECT stream_id, batch_number FROM satellite_reports WHERE satellite = $2", parameters});
  queries.push_back(
      {fmt::format("SELECT 1 FROM acceptances WHERE $1 = 1 AND {} LIMIT 1", kIsOfOtherStream), parameters});
  for (const SqlRow& entry : entries) {
    queries.push_back(
        {"SELECT 1 FROM files WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost'", {entry[0], entry[1]}});
  }
}

/// `reads` are the results of add_batch_queries(). Returns the index of the statement that changes a row if the catalog
/// takes the batch.
std::size_t add_batch_writes(Statements& statements, const SatelliteBatch& received, std::span<const SqlRow> entries,
                             std::span<const StatementResult> reads, WallTime now) {
  static const std::string kUpsert = fmt::format(
      "INSERT INTO acceptances AS old SELECT $5, $6, $2, $7, $8, $9, $10, $11, $12, $13, $14, $15, $3, $4, 0, 0, 0, 0"
      " WHERE {} ON CONFLICT (tenant, file_id, satellite) DO UPDATE SET name = $7, product = $8,"
      " product_file_count = $9, size = $10, accept_time = $11, deadline = $12, priority = $13, state = $14,"
      " failure_reason = $15, stream_id = $3, batch_number = $4, end_time = 0, is_event_due = 0,"
      " revision = CASE old.revision WHEN 0 THEN 0 ELSE old.revision + 1 END"
      " WHERE old.end_time = 0 OR old.state = 'lost'",
      kHasBatch);
  const acceptances::Batch& batch = received.batch;
  const std::vector<SqlValue> parameters{to_microseconds(now), received.satellite, batch.stream_id(), batch.number()};
  const Bytes progress = encode_protobuf(batch.progress());
  if (batch.number() == 1) {
    statements.push_back(
        {"INSERT INTO satellite_reports VALUES ($1, 0, 0, 0, 0, 0, $2, 0, 0, 0) ON CONFLICT DO NOTHING",
         {received.satellite, progress}});
  }
  // received.time is too late after retransmissions, and the satellite's clock may be fast.
  const std::int64_t complete_time =
      batch.has_complete_time_ms() ? std::clamp<std::int64_t>(1000 * std::min(batch.complete_time_ms(), kMaxTimeMs), 1,
                                                              std::max<std::int64_t>(1, to_microseconds(received.time)))
                                   : 0;
  // Another node may have recorded this batch, or a later one, since the reads.
  statements.push_back(
      {"UPDATE satellite_reports SET stream_id = $2, batch_number = $3, report_time = $4, unreported_count = $5,"
       " progress = $6, complete_time = COALESCE(NULLIF($7, 0), complete_time), is_silent = 0"
       " WHERE satellite = $1 AND CASE WHEN stream_id = $2 THEN batch_number IN ($3 - 1, $3)"
       " ELSE $3 = 1 AND stream_id = $8 END",
       {received.satellite, batch.stream_id(), batch.number(), to_microseconds(received.time),
        std::min<std::uint64_t>(batch.unreported_count(), INT32_MAX), progress, complete_time,
        batch.previous_stream_id()}});
  const std::size_t update_index = statements.size() - 1;
  for (const SqlRow& entry : entries) {
    std::vector<SqlValue>& values = statements.emplace_back(Statement{kUpsert, parameters}).parameters;
    values.insert(values.end(), entry.begin(), entry.end());
  }
  if (std::ranges::any_of(reads.subspan(2), [](const StatementResult& read) { return !read.rows.empty(); }))
    add_ledger_application(statements, kIsInBatch, parameters);
  if (!reads[1].rows.empty()) {
    statements.push_back(
        {fmt::format("UPDATE acceptances SET state = 'missing', failure_reason = '', revision = revision + 1"
                     " WHERE {} AND state <> 'missing' AND {}",
                     kIsOfOtherStream, kHasBatch),
         parameters});
    add_ledger_application(statements, kIsOfOtherStream, parameters);
  }
  return update_index;
}

}  // namespace

Result<std::vector<BatchResult>> record_batches(Database& database, std::span<const SatelliteBatch> batches,
                                                WallTime now) {
  Statements queries{
      {"SELECT epoch, (SELECT COALESCE(MAX(file_number), 0) FROM files) FROM catalog_state"
       " WHERE is_recovered = 1 AND incarnation = get_incarnation()"}};
  std::vector<std::vector<SqlRow>> entries;
  for (const SatelliteBatch& batch : batches)
    add_batch_queries(queries, batch, entries.emplace_back(parse_entries(batch.batch)));
  ASSIGN_OR_RETURN(const StatementResults reads, database.run_read(queries));
  if (reads[0].rows.empty())
    return make_error(ErrorCode::Unavailable, "catalog {} is not recovered", database.get_name());
  // The ledger rows that have followed the reads are applied again, and then also to the new entries.
  Statements statements{make_assertion(std::string(kIsRecovered) + " WHERE epoch = $1", reads[0].rows[0]),
                        {"UPDATE acceptance_position SET file_number = $2 WHERE file_number > $2", reads[0].rows[0]}};
  std::vector<BatchResult> batch_results;
  std::map<std::size_t, std::size_t> update_indices;
  for (std::size_t index = 0, read_index = 1; index < batches.size(); ++index) {
    const auto batch_reads = std::span(reads).subspan(read_index, 2 + entries[index].size());
    read_index += batch_reads.size();
    const acceptances::Batch& batch = batches[index].batch;
    const SqlRow report = batch_reads[0].rows.empty() ? SqlRow{0, 0} : batch_reads[0].rows[0];
    const std::uint64_t stream_id = report[0].get_unsigned();
    const std::uint64_t last_number = stream_id == batch.stream_id() ? report[1].get_unsigned() : 0;
    batch_results.push_back({last_number >= batch.number(), stream_id});
    if (last_number + 1 == batch.number() && (last_number > 0 || stream_id == batch.previous_stream_id()))
      update_indices[index] = add_batch_writes(statements, batches[index], entries[index], batch_reads, now);
  }
  if (update_indices.empty()) return batch_results;
  ASSIGN_OR_RETURN(const StatementResults results, database.run_write(statements));
  for (const auto& [index, update_index] : update_indices)
    batch_results[index].is_recorded = results[update_index].changed_row_count > 0;
  return batch_results;
}

Result<LedgerPosition> follow_ledger(Database& database, std::int64_t last_file_number, WallTime now) {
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
  if (position > last_file_number) return LedgerPosition{.file_number = position, .has_other_follower = true};
  if (end_position <= position && rows[0][2] == 0) return LedgerPosition{position};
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
  return LedgerPosition{end_position, end_position < rows[0][1].get_integer()};
}

Result<std::vector<SqlRow>> declare_files_lost(Database& database, const std::string& satellite, bool is_only_missing,
                                               WallTime now) {
  constexpr char kIsDeclared[] = "satellite = $2 AND state = 'lost' AND end_time = 0";
  const std::vector<SqlValue> parameters{to_microseconds(now), satellite, is_only_missing};
  Statements statements{
      make_assertion(kIsRecovered),
      {"UPDATE acceptances SET state = 'lost' WHERE satellite = $2 AND end_time = 0 AND ($3 = 0 OR state = 'missing')",
       parameters},
      // A satellite that returns must list its files again. The time is an ID that no earlier batch names.
      {"UPDATE satellite_reports SET stream_id = $1 WHERE satellite = $2 AND $3 = 0", parameters}};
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

void add_release_loss(Statements& statements, const SqlValue& file_number, bool was_listed,
                      std::uint64_t product_file_count, WallTime now) {
  constexpr char kLostRow[] = "FROM files WHERE file_number = $2 AND outcome = 'lost'";
  const std::vector<SqlValue> parameters{to_microseconds(now), file_number, was_listed, was_listed ? "lost" : "queued",
                                         std::min<std::uint64_t>(product_file_count, INT64_MAX)};
  // A satellite of 0.3.0 would never correct an open row.
  statements.push_back(
      {fmt::format(
           "INSERT INTO acceptances AS old SELECT tenant, file_id, satellite, name, product, $5, size, accept_time,"
           " deadline, 1, $4, '', 0, 0, $1 * $3, $3, 1, 0 {} AND ($3 = 1 OR satellite IN"
           " (SELECT satellite FROM satellite_reports)) ON CONFLICT (tenant, file_id, satellite) DO UPDATE"
           " SET state = $4, end_time = $1 * $3, is_event_due = $3, revision = old.revision + 1"
           " WHERE old.end_time = 0 AND old.state <> 'conflict'",
           kLostRow),
       parameters});
  // The satellite then lists its files again, and so tells whether it has this one.
  statements.push_back(
      {fmt::format("UPDATE satellite_reports SET stream_id = $1 WHERE satellite = (SELECT satellite {})", kLostRow),
       parameters});
}

}  // namespace crossflow
