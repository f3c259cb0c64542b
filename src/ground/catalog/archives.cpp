#include "ground/catalog/archives.hpp"

#include "ground/catalog/copy_rows.hpp"
#include "ground/catalog/file_rows.hpp"
#include "ground/catalog/recovery.hpp"
#include "ground/catalog/session_closer.hpp"

namespace crossflow {
namespace {

constexpr Duration kScrubInterval = 30 * 24h;
constexpr std::int64_t kOutdated = -1;

struct DueSession {
  SessionName name;
  const StoreRow& own_store;
  std::int64_t archive_time = 0;
};

/// A proposal's number is its file_number, or follows those for a product.
Result<SealedJournal> read_session(Database& database, const DueSession& session) {
  static const std::string kFileQuery = fmt::format(
      "SELECT {}, file_number, claim_number, entry_number, EXISTS (SELECT 1 FROM copies WHERE copies.tenant ="
      " files.tenant AND copies.file_id = files.file_id AND due_time IS NOT NULL AND copies.claim_number ="
      " files.claim_number) FROM {} WHERE session_id = $1 AND outcome <> 'lost' ORDER BY file_number",
      kFileColumns, kFileTables);
  const SqlValue id = get_session_id(session.name);
  ASSIGN_OR_RETURN(const StatementResults results,
                   database.run_read({{kFileQuery, {id}},
                                      {"SELECT tenant, product FROM cancelled_products WHERE session_id = $1", {id}},
                                      {"SELECT entry_key FROM journal_gaps WHERE session_id = $1", {id}},
                                      {"SELECT last_entry, last_batch_entry, copy_id FROM sessions"
                                       " WHERE session_id = $1 AND state = 'closed'",
                                       {id}}}));
  if (results[3].rows.empty()) return make_error(ErrorCode::Unavailable, "the catalog has been restored");
  const SqlRow& columns = results[3].rows[0];
  SealedJournal journal{.last_entry = columns[0].get_unsigned(),
                        .last_batch_entry = columns[1].get_unsigned(),
                        .copy_id = columns[2].get_text(),
                        .archived_store_index = session.own_store.identity.index};
  std::uint64_t number = 0;
  for (const SqlRow& row : results[0].rows) {
    ASSIGN_OR_RETURN(FileRow file, parse_file_row(row));
    number = row[kFileColumnCount].get_unsigned();
    journal.outcomes[number] =
        file.outcome == FileOutcome::Unresolved ? ProposalOutcome::Unresolved : ProposalOutcome::Won;
    if (file.lacks_original) journal.missing_numbers.insert(number);
    journal.proposals.push_back({.record = std::move(file.record),
                                 .number = number,
                                 .claim_number = row[kFileColumnCount + 1].get_unsigned(),
                                 .entry_number = row[kFileColumnCount + 2].get_unsigned(),
                                 .has_copy = row[kFileColumnCount + 3].get_integer() != 0});
  }
  for (const SqlRow& row : results[1].rows)
    journal.proposals.push_back(
        {.record = {{{row[0].get_text(), row[1].get_text()}}}, .is_product = true, .number = ++number});
  ASSIGN_OR_RETURN(auto copies, read_session_copies(database, get_session_id(session.name)));
  for (Proposal& copy : copies) journal.proposals.emplace_back(std::move(copy)).number = ++number;
  for (const SqlRow& row : results[2].rows) journal.gap_keys.insert(row[0].get_text());
  return journal;
}

/// A tenant may remove a release at once, so an absent file counts only if this copy of the store precedes the entry
/// with its publication.
Result<> find_missing_files(Database& database, BlobStore& store, const DueSession& session, SealedJournal& archive) {
  ASSIGN_OR_RETURN(const SealedJournal journal, read_journal(store, session.name));
  std::set<FileKey> published_keys;
  for (const Proposal& proposal : journal.proposals) {
    if (journal.published_numbers.contains(proposal.number)) published_keys.insert(proposal.record.key.file);
  }
  const BatchResults results = run_in_parallel(
      archive.proposals.size(),
      [&](std::size_t index) -> Result<> {
        const Proposal& proposal = archive.proposals[index];
        const LedgerRecord& record = proposal.record;
        if (!record.release || proposal.entry_number == 0 || published_keys.contains(record.key.file)) return {};
        ASSIGN_OR_RETURN(const auto content, store.open_release(store.get_release_path(
                                                 {record.key.file, record.attempt_id}, record.release->name)));
        ASSIGN_OR_RETURN(const std::uint64_t size, content->get_size());
        return size == record.release->size ? Result<>() : make_error(ErrorCode::Corrupt, "it is truncated");
      },
      store.get_max_caller_count());
  for (std::size_t index = 0; index < archive.proposals.size(); ++index) {
    RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, ignore_error(ErrorCode::Corrupt, results[index])));
    if (!results[index]) archive.missing_numbers.insert(archive.proposals[index].number);
  }
  std::optional<EntryName> latest_entry;  // An unmounted store lacks every file.
  return check_store(database, store, session.own_store, latest_entry);
}

