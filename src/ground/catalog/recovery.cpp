#include "ground/catalog/recovery.hpp"

#include <thread>
#include <tuple>
#include <utility>

#include "ground/catalog/session_closer.hpp"
#include "ground/database/schema.hpp"

namespace crossflow {
namespace {

/// An epoch's claim numbers start at the epoch shifted by this.
constexpr int kClaimSequenceBits = 40;
constexpr std::size_t kMaxStoreThreadCount = 8;
/// The recovery of a complete catalog skips a store that needs longer for its epoch record.
constexpr Duration kProbeTimeout = 3s;

constexpr char kLossRecording[] = "UPDATE catalog_state SET complete_history_id = ''";

Result<> check_identity(const KnownStores& known, const StoreIdentity& identity) {
  if (check_store_identity(known, identity)) return {};
  if (std::ranges::any_of(known, [](const auto& entry) { return entry.first.count != kMaxStoreCount; }))
    return make_error(ErrorCode::Conflict, "the fleet delivers into a store that has no catalog");
  return check_store_identity(known, identity);
}

Result<> import_store(Database& database, const CatalogLocation& location, const CatalogState& state,
                      std::size_t store_index) {
  BlobStore& store = *location.store;
  const std::uint64_t end_session_id = state.epoch << kSessionSequenceBits;
  ASSIGN_OR_RETURN(const StatementResults results,
                   database.run_read({{"SELECT 1 FROM stores WHERE store_id = $1 AND imported_epoch < $2",
                                       {store_index, state.epoch}},
                                      {"SELECT node_id, session_id, nonce, state FROM sessions WHERE store_id = $1"
                                       " AND session_id < $2",
                                       {store_index, end_session_id}}}));
  if (results[0].rows.empty()) return {};
  RETURN_IF_ERROR(record_epoch(database, location, state, store_index));
  // In the order of their IDs, so that a rebuilt release log is roughly in the order of time.
  std::map<std::uint64_t, SessionName> sessions;
  ASSIGN_OR_RETURN(const auto listed_sessions, list_sessions(store));
  for (const SessionName& session : listed_sessions) {
    if (get_session_id(session) < end_session_id) sessions[get_session_id(session)] = session;
  }
  for (const SqlRow& session : results[1].rows) {
    sessions[session[1].get_unsigned()] = parse_session_name(session);
    if (session[3] != "fenced") sessions.erase(session[1].get_unsigned());
  }
  SessionCloser closer(database, store, state.stores[store_index], state.epoch);
  for (const auto& [id, session] : sessions) RETURN_IF_ERROR(closer.import_session(session));
  return write_in_epoch(database, state.epoch,
                        {"UPDATE stores SET imported_epoch = $1 WHERE store_id = $2", {state.epoch, store_index}});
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

}  // namespace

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
                          " AND last_entry > 0 ORDER BY update_number DESC LIMIT 2",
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
  for (const SqlRow& session : results[1].rows)
    entries.push_back({parse_session_name(session), session[3].get_unsigned()});
  // The entries that other nodes have added since a restore must not hide it.
  if (latest_entry) entries.push_back(*latest_entry);
  std::erase_if(entries, [&](const EntryName& entry) { return row.may_lack_session(get_session_id(entry.session)); });
  for (const EntryName& entry : entries) RETURN_IF_ERROR(check_entry(store, entry.session, entry.number));
  if (!entries.empty()) latest_entry = entries.front();
  if (answers_challenge && record->is_challenged) RETURN_IF_ERROR(store.remove_record(kChallengeKey));
  if (answers_challenge && row.is_challenged)
    RETURN_IF_ERROR(
        database.run_write({{"UPDATE stores SET is_challenged = 0 WHERE store_id = $1", {identity.index}}}));
  return {};
}

Result<> record_epoch(Database& database, const CatalogLocation& location, const CatalogState& state,
                      std::size_t store_index) {
  ASSIGN_OR_RETURN(const auto rows, database.read_rows({"SELECT nonce FROM epochs WHERE epoch = $1", {state.epoch}}));
  if (rows.empty()) return make_error(ErrorCode::Unavailable, "the catalog has lost epoch {}", state.epoch);
  const EpochRecord record{state.epoch, rows[0][0].get_unsigned(), state.stores, store_index};
  const bool may_create = state.stores[store_index].recorded_epoch == 0;
  const std::string pointer = location.catalog_location.empty() ? database.get_name() : location.catalog_location;
  RETURN_IF_ERROR(write_epoch_record(*location.store, record, pointer, may_create));
  return write_in_epoch(database, state.epoch,
                        {"UPDATE stores SET recorded_epoch = $1 WHERE store_id = $2", {state.epoch, store_index}});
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
  if (state.stores.size() != locations_.size()) {
    return make_error(ErrorCode::Conflict, "store.locations has {} entries, but the catalog lists {} stores",
                      locations_.size(), state.stores.size());
  }
  for (const StoreRow& row : state.stores) {
    if (const Result<> result = check_identity(known, row.identity); !result) {
      database_.refresh_primary();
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
  const bool is_complete = state.is_complete && unknown_heads.empty();
  BatchResults checks = check_stores(state, unknown_heads, /*has_timeout=*/is_complete);
  if (Result<> result = checks.get_first_failure(); !result) {
    ASSIGN_OR_RETURN(const CatalogState checked_state, read_state());
    const bool may_skip = count_failures(checks) < locations_.size() && state.epoch > 0 && unknown_heads.empty();
    if (may_skip && !is_complete) {
      result.error().message +=
          ". The catalog was restored or promoted, so it needs every store; if it has lost no "
          "transaction, 'crossflow store skip' continues without the failed ones";
    }
    if (!may_skip || !is_complete || !checked_state.is_complete) RETURN_IF_ERROR(result);
  }
  if (needs_epoch) {
    for (StoreRow& row : state.stores) row.location = locations_[row.identity.index].store->get_location();
    RETURN_IF_ERROR(start_epoch(state, state.epoch + 1, is_complete ? Statements() : Statements{{kLossRecording}}));
    ASSIGN_OR_RETURN(state, read_state());
  }
  const Result<> result = state.is_recovered ? Result<>() : finish_epoch(state, std::move(checks));
  const std::uint64_t epoch = state.epoch;
  ASSIGN_OR_RETURN(state, read_state());
  if (state.epoch == epoch && state.is_recovered && state.has_same_incarnation) return state;
  RETURN_IF_ERROR(result);
  return make_error(ErrorCode::Unavailable, "the catalog has changed during its recovery");
}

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
  std::vector<StoreRow> rows;
  for (std::size_t index = 0; index < locations_.size(); ++index) rows.push_back(draw_store_row(index, now));
  RETURN_IF_ERROR(visit_stores([&](std::size_t index) -> Result<> {
                    BlobStore& store = *locations_[index].store;
                    ASSIGN_OR_RETURN(const auto record, read_latest_epoch_record(store));
                    if (!record) return {};
                    return make_error(
                        ErrorCode::Conflict,
                        "its catalog is {}, which this node lacks or finds empty. All ground nodes must share one "
                        "catalog: on several machines, set store.catalog to a PostgreSQL URI. If that catalog is lost, "
                        "an adoption rebuilds it",
                        read_catalog_pointer(store).value_or(std::nullopt).value_or("unknown"));
                  }).get_first_failure());
  return visit_stores([&](std::size_t index) -> Result<> {
           RETURN_IF_ERROR(check_identity(known, rows[index].identity));
           const auto& authorize_creation = locations_[index].authorize_creation;
           return authorize_creation ? authorize_creation(/*is_adoption=*/false) : Result<>();
         })
      .get_first_failure();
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
    return entry.second.empty() || index >= state.stores.size() || state.stores[index].identity != entry.first;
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
      std::erase_if(store_heads, [&](const auto& head) { return head.second <= last_entries[head.first]; });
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
       {"UPDATE catalog_state SET epoch = $1, incarnation = get_incarnation(), is_recovered = 0, claim_number = $2",
        {epoch, epoch << kClaimSequenceBits}},
       {"INSERT INTO epochs VALUES ($1, $2)", {epoch, random_()}},
       {"UPDATE sessions SET state = 'fenced' WHERE state <> 'closed'"},
       {"INSERT INTO cursor_limits SELECT tenant, $1,"
        " (SELECT COALESCE(MAX(sequence), 0) FROM releases WHERE releases.tenant = tenants.tenant) FROM tenants",
        {epoch}}});
  for (const StoreRow& row : state.stores) statements.push_back(make_store_update(row));
  const TransactionResult results = database_.run_write(statements);
  if (!results && results.error().code != ErrorCode::Conflict) RETURN_IF_ERROR(results);
  return {};
}

