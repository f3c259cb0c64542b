#include "ground/catalog/recovery.hpp"

#include <thread>
#include <tuple>
#include <utility>

#include "ground/catalog/archives.hpp"
#include "ground/catalog/copy_rows.hpp"
#include "ground/catalog/file_rows.hpp"
#include "ground/catalog/operations_backup.hpp"
#include "ground/catalog/session_closer.hpp"
#include "ground/database/schema.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxStoreThreadCount = 8;
/// The recovery of a complete catalog skips a store that needs longer for its epoch record.
constexpr Duration kProbeTimeout = 3s;
/// The value of catalog_state.loss_epoch once the current epoch is recovered.
constexpr char kLossEpochSql[] =
    "CASE WHEN epoch = 1 OR complete_history_id = get_history_id() THEN loss_epoch ELSE epoch END";

Result<> import_store(Database& database, const CatalogLocation& location, const CatalogState& state,
                      std::size_t store_index) {
  BlobStore& store = *location.store;
  const std::uint64_t end_session_id = state.epoch << kSessionSequenceBits;
  ASSIGN_OR_RETURN(const StatementResults results,
                   database.run_read({{"SELECT 1 FROM stores WHERE store_id = $1 AND imported_epoch < $2",
                                       {store_index, state.epoch}},
                                      {"SELECT node_id, session_id, nonce, state FROM sessions WHERE session_id < $2"
                                       " AND (state = 'closed' OR store_id = $1)",
                                       {store_index, end_session_id}}}));
  if (results[0].rows.empty()) return {};
  RETURN_IF_ERROR(record_epoch(database, location, state, store_index));
  // In the order of their IDs, so that a rebuilt release log is roughly in the order of time.
  std::map<std::uint64_t, SessionName> sessions;
  std::map<std::uint64_t, SessionName> archives;
  for (const auto& [area, names] : {std::pair(kJournalArea, &sessions), std::pair(kArchiveArea, &archives)}) {
    ASSIGN_OR_RETURN(const auto listed_sessions, list_sessions(store, area));
    for (const SessionName& session : listed_sessions) {
      if (get_session_id(session) < end_session_id) (*names)[get_session_id(session)] = session;
    }
  }
  for (const SqlRow& row : results[1].rows) {
    const std::uint64_t id = row[1].get_unsigned();
    sessions[id] = parse_session_name(row);
    if (row[3] != "fenced") sessions.erase(id);
    if (row[3] == "closed") archives.erase(id);
  }
  SessionCloser closer(database, store, state.stores[store_index], state.epoch);
  for (const auto& [id, session] : archives) RETURN_IF_ERROR(closer.import_archive(session));
  for (const auto& [id, session] : sessions) RETURN_IF_ERROR(closer.import_session(session));
  return write_in_epoch(database, state.epoch,
                        {{"UPDATE stores SET imported_epoch = $1 WHERE store_id = $2", {state.epoch, store_index}}});
}

Result<> close_earlier_sessions(Database& database, BlobStore& store, const CatalogState& state,
                                std::size_t store_index) {
  SessionCloser closer(database, store, state.stores[store_index], state.epoch);
  ASSIGN_OR_RETURN(const auto rows,
                   database.read_rows({"SELECT node_id, session_id, nonce FROM sessions"
                                       " WHERE store_id = $1 AND state <> 'closed' AND session_id < $2",
                                       {store_index, state.epoch << kSessionSequenceBits}}));
  for (const SqlRow& row : rows) RETURN_IF_ERROR(closer.close_session(parse_session_name(row)));
  return {};
}