/// The target is the first other active store, so adding a store leaves no outdated mirror behind.
Result<> mirror_archive(Database& database, const StoreTable& locations, const CatalogState& state,
                        std::size_t store_index, const SessionName& session) {
  const auto target = std::ranges::find_if(state.stores, [&](const StoreRow& row) {
    return row.use == StoreUse::Active && row.identity.index != store_index;
  });
  if (state.copy_counts.empty() || target == state.stores.end()) return {};
  const std::string key = get_archive_key(session);
  ASSIGN_OR_RETURN(const auto text, locations[store_index].store->read_record(key));
  if (!text) return make_error(ErrorCode::Unavailable, "{} has vanished", key);
  BlobStore& store = *locations[target->identity.index].store;
  if (store.read_record(key).value_or(std::nullopt) != text) {
    std::optional<EntryName> latest_entry;
    RETURN_IF_ERROR(check_store(database, store, *target, latest_entry));
    RETURN_IF_ERROR(store.create_area(std::string(kArchiveArea)));
    RETURN_IF_ERROR(store.replace_record(key, *text));
  }
  return store.sync_records(std::string(kArchiveArea));
}

Result<> update_archive(Database& database, const StoreTable& locations, const CatalogState& state,
                        std::size_t store_index, const DueSession& session, WallTime now) {
  BlobStore& store = *locations[store_index].store;
  const std::uint64_t id = get_session_id(session.name);
  const Result<bool> is_intact = read_archive(store, session.name).map([](const auto& old) { return old.has_value(); });
  if (!is_intact && is_intact.error().code != ErrorCode::Corrupt) return tl::make_unexpected(is_intact.error());
  // A moved archive replaces its mirror, which may be outdated.
  const bool is_moved = session.archive_time == 0 && session.own_store.identity.index != store_index;
  if (is_intact != true || is_moved || session.archive_time == kOutdated) {
    ASSIGN_OR_RETURN(SealedJournal archive, read_session(database, session));
    if (is_intact != true && session.own_store.identity.index == store_index && session.own_store.may_lack_session(id))
      RETURN_IF_ERROR(find_missing_files(database, store, session, archive));
    // These rows precede the archive, whose existence shows that the search is done.
    Statements insertions;
    for (const std::uint64_t number : archive.missing_numbers)
      insertions.push_back({"INSERT INTO missing_files VALUES ($1) ON CONFLICT DO NOTHING", {number}});
    RETURN_IF_ERROR(write_in_epoch(database, state.epoch, std::move(insertions)));
    RETURN_IF_ERROR(write_archive(store, session.name, archive));
  }
  RETURN_IF_ERROR(mirror_archive(database, locations, state, store_index, session.name));
  return write_in_epoch(
      database, state.epoch,
      {{"UPDATE sessions SET archive_time = $2 WHERE session_id = $1 AND archive_store_id = $3"
        " AND archive_time = $4",
        {id, std::max<std::int64_t>(1, encode_stored_time(now)), store_index, session.archive_time}}});
}

}  // namespace

Result<std::size_t> update_archives(Database& database, const StoreTable& locations, const CatalogState& state,
                                    std::size_t store_index, WallTime now, std::size_t max_count) {
  ASSIGN_OR_RETURN(
      const auto rows,
      database.read_rows(
          {"SELECT node_id, session_id, nonce, store_id, archive_time FROM sessions"
           " WHERE archive_store_id = $1 AND archive_time <= $2 AND state = 'closed'"
           // An archive omits the copy of a proposal that has not won, so it waits for that outcome.
           " AND session_id NOT IN (SELECT copies.session_id FROM claims CROSS JOIN copies WHERE copies.tenant ="
           " claims.tenant AND copies.file_id = claims.file_id AND copies.claim_number = claims.claim_number)"
           // An orphaned copy has neither a claim nor a file, and its import prefers the archive to the entries.
           " AND session_id NOT IN (SELECT copies.session_id FROM copies WHERE copies.state = 'orphaned')"
           " ORDER BY archive_time LIMIT $3",
           {store_index, std::max<std::int64_t>(0, encode_stored_time(now - kScrubInterval)), max_count}}));
  for (const SqlRow& row : rows) {
    if (row[3].get_unsigned() >= state.stores.size())
      return make_error(ErrorCode::Unavailable, "the stores have changed");
    const DueSession session{parse_session_name(row), state.stores[row[3].get_unsigned()], row[4].get_integer()};
    RETURN_IF_ERROR(update_archive(database, locations, state, store_index, session, now));
  }
  return rows.size();
}

Result<> complete_archives(Database& database, const StoreTable& locations, const CatalogState& state,
                           std::size_t store_index, WallTime now) {
  constexpr std::size_t kPageSize = 100;
  for (std::size_t count = kPageSize; count == kPageSize;) {
    ASSIGN_OR_RETURN(count, update_archives(database, locations, state, store_index, now, kPageSize));
  }
  return {};
}