Result<> Recovery::finish_epoch(const CatalogState& state, BatchResults results) {
  const auto run_step = [&](const auto& step) {
    results = visit_stores(step, results);
    // One epoch record is enough to refuse every earlier state of a complete catalog.
    return state.is_complete && count_failures(results) < locations_.size() ? Result<>() : results.get_first_failure();
  };
  RETURN_IF_ERROR(
      run_step([&](std::size_t index) { return import_store(database_, locations_[index], state, index); }));
  // Only now does the catalog have every claim that can exclude another.
  RETURN_IF_ERROR(run_step(
      [&](std::size_t index) { return close_earlier_sessions(database_, *locations_[index].store, state, index); }));
  return write_in_epoch(
      database_, state.epoch,
      {"UPDATE catalog_state SET is_recovered = 1, complete_history_id = get_history_id(), loss_epoch ="
       " CASE WHEN epoch = 1 OR complete_history_id = get_history_id() THEN loss_epoch ELSE epoch END"});
}

BatchResults Recovery::check_stores(const CatalogState& state, const KnownStores& heads, bool has_timeout) {
  probes_.resize(locations_.size());
  for (std::size_t index = 0; has_timeout && locations_.size() > 1 && index < locations_.size(); ++index) {
    const std::shared_ptr<BlobStore> store = locations_[index].store;
    if (probes_[index].valid() || store->get_max_caller_count() == 1) continue;
    // A call into a volume that hangs cannot be interrupted.
    std::packaged_task<Result<>()> probe([store] { return read_latest_epoch_record(*store).map([](const auto&) {}); });
    probes_[index] = probe.get_future();
    std::thread(std::move(probe)).detach();
  }
  const TimePoint deadline = TimePoint::clock::now() + kProbeTimeout;
  return visit_stores([&](std::size_t index) -> Result<> {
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
  if (!unknown_heads.empty() || state.stores.size() != locations_.size())
    return make_error(ErrorCode::Conflict,
                      "the catalog lacks receipts or stores of the fleet, so it needs every store");
  const BatchResults checks = check_stores(state, {}, /*has_timeout=*/true);
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < locations_.size(); ++index) {
    if (!checks[index]) indices.push_back(index);
  }
  // That is also how a superseded catalog finds its stores.
  if (indices.size() == locations_.size()) return make_error(ErrorCode::Conflict, "every store fails its check");
  if (!indices.empty()) {
    RETURN_IF_ERROR(
        start_epoch(state, state.epoch + 1, {{"UPDATE catalog_state SET complete_history_id = get_history_id()"}}));
  }
  return indices;
}

Result<std::vector<std::size_t>> Recovery::adopt_stores(std::optional<std::size_t> store_index, bool may_create,
                                                        const KnownStores& known, WallTime now,
                                                        Duration challenge_duration) {
  ASSIGN_OR_RETURN(const CatalogState state, read_state());
  std::vector<std::optional<EpochRecord>> records(locations_.size());
  RETURN_IF_ERROR(visit_stores([&](std::size_t index) {
                    return read_latest_epoch_record(*locations_[index].store).map([&](auto record) {
                      records[index] = std::move(record);
                    });
                  }).get_first_failure());
  std::uint64_t epoch = state.epoch + 1;
  std::size_t store_count = state.stores.size();
  Statements statements{{kLossRecording}};
  for (const std::optional<EpochRecord>& record : records) {
    if (!record) continue;
    epoch = std::max(epoch, record->epoch + 1);
    store_count = std::max(store_count, record->stores.size());
    statements.push_back({"INSERT INTO epochs VALUES ($1, $2) ON CONFLICT DO NOTHING", {record->epoch, record->nonce}});
  }
  for (const auto& [identity, heads] : known) {
    if (identity.count != kMaxStoreCount) continue;
    for (const auto& [session, number] : heads) epoch = std::max(epoch, get_session_epoch(get_session_id(session)) + 1);
  }
  if (store_count > locations_.size()) {
    return make_error(ErrorCode::Conflict, "store.locations has {} entries, but the fleet has {} stores",
                      locations_.size(), store_count);
  }
  CatalogState adopted{.epoch = state.epoch};
  std::vector<std::size_t> faulty_indices;
  for (std::size_t index = 0; index < locations_.size(); ++index) {
    const std::string location = locations_[index].store->get_location();
    const Result<StoreRow> row = adopt_store(state, index, records[index], epoch, may_create, known, now);
    if (!row) return make_error(row.error().code, "store {}: {}", location, row.error().message);
    if (row->adoption_epoch == epoch && store_index.value_or(index) != index)
      return make_error(ErrorCode::Conflict, "store {} needs an adoption too, so omit the index", location);
    adopted.stores.push_back(*row);
    // If the store vanishes before its recovery, its empty mount point must not pass for a new store.
    if (records[index]) adopted.stores.back().recorded_epoch = records[index]->epoch;
    if (row->adoption_epoch == epoch || index >= state.stores.size() || !check_store_and_heads(state.stores[index], {}))
      faulty_indices.push_back(index);
  }
  if (faulty_indices.empty()) return faulty_indices;
  RETURN_IF_ERROR(challenge_stores(state, faulty_indices, records, challenge_duration));
  RETURN_IF_ERROR(start_epoch(adopted, epoch, std::move(statements)));
  return faulty_indices;
}

/// The fault may be this node's alone. Another node then shares either its catalog or its store, and answers there.
Result<> Recovery::challenge_stores(const CatalogState& state, std::span<const std::size_t> indices,
                                    std::span<const std::optional<EpochRecord>> records, Duration duration) {
  if (duration == Duration()) return {};
  for (const std::size_t index : indices) {
    RETURN_IF_ERROR(database_.run_write({{"UPDATE stores SET is_challenged = 1 WHERE store_id = $1", {index}}}));
    if (records[index])
      RETURN_IF_ERROR(
          ignore_error(ErrorCode::AlreadyExists, locations_[index].store->create_record(kChallengeKey, "")));
  }
  std::this_thread::sleep_for(duration);
  ASSIGN_OR_RETURN(const CatalogState later_state, read_state());
  if (later_state.epoch != state.epoch || later_state.stores.size() != state.stores.size())
    return make_error(ErrorCode::Unavailable, "the catalog has changed during the adoption");
  for (const std::size_t index : indices) {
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
                                       const KnownStores& known, WallTime now) {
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
  Result<> result = record && record->epoch >= row.recorded_epoch ? check_identity(known, row.identity)
                                                                  : make_error(ErrorCode::Conflict, "");
  if (result) result = check_journal(row, known);
  if (result) return row;
  if (result.error().code != ErrorCode::Conflict) return tl::make_unexpected(result.error());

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

Result<> Recovery::check_journal(const StoreRow& row, const KnownStores& known) {
  BlobStore& store = *locations_[row.identity.index].store;
  HistoryHeads heads = known.contains(row.identity) ? known.at(row.identity) : HistoryHeads();
  for (const auto& [session, number] : heads) RETURN_IF_ERROR(check_batch_entry(store, session, number));
  ASSIGN_OR_RETURN(const auto rows, database_.read_rows({"SELECT node_id, session_id, nonce, last_entry FROM sessions"
                                                         " WHERE store_id = $1",
                                                         {row.identity.index}}));
  for (const SqlRow& session : rows) {
    std::uint64_t& number = heads[parse_session_name(session)];
    number = std::max(number, session[3].get_unsigned());
  }
  ASSIGN_OR_RETURN(const auto sessions, list_sessions(store));
  for (const SessionName& session : sessions) heads.try_emplace(session);
  for (const auto& [session, number] : heads) {
    if (!row.may_lack_session(get_session_id(session))) RETURN_IF_ERROR(check_entries(store, session, number));
  }
  return {};
}

BatchResults Recovery::visit_stores(const std::function<Result<>(std::size_t)>& visit,
                                    std::optional<BatchResults> earlier_results) {
  const std::size_t count = locations_.size();
  BatchResults results = std::move(earlier_results).value_or(BatchResults(count));
  const std::size_t offset = random_.draw_below(count);
  const auto visit_store = [&](std::size_t position) -> Result<> {
    const std::size_t index = (position + offset) % count;
    if (const Result<> result = results[index] ? visit(index) : Result<>(); !result) {
      results[index] = make_error(result.error().code, "store {}: {}", locations_[index].store->get_location(),
                                  result.error().message);
    }
    return {};
  };
  run_in_parallel(count, visit_store, std::min(kMaxStoreThreadCount, locations_[0].store->get_max_caller_count()));
  return results;
}

std::size_t Recovery::count_failures(const BatchResults& results) const {
  std::size_t count = 0;
  for (std::size_t index = 0; index < locations_.size(); ++index) count += results[index] ? 0 : 1;
  return count;
}

}  // namespace crossflow