/// Gives up the sessions of lost and retired stores. It follows the import, because another store may have an archive.
Result<> close_sessions_without_store(Database& database, const CatalogState& state) {
  if (std::ranges::all_of(state.stores, &StoreRow::is_in_service)) return {};
  constexpr char kCondition[] =
      "WHERE state <> 'closed' AND store_id IN (SELECT store_id FROM stores WHERE stores.state IN ('lost', 'retired'))";
  return write_in_epoch(
      database, state.epoch,
      {{fmt::format("DELETE FROM claims WHERE session_id IN (SELECT session_id FROM sessions {})", kCondition)},
       {fmt::format("UPDATE sessions SET state = 'closed' {}", kCondition)}});
}

/// A check reads only the latest entries, so this node objects only if it has the one that the adoption misses.
Result<> answer_challenges(Database& database, BlobStore& store, const StoreRow& row, const EpochRecord& record) {
  const auto may_object = [&](const std::string& key) {
    return key.empty() ||
           store.read_record(key).map([](const auto& text) { return text && has_valid_checksum(*text); }) != false;
  };
  if (record.is_challenged) {
    ASSIGN_OR_RETURN(const auto key, store.read_record(kChallengeKey));
    if (key && may_object(*key)) RETURN_IF_ERROR(store.remove_record(kChallengeKey));
  }
  if (!row.is_challenged) return {};
  const std::vector<SqlValue> index{row.identity.index};
  ASSIGN_OR_RETURN(const auto keys,
                   database.read_rows({"SELECT challenged_entry FROM stores WHERE store_id = $1", index}));
  if (keys.empty() || may_object(keys[0][0].get_text()))
    RETURN_IF_ERROR(database.run_write({{"UPDATE stores SET is_challenged = 0 WHERE store_id = $1", index}}));
  return {};
}

}  // namespace

Result<> check_identity(const KnownStores& known, const StoreIdentity& identity) {
  if (check_store_identity(known, identity)) return {};
  if (std::ranges::any_of(known, [](const auto& entry) { return entry.first.count != kMaxStoreCount; }))
    return make_error(ErrorCode::Conflict, "the fleet delivers into a store that has no catalog");
  return check_store_identity(known, identity);
}

Result<> check_store(Database& database, BlobStore& store, const StoreRow& row, std::optional<EntryName>& latest_entry,
                     bool answers_challenge) {
  const StoreIdentity& identity = row.identity;
  ASSIGN_OR_RETURN(const auto record, read_latest_epoch_record(store));
  if (!record && row.recorded_epoch == 0) return {};
  if (!record) return make_error(ErrorCode::Conflict, "it holds no delivery store, but the catalog has used one there");
  if (record->store_index != identity.index) {
    return make_error(ErrorCode::Conflict, "it was created as store {}, but is listed as store {}",
                      record->store_index + 1, identity.index + 1);
  }
  // A rollback removes the newest entries first.
  ASSIGN_OR_RETURN(
      const StatementResults results,
      database.run_read({{"SELECT 1 FROM epochs WHERE epoch = $1 AND nonce = $2", {record->epoch, record->nonce}},
                         {"SELECT node_id, session_id, nonce, last_entry FROM sessions WHERE store_id = $1"
                          " AND last_batch_entry > 0 ORDER BY update_number DESC LIMIT 2",
                          {identity.index}},
                         {"SELECT node_id, session_id, nonce, last_entry FROM sessions WHERE store_id = $1"
                          " AND state <> 'closed' AND state = 'fenced' AND last_entry > 0 ORDER BY session_id LIMIT 2",
                          {identity.index}},
                         // A restore can remove only the closure of a recent session without a batch.
                         {"SELECT node_id, session_id, nonce, last_entry FROM (SELECT * FROM sessions"
                          " WHERE store_id = $1 AND last_entry > 0 ORDER BY update_number DESC LIMIT 8) AS recent"
                          " WHERE last_batch_entry = 0 ORDER BY update_number DESC LIMIT 1",
                          {identity.index}}}));
  const StoreIdentity& stored_identity = record->stores[identity.index].identity;
  if (record->epoch >= row.adoption_epoch && stored_identity != identity &&
      stored_identity.lineage_id != identity.lineage_id)
    return make_error(ErrorCode::Conflict, "it is not the store {:016x} that the catalog names", identity.id);
  if (results[0].rows.empty()) {
    database.refresh_primary();
    // A superseded catalog must neither answer queries nor commit into the stores that lack the later record.
    std::ignore =
        database.run_write({{"UPDATE catalog_state SET is_recovered = 0, incarnation = '', complete_history_id = ''"
                             " WHERE epoch <= $1"
                             " AND incarnation <> '' AND NOT EXISTS"
                             " (SELECT 1 FROM epochs WHERE epoch = $1 AND nonce = $2)",
                             {record->epoch, record->nonce}}});
    return make_error(ErrorCode::Conflict, "it has been used with another catalog than {}, or with a later state of it",
                      database.get_name());
  }
  if (record->epoch < row.recorded_epoch)
    return make_error(ErrorCode::Conflict, "it is restored: its epoch is {}, expected {}", record->epoch,
                      row.recorded_epoch);
  std::vector<EntryName> entries;
  // A session that has lost an entry stays fenced, while others can become more recent.
  for (const StatementResult& result : std::span(results).subspan(1)) {
    for (const SqlRow& session : result.rows)
      entries.push_back({parse_session_name(session), session[3].get_unsigned()});
  }
  // The entries that other nodes have added since a restore must not hide it.
  if (latest_entry && std::ranges::count(entries, *latest_entry) == 0) entries.push_back(*latest_entry);
  std::erase_if(entries, [&](const EntryName& entry) { return row.may_lack_session(get_session_id(entry.session)); });
  for (const EntryName& entry : entries) RETURN_IF_ERROR(check_entry(store, entry.session, entry.number));
  if (!entries.empty()) latest_entry = entries.front();
  if (!answers_challenge) return {};
  store.refresh_copy_id();
  return answer_challenges(database, store, row, *record);
}

