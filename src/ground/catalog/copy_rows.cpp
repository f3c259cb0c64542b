#include "ground/catalog/copy_rows.hpp"

#include <fmt/ranges.h>

#include "ground/catalog/file_rows.hpp"
#include "ground/catalog/session_closer.hpp"

namespace crossflow {
namespace {

constexpr char kIsSameFile[] =
    "files.tenant = copies.tenant AND files.file_id = copies.file_id AND files.outcome <> 'lost'";

/// Returns the session's archive or its mirror, or else its entries. The result is empty if their store has failed.
Result<SealedJournal> find_journal(const StoreTable& locations, const CatalogState& state,
                                   const BatchResults& store_results, const SessionName& session,
                                   std::size_t store_index) {
  const auto is_working = [&](std::size_t index) {
    return state.stores.at(index).is_in_service() && store_results[index];
  };
  for (std::size_t offset = 0; offset < state.stores.size(); ++offset) {
    const std::size_t index = (store_index + offset) % state.stores.size();
    if (!is_working(index)) continue;
    auto archive = read_archive(*locations[index].store, session);
    if (archive && *archive) return std::move(**archive);
    if (!archive && archive.error().code != ErrorCode::Corrupt) return tl::make_unexpected(archive.error());
  }
  return is_working(store_index) ? read_journal(*locations[store_index].store, session) : SealedJournal();
}

}  // namespace

Statement make_copy_insertion(const Proposal& copy, std::size_t store_index, std::uint64_t session_id,
                              const char* state, std::int64_t due_time) {
  const LedgerRecord& record = copy.record;
  return {
      "INSERT INTO copies VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, 0, $11) ON CONFLICT"
      " (tenant, file_id, attempt_id) DO UPDATE SET origin_store_id = $6, claim_number = $7, state = $9, due_time = $10"
      " WHERE copies.state = 'staging'",
      {record.key.file.tenant, record.key.file.file_id, copy.copy_attempt_id, store_index, session_id,
       record.store_index, copy.claim_number, get_product_id(record), state, due_time,
       encode_stored_time(parse_stored_time(due_time) + kCopyScrubInterval)}};
}

void add_copy_import(const Proposal& proposal, std::size_t store_index, std::uint64_t session_id,
                     Statements& statements) {
  const auto& [tenant, file_id] = proposal.record.key.file;
  if (proposal.is_copy()) {
    statements.push_back(make_copy_insertion(proposal, store_index, session_id,
                                             proposal.is_copy_removed ? "removed" : "degraded", /*due_time=*/0));
    statements.push_back(
        {"DELETE FROM copies WHERE tenant = $1 AND file_id = $2 AND attempt_id = ''"
         " AND claim_number = $3",
         {tenant, file_id, proposal.claim_number}});
  } else if (proposal.has_copy && proposal.record.release) {
    statements.push_back(
        {"INSERT INTO copies SELECT $1, $2, '', $3, 0, $3, $4, '', 'degraded', 0, 0, 1 WHERE NOT EXISTS"
         " (SELECT 1 FROM copies WHERE tenant = $1 AND file_id = $2 AND claim_number = $4)"
         " ON CONFLICT (tenant, file_id, attempt_id) DO UPDATE SET claim_number = $4 WHERE copies.claim_number < $4",
         {tenant, file_id, store_index, proposal.claim_number}});
  }
}

Statement make_copy_invalidation(std::size_t store_index, bool is_loss) {
  return {is_loss ? "UPDATE copies SET due_time = 0, state = CASE state WHEN 'stored' THEN 'degraded' ELSE state END"
                    " WHERE due_time IS NOT NULL AND $1 IN (store_id, origin_store_id)"
                  : "UPDATE copies SET due_time = 0 WHERE due_time IS NOT NULL AND store_id = $1",
          {store_index}};
}

Statement make_copy_check(const FileKey& key) {
  return {"UPDATE copies SET due_time = 0 WHERE tenant = $1 AND file_id = $2 AND due_time IS NOT NULL",
          {key.tenant, key.file_id}};
}

Statement make_damage_report(const FileKey& key) {
  return {"UPDATE copies SET due_time = 0, scrub_time = 0 WHERE tenant = $1 AND file_id = $2 AND due_time IS NOT NULL",
          {key.tenant, key.file_id}};
}

Result<bool> mark_single_files(Database& database, const CatalogState& state, WallTime now) {
  constexpr std::uint64_t kPageSize = 4096;
  constexpr char kSingleFiles[] =
      "FROM files WHERE file_number > $1 AND file_number <= $2 AND outcome = 'release' AND entry_number <> 0"
      " AND COALESCE((SELECT copy_count FROM copy_counts WHERE copy_counts.tenant = files.tenant),"
      " (SELECT copy_count FROM copy_counts WHERE copy_counts.tenant = '')) > 1"
      " AND NOT EXISTS (SELECT 1 FROM copies WHERE copies.tenant = files.tenant AND copies.file_id = files.file_id"
      " AND copies.claim_number = files.claim_number)";
  if (!needs_second_store(state.copy_counts)) return false;
  // A restored catalog can have the position of earlier counts.
  const std::string counts = fmt::format("{}", state.copy_counts);
  ASSIGN_OR_RETURN(const auto bounds,
                   database.read_rows({"SELECT (SELECT COALESCE(MAX(file_number), 0) FROM copy_scans"
                                       " WHERE copy_counts = $1), (SELECT COALESCE(MAX(file_number), 0) FROM files)",
                                       {counts}}));
  const std::uint64_t start = bounds.at(0)[0].get_unsigned();
  const std::uint64_t end = std::min(start + kPageSize, bounds[0][1].get_unsigned());
  if (end <= start) return false;
  Statements statements{{"DELETE FROM copy_scans"}, {"INSERT INTO copy_scans VALUES ($1, $2)", {counts, end}}};
  // Most pages have only new files, and their search need not hold the write lock.
  ASSIGN_OR_RETURN(const auto rows,
                   database.read_rows({fmt::format("SELECT 1 {} LIMIT 1", kSingleFiles), {start, end}}));
  if (!rows.empty()) {
    statements.push_back(
        {fmt::format("INSERT INTO copies SELECT tenant, file_id, '', store_id, 0, store_id, claim_number, '', 'single',"
                     " $3, 0, 1 {} ON CONFLICT (tenant, file_id, attempt_id) DO UPDATE SET state = 'single',"
                     " claim_number = excluded.claim_number, due_time = $3",
                     kSingleFiles),
         {start, end, encode_stored_time(now)}});
  }
  return write_in_epoch(database, state.epoch, std::move(statements)).map([&] { return end - start == kPageSize; });
}

Result<std::vector<Proposal>> read_session_copies(Database& database, std::uint64_t session_id) {
  static const std::string kQuery = fmt::format(
      "SELECT {}, files.claim_number, copies.attempt_id, copies.state = 'removed' FROM copies CROSS JOIN {} WHERE {}"
      " AND files.claim_number = copies.claim_number AND copies.session_id = $1 AND (copies.state <> 'obsolete' OR "
      "due_time IS NULL)"
      " ORDER BY files.file_number",
      kFileColumns, kFileTables, kIsSameFile);
  ASSIGN_OR_RETURN(const auto rows, database.read_rows({kQuery, {session_id}}));
  std::vector<Proposal> copies;
  for (const SqlRow& row : rows) {
    ASSIGN_OR_RETURN(FileRow file, parse_file_row(row));
    copies.push_back({.record = std::move(file.record),
                      .claim_number = row[kFileColumnCount].get_unsigned(),
                      .copy_attempt_id = row[kFileColumnCount + 1].get_text(),
                      .is_copy_removed = row[kFileColumnCount + 2].get_integer() != 0});
  }
  return copies;
}

Result<> import_orphaned_copies(Database& database, const StoreTable& locations, const CatalogState& state,
                                const BatchResults& store_results, bool is_recovery) {
  if (is_recovery && state.copy_counts.empty()) return {};
  // A proposal wins only while no later one exists, so the latest copy has the outcome if the file ID has had any.
  static const std::string kIsOrphan = fmt::format(
      "due_time = 0 AND copies.state IN ('degraded', 'removed') AND attempt_id <> ''"
      " AND EXISTS (SELECT 1 FROM stores WHERE stores.store_id = origin_store_id"
      " AND (stores.state = 'lost' OR copies.claim_number / {} < adoption_epoch))"
      " AND NOT EXISTS (SELECT 1 FROM files WHERE {} AND files.claim_number >= copies.claim_number)"
      " AND NOT EXISTS (SELECT 1 FROM copies AS later WHERE later.tenant = copies.tenant"
      " AND later.file_id = copies.file_id AND later.claim_number > copies.claim_number)"
      // A revoked claim cannot win, but its row remains while its store is skipped.
      " AND NOT EXISTS (SELECT 1 FROM claims WHERE claims.tenant = copies.tenant AND claims.file_id = copies.file_id"
      " AND claims.state <> 'revoked')",
      std::uint64_t{1} << kClaimSequenceBits, kIsSameFile);
  const std::string condition = is_recovery ? kIsOrphan : "copies.state = 'orphaned'";
  ASSIGN_OR_RETURN(const auto sessions,
                   database.read_rows({fmt::format("SELECT node_id, session_id, nonce, archive_store_id FROM sessions"
                                                   " WHERE session_id IN (SELECT session_id FROM copies WHERE {})"
                                                   " ORDER BY session_id",
                                                   condition)}));
  for (const SqlRow& row : sessions) {
    ASSIGN_OR_RETURN(const SealedJournal journal,
                     find_journal(locations, state, store_results, parse_session_name(row), row[3].get_unsigned()));
    ASSIGN_OR_RETURN(
        const auto orphans,
        database.read_rows(
            {fmt::format("SELECT attempt_id FROM copies WHERE session_id = $1 AND {}", condition), {row[1]}}));
    std::set<std::string> attempt_ids;
    for (const SqlRow& orphan : orphans) attempt_ids.insert(orphan[0].get_text());
    const std::size_t store_index = row[3].get_unsigned();
    const bool is_deferred =
        journal.proposals.empty() && state.stores.at(store_index).is_in_service() && !store_results[store_index];
    if (is_deferred && !is_recovery) continue;
    Statements statements;
    if (is_deferred || !is_recovery) {
      statements.push_back(
          {fmt::format(
               "UPDATE copies SET state = $2, due_time = 0 WHERE session_id = $1 AND copies.state <> 'removed' AND {}",
               condition),
           {row[1], is_deferred ? "orphaned" : "degraded"}});
    }
    FileInsertions insertions(statements);
    for (const Proposal& copy : journal.proposals) {
      if (!attempt_ids.contains(copy.copy_attempt_id)) continue;
      add_winner_import(copy, copy.record.release ? FileOutcome::Release : FileOutcome::Cancel,
                        {copy.claim_number, /*session_id=*/0, /*entry_number=*/1},
                        /*is_missing=*/copy.record.release.has_value(), insertions, statements);
    }
    insertions.add_releases();
    RETURN_IF_ERROR(write_in_epoch(database, state.epoch, std::move(statements)));
  }
  return {};
}

Result<std::uint64_t> count_degraded_files(Database& database, const std::set<std::size_t>& failed_indices) {
  Statement query{"SELECT tenant, file_id, claim_number FROM copies WHERE state IN ('degraded', 'single')"};
  if (!failed_indices.empty()) {
    query = {
        query.sql +
            " UNION ALL SELECT tenant, file_id, claim_number FROM copies WHERE due_time IS NOT NULL"
            " AND state = 'stored' AND ($1 LIKE '%,' || store_id || ',%' OR $1 LIKE '%,' || origin_store_id || ',%')",
        {fmt::format(",{},", fmt::join(failed_indices, ","))}};
  }
  query.sql = fmt::format(
      "SELECT COUNT(DISTINCT file_number) FROM ({}) AS copies CROSS JOIN files WHERE {}"
      " AND files.claim_number = copies.claim_number AND outcome <> 'cancel'",
      query.sql, kIsSameFile);
  ASSIGN_OR_RETURN(const auto rows, database.read_rows(std::move(query)));
  return rows.at(0)[0].get_unsigned();
}

}  // namespace crossflow
