// The part of Recovery that accepts a restored, lost or replaced catalog or store on an operator's word.
#include <thread>

#include "ground/catalog/archives.hpp"
#include "ground/catalog/copy_rows.hpp"
#include "ground/catalog/recovery.hpp"
#include "ground/catalog/session_closer.hpp"

namespace crossflow {
namespace {

bool may_have_single_copies(const CopyCounts& counts) {
  return counts.empty() || std::ranges::any_of(counts, [](const auto& entry) { return entry.second < 2; });
}

/// Records a gap for each session of a lost store whose last receipt the catalog lacks. The import of an archive
/// removes it. Otherwise the session's row gets an archive with the gap, which a later rebuild reads.
void add_lost_heads(std::size_t store_index, const KnownStores& known, Statements& statements) {
  for (const auto& [identity, heads] : known) {
    if (identity.index != store_index || identity.count != kMaxStoreCount) continue;
    for (const auto& [session, number] : heads) {
      statements.push_back(make_session_fence(session, store_index));
      statements.push_back(
          {"INSERT INTO journal_gaps SELECT $1, session_id, store_id FROM sessions"
           " WHERE session_id = $2 AND last_batch_entry < $3 ON CONFLICT DO NOTHING",
           {get_entry_key(session, number), get_session_id(session), number}});
    }
  }
}

}  // namespace

auto Recovery::read_epoch_records(const CatalogState& state, std::optional<std::size_t> lost_index)
    -> Result<RecordedStores> {
  RecordedStores recorded{.rows = state.stores, .copy_counts = state.copy_counts};
  locations_.set_stores(recorded.rows);
  std::uint64_t epoch = state.epoch;
  std::vector<Result<std::optional<EpochRecord>>> results;
  const auto is_in_service = [&](std::size_t index) {
    return index != lost_index && (index >= recorded.rows.size() || recorded.rows[index].is_in_service());
  };
  for (std::size_t index = 0; index < locations_.size(); ++index) {
    const auto& record =
        results.emplace_back(is_in_service(index) ? read_latest_epoch_record(*locations_[index].store) : std::nullopt);
    if (!record || !*record || (*record)->epoch <= epoch) continue;
    if (!state.stores.empty() && (*record)->stores[0].identity.lineage_id != state.stores[0].identity.lineage_id &&
        (*record)->stores[0].adoption_epoch <= state.stores[0].adoption_epoch)
      continue;  // It belongs to another fleet.
    // The latest record tells which stores have been added or retired.
    epoch = (*record)->epoch;
    recorded.copy_counts = (*record)->copy_counts;
    recorded.rows.resize(std::max(recorded.rows.size(), (*record)->stores.size()));
    std::ranges::copy((*record)->stores, recorded.rows.begin());
    locations_.set_stores(recorded.rows);
  }
  for (std::size_t index = 0; index < locations_.size(); ++index) {
    if (!results[index] && is_in_service(index)) {
      return make_error(results[index].error().code, "store {}: {}", locations_[index].store->get_location(),
                        results[index].error().message);
    }
    recorded.records.push_back(is_in_service(index) ? *results[index] : std::nullopt);
  }
  if (!lost_index) return recorded;
  if (*lost_index >= recorded.rows.size())
    return make_error(ErrorCode::InvalidArgument, "index is {}, but the other stores and the catalog list {} stores",
                      *lost_index, recorded.rows.size());
  StoreRow& row = recorded.rows[*lost_index];
  if (row.is_in_service() && read_latest_epoch_record(*locations_[*lost_index].store).value_or(std::nullopt))
    return make_error(ErrorCode::Conflict, "store {} works, so omit --lost", row.location);
  if (row.is_in_service()) row.use = StoreUse::Lost;
  return recorded;
}

Result<std::vector<std::size_t>> Recovery::adopt_stores(std::optional<std::size_t> store_index, bool may_create,
                                                        std::optional<std::size_t> lost_index, const KnownStores& known,
                                                        WallTime now, Duration challenge_duration) {
  ASSIGN_OR_RETURN(const CatalogState stored_state, read_state());
  ASSIGN_OR_RETURN(const auto sessions, database_.read_rows({"SELECT 1 FROM sessions LIMIT 1"}));
  // A node without any memory can have created this catalog together with a store in an empty mount point.
  CatalogState state = stored_state;
  if (sessions.empty() && !std::ranges::all_of(state.stores, [&](const StoreRow& row) {
        return check_identity(known, row.identity).has_value();
      }))
    state = {};
  ASSIGN_OR_RETURN(const RecordedStores recorded, read_epoch_records(state, lost_index));
  std::uint64_t epoch = stored_state.epoch + 1;
  Statements statements{make_loss_statement(), make_mirror_check()};
  for (const std::optional<EpochRecord>& record : recorded.records) {
    if (!record) continue;
    epoch = std::max(epoch, record->epoch + 1);
    statements.push_back({"INSERT INTO epochs VALUES ($1, $2) ON CONFLICT DO NOTHING", {record->epoch, record->nonce}});
  }
  for (const auto& [identity, heads] : known) {
    if (identity.count != kMaxStoreCount) continue;
    for (const auto& [session, number] : heads) epoch = std::max(epoch, get_session_epoch(get_session_id(session)) + 1);
  }
  // A catalog that has been restored since this one's epoch has given its cursors other sequence numbers.
  if (std::ranges::any_of(recorded.records,
                          [&](const auto& record) { return record && record->loss_epoch > state.epoch; }))
    statements.push_back(
        {"INSERT INTO cursor_limits SELECT tenant, $1, 0 FROM tenants WHERE TRUE ON CONFLICT DO NOTHING", {epoch}});
  CatalogState adopted{.epoch = stored_state.epoch, .copy_counts = recorded.copy_counts};
  std::vector<std::size_t> faulty_indices;
  std::map<std::size_t, std::string> missing_entries;
  for (std::size_t index = 0; index < locations_.size(); ++index) {
    if (index < recorded.rows.size() && !recorded.rows[index].is_in_service()) {
      adopted.stores.push_back(recorded.rows[index]);
      // A restored catalog can precede the store's loss or retirement.
      if (index < state.stores.size() && state.stores[index].is_in_service()) add_store_loss(index, statements);
      continue;
    }
    const std::string location = locations_[index].store->get_location();
    const std::optional<EpochRecord>& record = recorded.records[index];
    std::string missing_entry;
    const Result<StoreRow> row = adopt_store(state, index, record, epoch, may_create, known, now, missing_entry);
    if (!row) return make_error(row.error().code, "store {}: {}", location, row.error().message);
    if (row->adoption_epoch == epoch && store_index.value_or(index) != index)
      return make_error(ErrorCode::Conflict, "store {} needs an adoption too, so omit the index", location);
    adopted.stores.push_back(*row);
    if (index < recorded.rows.size()) adopted.stores.back().use = recorded.rows[index].use;
    // The record's writer may have crashed before its sync. A power loss would then look like a restore.
    if (record) RETURN_IF_ERROR(locations_[index].store->sync_records(kEpochArea));
    // If the store vanishes before its recovery, its empty mount point must not pass for a new store.
    if (record) adopted.stores.back().recorded_epoch = record->epoch;
    if (row->adoption_epoch == epoch) RETURN_IF_ERROR(add_loss_statements(index, known, statements));
    if (row->adoption_epoch == epoch || index >= state.stores.size() || !is_own_catalog(state, known) ||
        !check_store_and_heads(state.stores[index], {})) {
      faulty_indices.push_back(index);
      missing_entries[index] = missing_entry;
    }
  }
  if (lost_index && *lost_index < state.stores.size() && state.stores[*lost_index].is_in_service())
    missing_entries[*lost_index] = "";
  if (lost_index && may_have_single_copies(recorded.copy_counts)) add_lost_heads(*lost_index, known, statements);
  if (missing_entries.empty()) return faulty_indices;
  for (const StoreRow& row : adopted.stores) {
    if (!row.is_in_service())
      statements.push_back(make_archive_move(row.identity.index, find_active_store(adopted).value_or(0)));
  }
  RETURN_IF_ERROR(challenge_stores(stored_state, missing_entries, recorded.records, challenge_duration));
  RETURN_IF_ERROR(start_epoch(adopted, epoch, std::move(statements)));
  return faulty_indices;
}

Result<> Recovery::add_loss_statements(std::size_t store_index, const KnownStores& known, Statements& statements) {
  statements.push_back(make_archive_move(store_index, store_index));
  statements.push_back(make_copy_invalidation(store_index, /*is_loss=*/true));
  // If the catalog has lost the end of a session too, only the fleet knows of it.
  for (const auto& [identity, heads] : known) {
    if (identity.index != store_index || identity.count != kMaxStoreCount) continue;
    for (const auto& [session, number] : heads) {
      const Result<> result = check_batch_entry(*locations_[store_index].store, session, number);
      RETURN_IF_ERROR(ignore_error(ErrorCode::Conflict, result));
      ASSIGN_OR_RETURN(const auto rows,
                       database_.read_rows({"SELECT 1 FROM sessions WHERE session_id = $1 AND last_batch_entry >= $2",
                                            {get_session_id(session), number}}));
      if (!result && rows.empty())
        statements.push_back(make_gap_insertion(get_entry_key(session, number), session, store_index));
    }
  }
  return {};
}

/// The fault may be this node's alone. Another node then shares either its catalog or its store, and answers there.
Result<> Recovery::challenge_stores(const CatalogState& state,
                                    const std::map<std::size_t, std::string>& missing_entries,
                                    std::span<const std::optional<EpochRecord>> records, Duration duration) {
  if (duration == Duration()) return {};
  for (const auto& [index, key] : missing_entries) {
    RETURN_IF_ERROR(database_.run_write(
        {{"UPDATE stores SET is_challenged = 1, challenged_entry = $2 WHERE store_id = $1", {index, key}}}));
    if (records[index]) RETURN_IF_ERROR(locations_[index].store->replace_record(kChallengeKey, key));
  }
  std::this_thread::sleep_for(duration);
  ASSIGN_OR_RETURN(const CatalogState later_state, read_state());
  if (later_state.epoch != state.epoch || later_state.stores.size() != state.stores.size())
    return make_error(ErrorCode::Unavailable, "the catalog has changed during the adoption");
  for (const auto& [index, key] : missing_entries) {
    BlobStore& store = *locations_[index].store;
    ASSIGN_OR_RETURN(const bool has_record, records[index] ? store.has_record(kChallengeKey) : true);
    if (has_record && (index >= state.stores.size() || later_state.stores[index].is_challenged)) continue;
    return make_error(
        ErrorCode::Conflict,
        "another running ground node uses store {}. Give this node the same catalog and volume, or stop that one",
        store.get_location());
  }
  return {};
}

Result<StoreRow> Recovery::adopt_store(const CatalogState& state, std::size_t store_index,
                                       const std::optional<EpochRecord>& record, std::uint64_t epoch, bool may_create,
                                       const KnownStores& known, WallTime now, std::string& missing_entry) {
  BlobStore& store = *locations_[store_index].store;
  const bool is_listed = store_index < state.stores.size();
  const StoreRow new_row = draw_store_row(store_index, now);
  StoreRow row = is_listed ? state.stores[store_index] : new_row;
  if (record) {
    const StoreRow& recorded_row = record->stores[record->store_index];
    // The sessions of another fleet could have the IDs of this catalog's.
    if (record->store_index != store_index ||
        (is_listed && recorded_row.identity.lineage_id != row.identity.lineage_id))
      return make_error(ErrorCode::Conflict, "it is another store than the catalog's store {}", store_index + 1);
    if (!is_listed || recorded_row.adoption_epoch > row.adoption_epoch) row = recorded_row;
  }
  ASSIGN_OR_RETURN(const bool has_store, has_catalog_store(store));
  // A volume that has just been mounted would otherwise get a new identity, as after a restore.
  if (!record && has_store && read_latest_epoch_record(store).value_or(std::nullopt))
    return make_error(ErrorCode::Unavailable, "it has appeared during the adoption");
  ASSIGN_OR_RETURN(const auto sessions, list_sessions(store));
  // A node without any memory can have created a store in an empty mount point.
  if ((!has_store || (sessions.empty() && !check_identity(known, row.identity))) && !may_create) {
    return make_error(
        ErrorCode::Conflict,
        "it is empty. If it is new, or the fleet's store is lost for good, repeat the command with --create");
  }
  if (const auto& authorize_creation = locations_[store_index].authorize_creation; !has_store && authorize_creation)
    RETURN_IF_ERROR(authorize_creation(/*is_adoption=*/true));
  row.location = new_row.location;
  if (record && record->epoch >= row.recorded_epoch && check_identity(known, row.identity)) {
    ASSIGN_OR_RETURN(missing_entry, find_journal_gap(row, known));
    if (missing_entry.empty()) return row;
  }

  StoreIdentity identity = new_row.identity;
  identity.generation = row.identity.generation + 1;
  identity.lineage_id = row.identity.lineage_id;
  for (const auto& [other, heads] : known) {
    identity.generation = std::max(identity.generation, other.generation + 1);
    // Only a lineage that the fleet knows lets the new identity replace the old one.
    if (are_competing(identity, other)) identity.lineage_id = other.lineage_id;
  }
  return StoreRow{.identity = identity, .location = row.location, .adoption_epoch = epoch};
}

Result<std::string> Recovery::find_journal_gap(const StoreRow& row, const KnownStores& known) {
  BlobStore& store = *locations_[row.identity.index].store;
  HistoryHeads heads = known.contains(row.identity) ? known.at(row.identity) : HistoryHeads();
  for (const auto& [session, number] : heads) {
    const Result<> result = check_batch_entry(store, session, number);
    if (!result) return ignore_error(ErrorCode::Conflict, result).map([&] { return get_entry_key(session, number); });
  }
  ASSIGN_OR_RETURN(const auto rows, database_.read_rows({"SELECT node_id, session_id, nonce, last_entry FROM sessions"
                                                         " WHERE store_id = $1",
                                                         {row.identity.index}}));
  HistoryHeads last_entries;
  for (const SqlRow& session : rows) last_entries[parse_session_name(session)] = session[3].get_unsigned();
  ASSIGN_OR_RETURN(const auto archived_sessions, list_sessions(store, kArchiveArea));
  for (const SessionName& session : archived_sessions) {
    const auto archive =
        last_entries.contains(session) ? std::nullopt : read_archive(store, session).value_or(std::nullopt);
    if (archive && archive->archived_store_index == row.identity.index) last_entries[session] = archive->last_entry;
  }
  for (const auto& [session, number] : last_entries) heads[session] = std::max(heads[session], number);
  ASSIGN_OR_RETURN(const auto sessions, list_sessions(store));
  for (const SessionName& session : sessions) heads.try_emplace(session);
  for (const auto& [session, number] : heads) {
    if (row.may_lack_session(get_session_id(session))) continue;
    ASSIGN_OR_RETURN(std::string key, find_missing_entry(store, session, number));
    if (!key.empty()) return key;
  }
  return std::string();
}

}  // namespace crossflow