Result<> record_epoch(Database& database, const CatalogLocation& location, const CatalogState& state,
                      std::size_t store_index) {
  ASSIGN_OR_RETURN(
      const auto rows,
      database.read_rows(
          {fmt::format("SELECT nonce, (SELECT {} FROM catalog_state) FROM epochs WHERE epoch = $1", kLossEpochSql),
           {state.epoch}}));
  if (rows.empty()) return make_error(ErrorCode::Unavailable, "the catalog has lost epoch {}", state.epoch);
  const EpochRecord record{state.epoch, rows[0][0].get_unsigned(), state.stores,
                           store_index, rows[0][1].get_unsigned(), state.copy_counts};
  const bool may_create = state.stores[store_index].recorded_epoch == 0;
  RETURN_IF_ERROR(write_epoch_record(*location.store, record, get_catalog_pointer(database, location), may_create));
  return write_in_epoch(database, state.epoch,
                        {{"UPDATE stores SET recorded_epoch = $1 WHERE store_id = $2", {state.epoch, store_index}}});
}

Result<> recover_skipped_store(Database& database, const CatalogLocation& location, const CatalogState& state,
                               std::size_t store_index) {
  RETURN_IF_ERROR(import_store(database, location, state, store_index));
  return close_earlier_sessions(database, *location.store, state, store_index);
}