Statement make_archive_invalidation(const FileKey& key) {
  return {
      "UPDATE sessions SET archive_time = $3 WHERE archive_time > 0 AND session_id IN"
      " (SELECT session_id FROM files WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost'"
      " UNION SELECT session_id FROM copies WHERE tenant = $1 AND file_id = $2)",
      {key.tenant, key.file_id, kOutdated}};
}

Statement make_archive_move(std::size_t source_index, std::size_t target_index) {
  return {"UPDATE sessions SET archive_store_id = $2, archive_time = 0 WHERE archive_store_id = $1",
          {source_index, target_index}};
}

Statement make_mirror_check() {
  return {"UPDATE sessions SET archive_time = 1 WHERE archive_time > 1 AND EXISTS (SELECT 1 FROM copy_counts)"};
}

Result<> record_unlisted_files(Database& database, const StoreTable& locations, const CatalogState& state) {
  constexpr std::size_t kPageSize = 1000;
  ASSIGN_OR_RETURN(const auto rows, database.read_rows({"SELECT DISTINCT store_id FROM journal_gaps"}));
  for (const SqlRow& row : rows) {
    if (!state.stores.at(row[0].get_unsigned()).is_in_service()) continue;
    BlobStore& store = *locations[row[0].get_unsigned()].store;
    ASSIGN_OR_RETURN(const auto tenants, store.list_tenants());
    for (const std::string& tenant : tenants) {
      if (!validate_tenant_name(tenant)) continue;
      // A tenant can make its directory unreadable, which must not stop the recovery. The gap is reported anyway.
      std::vector<std::string> file_ids = store.list_releases(tenant).value_or(std::vector<std::string>());
      std::erase_if(file_ids, [](const std::string& id) { return !validate_file_id(id); });
      while (!file_ids.empty()) {
        Statements insertions;
        for (; !file_ids.empty() && insertions.size() < kPageSize; file_ids.pop_back()) {
          insertions.push_back(
              {"INSERT INTO unlisted_files SELECT $1, $2, $3 WHERE NOT EXISTS (SELECT 1 FROM files"
               " WHERE tenant = $1 AND file_id = $2 AND outcome <> 'lost') ON CONFLICT DO NOTHING",
               {tenant, file_ids.back(), row[0]}});
        }
        RETURN_IF_ERROR(write_in_epoch(database, state.epoch, std::move(insertions)));
      }
    }
  }
  return {};
}

Result<LossReport> read_losses(Database& database, std::uint64_t file_number, std::size_t max_count) {
  ASSIGN_OR_RETURN(
      const StatementResults results,
      database.run_read(
          {{fmt::format(
                "SELECT files.file_number, tenant, file_id, name, size, satellite, store_id FROM missing_files AS "
                "missing"
                " CROSS JOIN files WHERE files.file_number = missing.file_number AND missing.file_number > $1"
                " AND outcome <> 'lost' AND entry_number <> 0 AND {} IS NULL ORDER BY missing.file_number LIMIT $2",
                kCopyColumn),
            {file_number, max_count}},
           {"SELECT location, entry_key FROM journal_gaps JOIN stores USING (store_id) ORDER BY 1, 2 LIMIT 10000"},
           {"SELECT 1 FROM stores JOIN sessions USING (store_id) WHERE archive_time = 0"
            " AND (stores.state = 'lost' OR session_id / $1 < adoption_epoch) LIMIT 1",
            {std::uint64_t{1} << kSessionSequenceBits}},
           // The copies of a restored or lost store's files have yet to be checked.
           {"SELECT 1 FROM copies WHERE due_time = 0 AND state = 'degraded' LIMIT 1"},
           {"SELECT tenant || '/' || file_id FROM unlisted_files AS unlisted WHERE NOT EXISTS (SELECT 1 FROM files"
            " WHERE tenant = unlisted.tenant AND file_id = unlisted.file_id AND outcome <> 'lost') ORDER BY 1 LIMIT "
            "100000"}}));
  LossReport report{.is_complete = results[2].rows.empty() && results[3].rows.empty()};
  for (const SqlRow& row : results[0].rows) {
    report.files.push_back({row[0].get_unsigned(),
                            {row[1].get_text(), row[2].get_text()},
                            row[3].get_text(),
                            row[4].get_unsigned(),
                            row[5].get_text(),
                            row[6].get_unsigned()});
  }
  for (const SqlRow& row : results[1].rows)
    report.journal_gaps.push_back(fmt::format("{}/{}/{}", row[0].get_text(), kStoreStateDirectory, row[1].get_text()));
  for (const SqlRow& row : results[4].rows) report.unlisted_files.push_back(row[0].get_text());
  return report;
}

}  // namespace crossflow