Result<CatalogState> Recovery::open_catalog(const KnownStores& known, WallTime now) {
  ASSIGN_OR_RETURN(CatalogState state, read_state());
  if (state.stores.empty()) {
    const Result<> registration = register_new_stores(known, now);
    ASSIGN_OR_RETURN(state, read_state());
    if (state.stores.empty()) RETURN_IF_ERROR(registration);
  }
  // A restored or promoted catalog must answer no query, also while one of the errors below delays its recovery.
  if (state.is_recovered && !state.is_complete && is_own_catalog(state, known)) {
    RETURN_IF_ERROR(database_.run_write(
        {{"UPDATE catalog_state SET is_recovered = 0 WHERE complete_history_id <> get_history_id()"}}));
  }
  if (state.stores.size() < locations_.get_configured_count()) {
    return make_error(ErrorCode::Conflict,
                      "store.locations has {} entries, but the catalog lists {} stores; remove a new entry, and "
                      "run 'crossflow store add' instead",
                      locations_.get_configured_count(), state.stores.size());
  }
  if (!is_own_catalog(state, known))
    return make_error(ErrorCode::Conflict, "no ground node of this fleet has used the catalog {}",
                      database_.get_name());
  locations_.set_stores(state.stores);
  for (const StoreRow& row : state.stores) {
    if (const Result<> result = check_identity(known, row.identity); !result) {
      database_.refresh_primary();
      // A node without memory has created this catalog, which must not answer queries for the fleet's.
      std::ignore =
          database_.run_write({{"UPDATE catalog_state SET is_recovered = 0 WHERE is_recovered = 1"
                                " AND NOT EXISTS (SELECT 1 FROM sessions)"}});
      return make_error(ErrorCode::Conflict, "store {}: {}", row.location, result.error().message);
    }
  }
  for (const auto& [identity, heads] : known) {
    if (identity.index >= state.stores.size() && !heads.empty())
      return make_error(ErrorCode::Conflict, "the fleet delivers into store {}, which the catalog lacks",
                        identity.index + 1);
  }
  ASSIGN_OR_RETURN(const KnownStores unknown_heads, find_unknown_heads(state, known));
  const bool needs_epoch =
      !state.has_same_incarnation || ((state.is_recovered || state.is_complete) && !unknown_heads.empty());
  if (state.is_recovered && !needs_epoch) return state;

  // Otherwise a superseded catalog would take the stores back.
  std::atomic<bool> is_complete = state.is_complete && unknown_heads.empty();
  BatchResults checks = check_stores(state, unknown_heads, /*has_timeout=*/is_complete);
  // A copy over the file, or the rollback of its volume, keeps the history's ID.
  const auto check_backup = [&](std::size_t index) -> Result<> {
    if (!is_complete) return {};
    ASSIGN_OR_RETURN(const bool is_later, has_later_backup(database_, *locations_[index].store));
    if (is_later) is_complete = false;
    return {};
  };
  checks = visit_stores(state, check_backup, checks);
  if (Result<> result = checks.get_first_failure(); !result) {
    ASSIGN_OR_RETURN(const CatalogState checked_state, read_state());
    const bool may_skip = has_working_store(state, checks) && state.epoch > 0 && unknown_heads.empty();
    if (may_skip && !is_complete) {
      result.error().message +=
          ". The catalog was restored or promoted, so it needs every store; if it has lost no "
          "transaction, 'crossflow store skip' continues without the failed ones";
    }
    if (!may_skip || !is_complete || !checked_state.is_complete) RETURN_IF_ERROR(result);
  }
  if (needs_epoch) {
    for (StoreRow& row : state.stores) {
      if (row.is_in_service() && checks[row.identity.index])
        row.location = locations_[row.identity.index].store->get_location();
    }
    RETURN_IF_ERROR(
        start_epoch(state, state.epoch + 1, is_complete ? Statements() : Statements{make_loss_statement()}));
    ASSIGN_OR_RETURN(state, read_state());
  }
  // Another process can have added a store meanwhile.
  const bool may_finish = !state.is_recovered && state.stores.size() == locations_.size();
  const Result<> result = may_finish ? finish_epoch(state, std::move(checks)) : Result<>();
  const std::uint64_t epoch = state.epoch;
  ASSIGN_OR_RETURN(state, read_state());
  if (state.epoch == epoch && state.is_recovered && state.has_same_incarnation &&
      state.stores.size() == locations_.size())
    return state;
  RETURN_IF_ERROR(result);
  return make_error(ErrorCode::Unavailable, "the catalog has changed during its recovery");
}

bool Recovery::is_own_catalog(const CatalogState& state, const KnownStores& known) const {
  return state.fleet_id.empty() || state.fleet_id == fleet_id_ ||
         std::ranges::any_of(state.stores, [&](const StoreRow& row) { return known.contains(row.identity); });
}

Statement Recovery::make_loss_statement() { return {"UPDATE catalog_state SET complete_history_id = ''"}; }

Result<CatalogState> Recovery::read_state() {
  if (verified_claim_number_ == 0) RETURN_IF_ERROR(create_schema(database_));
  Result<CatalogState> state = read_catalog_state(database_);
  if (!state || !state->has_same_incarnation || state->claim_number < verified_claim_number_) verified_heads_.clear();
  verified_claim_number_ = state ? state->claim_number : 0;
  return state;
}

StoreRow Recovery::draw_store_row(std::size_t index, WallTime now) {
  const std::uint64_t id = random_();
  // A creation time of 0 has its own meaning.
  const std::uint64_t time_ms = std::max<std::int64_t>(1, now.time_since_epoch() / 1ms);
  return {.identity = {static_cast<std::uint32_t>(index), kMaxStoreCount, /*generation=*/0, time_ms, id, id},
          .location = locations_[index].store->get_location()};
}

Result<> Recovery::check_new_stores(const KnownStores& known, WallTime now) {
  locations_.set_stores({});
  CatalogState state;
  for (std::size_t index = 0; index < locations_.size(); ++index) state.stores.push_back(draw_store_row(index, now));
  const auto check_vacancy = [&](std::size_t index) -> Result<> {
    BlobStore& store = *locations_[index].store;
    ASSIGN_OR_RETURN(const auto record, read_latest_epoch_record(store));
    if (!record) return {};
    return make_error(ErrorCode::Conflict,
                      "its catalog is {}, which is absent here, empty or another fleet's. All ground nodes must share "
                      "one catalog: on several machines, set store.catalog to a PostgreSQL URI. If that catalog is "
                      "lost, an adoption rebuilds it from the stores",
                      read_catalog_pointer(store).value_or(std::nullopt).value_or("unknown"));
  };
  const auto authorize_store = [&](std::size_t index) -> Result<> {
    RETURN_IF_ERROR(check_identity(known, state.stores[index].identity));
    const auto& authorize_creation = locations_[index].authorize_creation;
    return authorize_creation ? authorize_creation(/*is_adoption=*/false) : Result<>();
  };
  RETURN_IF_ERROR(visit_stores(state, check_vacancy).get_first_failure());
  return visit_stores(state, authorize_store).get_first_failure();
}

Result<> Recovery::register_new_stores(const KnownStores& known, WallTime now) {
  RETURN_IF_ERROR(check_new_stores(known, now));
  Statements statements{make_assertion("NOT EXISTS (SELECT 1 FROM stores)")};
  for (std::size_t index = 0; index < locations_.size(); ++index)
    statements.push_back(make_store_update(draw_store_row(index, now)));
  RETURN_IF_ERROR(database_.run_write(statements));
  return {};
}

Result<KnownStores> Recovery::find_unknown_heads(const CatalogState& state, const KnownStores& known) {
  KnownStores heads = subtract_known_stores(known, verified_heads_);
  std::erase_if(heads, [&](const auto& entry) {
    const std::size_t index = entry.first.index;
    return entry.second.empty() || index >= state.stores.size() || state.stores[index].identity != entry.first ||
           !state.stores[index].is_in_service();
  });
  if (heads.empty()) return heads;
  // Most changed heads are those of open sessions, which one statement covers.
  Statements statements{{"SELECT node_id, session_id, nonce, last_batch_entry FROM sessions WHERE state <> 'closed'"}};
  for (int pass = 0; pass < 2 && !heads.empty(); ++pass) {
    ASSIGN_OR_RETURN(const StatementResults results, database_.run_read(std::exchange(statements, {})));
    HistoryHeads last_entries;
    for (const StatementResult& result : results) {
      for (const SqlRow& row : result.rows) last_entries[parse_session_name(row)] = row[3].get_unsigned();
    }
    for (auto& [identity, store_heads] : heads) {
      const auto is_recorded = [&](const auto& head) { return head.second <= last_entries[head.first]; };
      store_heads.erase(std::remove_if(store_heads.begin(), store_heads.end(), is_recorded), store_heads.end());
      for (const auto& [session, number] : store_heads) {
        statements.push_back({"SELECT node_id, session_id, nonce, last_batch_entry FROM sessions WHERE session_id = $1",
                              {get_session_id(session)}});
      }
    }
    std::erase_if(heads, [](const auto& entry) { return entry.second.empty(); });
  }
  if (heads.empty()) verified_heads_ = known;
  return heads;
}

Result<> Recovery::check_store_and_heads(const StoreRow& row, const KnownStores& heads) {
  BlobStore& store = *locations_[row.identity.index].store;
  std::optional<EntryName> latest_entry;
  RETURN_IF_ERROR(check_store(database_, store, row, latest_entry));
  if (!heads.contains(row.identity)) return {};
  for (const auto& [session, number] : heads.at(row.identity))
    RETURN_IF_ERROR(check_batch_entry(store, session, number));
  return {};
}

Result<> Recovery::start_epoch(const CatalogState& state, std::uint64_t epoch, Statements statements) {
  statements.insert(
      statements.end(),
      {make_assertion("SELECT epoch = $1 FROM catalog_state", {state.epoch}),
       {"UPDATE catalog_state SET epoch = $1, incarnation = get_incarnation(), is_recovered = 0, claim_number = $2,"
        " fleet_id = $3",
        {epoch, epoch << kClaimSequenceBits, fleet_id_}},
       {"INSERT INTO epochs VALUES ($1, $2)", {epoch, random_()}},
       {"UPDATE sessions SET state = 'fenced' WHERE state <> 'closed'"},
       {"INSERT INTO cursor_limits SELECT tenant, $1,"
        " (SELECT COALESCE(MAX(sequence), 0) FROM releases WHERE releases.tenant = tenants.tenant) FROM tenants"
        " WHERE TRUE ON CONFLICT DO NOTHING",
        {epoch}}});
  for (const StoreRow& row : state.stores) statements.push_back(make_store_update(row));
  statements.push_back({"DELETE FROM copy_counts"});
  for (const auto& [tenant, count] : state.copy_counts)
    statements.push_back({"INSERT INTO copy_counts VALUES ($1, $2)", {tenant, count}});
  const TransactionResult results = database_.run_write(statements);
  if (!results && results.error().code != ErrorCode::Conflict) RETURN_IF_ERROR(results);
  return {};
}

Result<> Recovery::finish_epoch(const CatalogState& state, BatchResults results) {
  const auto run_step = [&](const auto& step) {
    results = visit_stores(state, step, results);
    // One epoch record is enough to refuse every earlier state of a complete catalog.
    return state.is_complete && has_working_store(state, results) ? Result<>() : results.get_first_failure();
  };
  RETURN_IF_ERROR(
      run_step([&](std::size_t index) { return import_store(database_, locations_[index], state, index); }));
  RETURN_IF_ERROR(close_sessions_without_store(database_, state));
  // Only now does the catalog have every claim that can exclude another.
  RETURN_IF_ERROR(run_step(
      [&](std::size_t index) { return close_earlier_sessions(database_, *locations_[index].store, state, index); }));
  RETURN_IF_ERROR(import_orphaned_copies(database_, locations_, state, results));
  Statements statements = make_deferred_marker_listing();
  if (!state.is_complete) {
    RETURN_IF_ERROR(write_in_epoch(database_, state.epoch, statements));  // A delivery's row needs that of its release.
    RETURN_IF_ERROR(restore_operations(database_, locations_, state));
    RETURN_IF_ERROR(record_unlisted_files(database_, locations_, state));
  }
  statements.push_back(
      {fmt::format("UPDATE catalog_state SET is_recovered = 1, complete_history_id = get_history_id(), loss_epoch = {}",
                   kLossEpochSql)});
  return write_in_epoch(database_, state.epoch, std::move(statements));
}

BatchResults Recovery::check_stores(const CatalogState& state, const KnownStores& heads, bool has_timeout) {
  probes_.resize(locations_.size());
  for (std::size_t index = 0; has_timeout && locations_.size() > 1 && index < locations_.size(); ++index) {
    const std::shared_ptr<BlobStore> store = locations_[index].store;
    if (probes_[index].valid() || !state.stores[index].is_in_service() || store->get_max_caller_count() == 1) continue;
    // A call into a volume that hangs cannot be interrupted.
    std::packaged_task<Result<>()> probe([store] { return read_latest_epoch_record(*store).map([](const auto&) {}); });
    probes_[index] = probe.get_future();
    std::thread(std::move(probe)).detach();
  }
  const TimePoint deadline = TimePoint::clock::now() + kProbeTimeout;
  return visit_stores(state, [&](std::size_t index) -> Result<> {
    if (has_timeout && probes_[index].valid()) {
      if (probes_[index].wait_until(deadline) != std::future_status::ready)
        return make_error(ErrorCode::Unavailable, "it has not answered for {} s", kProbeTimeout / 1s);
      RETURN_IF_ERROR(probes_[index].get());
    }
    return check_store_and_heads(state.stores[index], heads);
  });
}

Result<std::vector<std::size_t>> Recovery::skip_failed_stores(const KnownStores& known) {
  ASSIGN_OR_RETURN(const CatalogState state, read_state());
  if (state.is_recovered && state.has_same_incarnation) return {};
  ASSIGN_OR_RETURN(const KnownStores unknown_heads, find_unknown_heads(state, known));
  locations_.set_stores(state.stores);
  if (!unknown_heads.empty() || state.stores.size() != locations_.size())
    return make_error(ErrorCode::Conflict,
                      "the catalog lacks receipts or stores of the fleet, so it needs every store");
  const BatchResults checks = check_stores(state, {}, /*has_timeout=*/true);
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < locations_.size(); ++index) {
    if (!checks[index]) indices.push_back(index);
  }
  // That is also how a superseded catalog finds its stores.
  if (!has_working_store(state, checks)) return make_error(ErrorCode::Conflict, "every store fails its check");
  if (!indices.empty()) {
    RETURN_IF_ERROR(
        start_epoch(state, state.epoch + 1, {{"UPDATE catalog_state SET complete_history_id = get_history_id()"}}));
  }
  return indices;
}

BatchResults Recovery::visit_stores(const CatalogState& state, const std::function<Result<>(std::size_t)>& visit,
                                    std::optional<BatchResults> earlier_results) {
  const std::size_t count = state.stores.size();
  BatchResults results = std::move(earlier_results).value_or(BatchResults(count));
  const std::size_t offset = random_.draw_below(count);
  const auto visit_store = [&](std::size_t position) -> Result<> {
    const std::size_t index = (position + offset) % count;
    if (const Result<> result = results[index] && state.stores[index].is_in_service() ? visit(index) : Result<>();
        !result) {
      results[index] = make_error(result.error().code, "store {}: {}", locations_[index].store->get_location(),
                                  result.error().message);
    }
    return {};
  };
  run_in_parallel(count, visit_store, std::min(kMaxStoreThreadCount, locations_[0].store->get_max_caller_count()));
  return results;
}

bool Recovery::has_working_store(const CatalogState& state, const BatchResults& results) {
  return std::ranges::any_of(state.stores,
                             [&](const StoreRow& row) { return row.is_in_service() && results[row.identity.index]; });
}

}  // namespace crossflow
