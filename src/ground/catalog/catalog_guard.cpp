#include "ground/catalog/catalog_guard.hpp"

#include <numeric>
#include <utility>

#include "ground/catalog/archives.hpp"
#include "ground/catalog/session_closer.hpp"

namespace crossflow {
namespace {

constexpr int kMaxAdoptionRetryCount = 2;
constexpr std::size_t kMaxSightingCount = 10'000;
/// Only a closed session gets an archive.
constexpr Duration kMaxSessionDuration = 1h;
/// With fewer stores, the reads and writes that share the checks would cost what they save.
constexpr std::size_t kMinSharingStoreCount = 4;

/// Returns a result with the error `error`, if there is one.
Result<> to_result(const std::optional<Error>& error) { return error ? tl::make_unexpected(*error) : Result<>(); }

bool is_conflict(const std::optional<Error>& error) { return error && error->code == ErrorCode::Conflict; }

}  // namespace

StoreIndices CatalogReport::list_failed_stores() const {
  StoreIndices indices;
  for (std::size_t index = 0; index < stores.size(); ++index) {
    if (stores[index].fault) indices.insert(index);
  }
  return indices;
}

CatalogGuard::CatalogGuard(const CatalogSettings& settings, TransactionGroup& transactions, StoreSelector& selector,
                           NodeId node, std::uint64_t seed)
    : settings_(settings),
      transactions_(transactions),
      selector_(selector),
      node_(node),
      recovery_(database_, locations_, settings.fleet_id, derive_seed(seed, 0)),
      random_(derive_seed(seed, 1)) {}

void CatalogGuard::set_known_stores(const KnownStores& known, bool is_urgent, WallTime now) {
  const std::lock_guard lock(mutex_);
  // The sessions of earlier epochs are sealed, so a later head of one can only be one that a restore has lost.
  for (const auto& [identity, heads] : subtract_known_stores(known, known_)) {
    for (const auto& [session, number] : heads)
      is_urgent |= state_ && get_session_epoch(get_session_id(session)) < state_->epoch;
  }
  if (is_urgent) ++urgent_count_;
  known_ = known;
  wall_time_ = now;
}

KnownStores CatalogGuard::get_announcement() const {
  const std::lock_guard lock(mutex_);
  KnownStores announcement = heads_;
  if (state_ && compared_urgent_count_ == urgent_count_) return announcement;
  std::erase_if(announcement, [&](const auto& entry) { return !known_.contains(entry.first); });
  return announcement;
}

CatalogReport CatalogGuard::get_report() const {
  const std::lock_guard lock(mutex_);
  CatalogReport report{.fault = fault_};
  if (state_) report.copy_counts = state_->copy_counts;
  for (std::size_t index = 0; index < (state_ ? state_->stores.size() : locations_.size()); ++index) {
    const bool is_open = state_ && !is_conflict(slots_[index].fault);
    report.stores.push_back({.location = locations_[index].store->get_location(),
                             .identity = is_open ? std::optional(state_->stores[index].identity) : std::nullopt,
                             .fault = slots_[index].fault,
                             .use = state_ ? state_->stores[index].use : StoreUse::Active});
  }
  for (const auto& [index, key] : unresolved_files_) {
    if (index < report.stores.size()) report.stores[index].unresolved_files.push_back(key);
  }
  return report;
}

bool CatalogGuard::is_closed() const {
  const std::lock_guard lock(mutex_);
  const auto is_open = [this](const StoreRow& row) {
    return row.is_in_service() && !is_conflict(slots_[row.identity.index].fault);
  };
  return fault_ || (state_ && std::ranges::none_of(state_->stores, is_open));
}

void CatalogGuard::record_head(const StoreRow& store, const EntryName& entry) {
  if (entry.number == 0 || get_session_id(entry.session) == 0 || store.may_lack_session(get_session_id(entry.session)))
    return;
  const std::lock_guard lock(mutex_);
  if (heads_.contains(store.identity) &&
      merge_known_stores(heads_, {{store.identity, {{entry.session, entry.number}}}}))
    ++version_;
}

void CatalogGuard::record_batch(const StoreRow& store, const WriterSession& session) {
  record_head(store, {session.get_name(), session.get_head()});
  slots_[store.identity.index].needs_flush = true;
  if (session.is_broken()) request_check();
}

bool CatalogGuard::has_shared_checks(std::size_t store_index) const {
  return locations_.size() >= kMinSharingStoreCount && locations_[store_index].store->is_remote();
}

Duration CatalogGuard::get_check_deferral(std::size_t store_index) const {
  const Slot& slot = slots_[store_index];
  const std::lock_guard lock(mutex_);
  if (!state_ || store_index >= state_->stores.size()) return {};
  const StoreRow& row = state_->stores[store_index];
  // Only this node may lack the route or the credentials, so it also checks one store after the other.
  const std::uint64_t round_number = settings_.read_clock().time_since_epoch() / kStoreCheckInterval;
  if ((round_number + node_) % state_->stores.size() == store_index || slot.fault || slot.has_ended_sessions ||
      slot.checked_epoch != state_->epoch || row.is_challenged || selector_.has_recent_error(store_index))
    return {};
  return std::min(shared_checks_.get_deferral(store_index), StoreSelector::kErrorPenalty);
}

Error CatalogGuard::record_store_error(std::size_t store_index, const Error& error) {
  selector_.record_error(store_index);
  if (error.code != ErrorCode::Conflict) return error;
  set_store_fault(store_index, tl::make_unexpected(error));
  return {ErrorCode::Unavailable,
          fmt::format("store {}: {}", locations_[store_index].store->get_location(), error.message)};
}

Result<> CatalogGuard::get_store_status(std::size_t store_index) const {
  const std::lock_guard lock(mutex_);
  if (!is_conflict(slots_[store_index].fault)) return {};
  return make_error(ErrorCode::Unavailable, "store {}: {}", locations_[store_index].store->get_location(),
                    slots_[store_index].fault->message);
}

void CatalogGuard::set_store_fault(std::size_t store_index, const Result<>& result) {
  const std::lock_guard lock(mutex_);
  std::optional<Error>& fault = slots_[store_index].fault;
  // Only a success shows that a store has been repaired.
  if (!result && is_conflict(fault) && result.error().code != ErrorCode::Conflict) return;
  if (!result && !is_conflict(fault) && result.error().code == ErrorCode::Conflict) ++closure_count_;
  fault = result ? std::nullopt : std::optional(result.error());
  selector_.set_usable(store_index, result.has_value());
  ++version_;
}

KnownStores CatalogGuard::combine_known_stores() const {
  KnownStores known = known_;
  // It lacks the heads from before this node's first link. An unused identity says nothing.
  for (const auto& [identity, heads] : heads_) {
    if (!heads.empty()) merge_known_stores(known, {{identity, heads}});
  }
  return known;
}

Result<> CatalogGuard::prepare_database(const KnownStores& known, WallTime now, bool is_adoption) {
  if (settings_.migrate_stores && !is_adoption) RETURN_IF_ERROR(settings_.migrate_stores(known, false, false));
  ASSIGN_OR_RETURN(const bool exists, settings_.find_database ? settings_.find_database() : true);
  if (exists) return {};
  const Result<> result = is_adoption ? Result<>() : recovery_.check_new_stores(known, now);
  if (result) return settings_.create_database(is_adoption);
  // Another node may have created the catalog and the stores meanwhile.
  return settings_.find_database() == true ? Result<>() : result;
}

auto CatalogGuard::refresh_state() -> Result<StatePointer> {
  std::unique_lock lock(mutex_);
  const KnownStores known = combine_known_stores();
  const WallTime now = wall_time_;
  const std::uint64_t urgent_count = urgent_count_;
  needs_check_ = false;
  lock.unlock();
  const Result<CatalogState> state =
      prepare_database(known, now, /*is_adoption=*/false).and_then([&] { return recovery_.open_catalog(known, now); });
  lock.lock();
  ++version_;
  compared_urgent_count_ = urgent_count;
  if (!state) {
    if (state.error().code == ErrorCode::Conflict && !is_conflict(fault_)) ++closure_count_;
    state_.reset();
    fault_ = state.error();
    return tl::make_unexpected(state.error());
  }
  fault_.reset();
  state_ = std::make_shared<const CatalogState>(*state);
  KnownStores heads;
  StoreIndices active_indices;
  for (const StoreRow& row : state->stores) {
    heads[row.identity] = std::move(heads_[row.identity]);
    if (row.is_skipped(state->epoch)) selector_.set_usable(row.identity.index, false);
    if (row.use == StoreUse::Active) active_indices.insert(row.identity.index);
    if (!row.is_in_service()) slots_[row.identity.index].fault.reset();
  }
  selector_.set_active_stores(state->stores.size(), active_indices);
  heads_ = std::move(heads);
  return state_;
}

auto CatalogGuard::acquire_state() -> Result<StatePointer> {
  const auto find_state = [&]() -> std::optional<Result<StatePointer>> {
    const std::lock_guard lock(mutex_);
    if (fault_) return tl::make_unexpected(*fault_);
    if (state_ && compared_urgent_count_ == urgent_count_ && !needs_check_) return state_;
    return std::nullopt;
  };
  std::optional<Result<StatePointer>> state = find_state();
  if (!state) {
    const std::lock_guard lock(open_mutex_);
    state = find_state();
    if (!state) state = refresh_state();
  }
  return state->map_error([](const Error& error) { return Error{ErrorCode::Unavailable, error.message}; });
}

Result<> CatalogGuard::check_catalog() {
  const std::lock_guard open_lock(open_mutex_);
  RETURN_IF_ERROR(refresh_state());
  ASSIGN_OR_RETURN(
      const auto rows,
      database_.read_rows({"SELECT store_id, tenant, file_id FROM files WHERE outcome = 'unresolved' LIMIT 10000"}));
  const std::lock_guard lock(mutex_);
  unresolved_files_.clear();
  for (const SqlRow& row : rows)
    unresolved_files_.push_back({row[0].get_unsigned(), {row[1].get_text(), row[2].get_text()}});
  return {};
}

Result<> CatalogGuard::check_store(std::size_t store_index) {
  const Result<StatePointer> state = acquire_state();
  if (!state) return {};  // check_catalog() reports that.
  if (store_index >= (*state)->stores.size() || !(*state)->stores[store_index].is_in_service()) return {};
  Slot& slot = slots_[store_index];
  std::unique_lock lock(slot.mutex);
  SharedChecks::Check check = prepare_check(store_index);
  lock.unlock();
  // The mutex is not held, so that the check delays no release.
  Result<> result = crossflow::check_store(database_, *locations_[store_index].store, (*state)->stores[store_index],
                                           check.latest_entry, /*answers_challenge=*/true);
  if (result && (*state)->stores[store_index].is_skipped((*state)->epoch)) {
    result = recover_skipped_store(database_, locations_[store_index], **state, store_index);
    request_check();
  }
  set_store_fault(store_index, result);
  RETURN_IF_ERROR(result);
  selector_.set_volume_id(store_index, locations_[store_index].store->read_volume_id());
  if (has_shared_checks(store_index)) shared_checks_.publish_check(store_index, check);
  slot.checked_epoch = (*state)->epoch;
  lock.lock();
  slot.latest_entry = check.latest_entry;
  lock.unlock();
  RETURN_IF_ERROR(flush_session(**state, store_index));
  return slot.has_ended_sessions ? close_ended_sessions(**state, store_index) : Result<>();
}

SharedChecks::Check CatalogGuard::prepare_check(std::size_t store_index) {
  const SharedChecks::Check check = shared_checks_.take_check(store_index);
  std::optional<EntryName>& latest_entry = slots_[store_index].latest_entry;
  // A node that has missed its entry must go on looking for it.
  if (check.latest_entry && get_store_status(store_index)) latest_entry = check.latest_entry;
  return {check.number, latest_entry};
}

Result<> CatalogGuard::flush_session(std::size_t store_index) {
  const Result<StatePointer> state = acquire_state();
  return state && get_store_status(store_index) ? flush_session(**state, store_index) : Result<>();
}

Result<> CatalogGuard::flush_session(const CatalogState& state, std::size_t store_index) {
  Slot& slot = slots_[store_index];
  slot.needs_flush = false;
  std::unique_lock lock(slot.mutex);
  end_unusable_session(state, slot);
  const std::shared_ptr<WriterSession> session = slot.session;
  lock.unlock();
  const Result<> result = session ? session->flush_outcomes() : Result<>();
  if (!result) slot.needs_flush = true;  // The next call ends the broken session.
  return ignore_error(ErrorCode::AlreadyExists, result);
}

Result<> CatalogGuard::check_service(const CatalogState& state, std::size_t store_index) {
  if (store_index < state.stores.size() && state.stores[store_index].is_in_service()) return {};
  request_check();
  return make_error(ErrorCode::Unavailable, "store {} has just been added or retired", store_index);
}

Result<> CatalogGuard::verify_store(const CatalogState& state, std::size_t store_index) {
  prepare_check(store_index);
  const Result<> result = crossflow::check_store(database_, *locations_[store_index].store, state.stores[store_index],
                                                 slots_[store_index].latest_entry);
  if (!result && result.error().code == ErrorCode::Conflict) set_store_fault(store_index, result);
  RETURN_IF_ERROR(get_store_status(store_index));
  if (result) selector_.set_volume_id(store_index, locations_[store_index].store->read_volume_id());
  return result;
}

void CatalogGuard::end_unusable_session(const CatalogState& state, Slot& slot) {
  const std::shared_ptr<WriterSession>& session = slot.session;
  if (!session) return;
  if (!session->is_broken() && !session->is_full() &&
      settings_.read_clock() - slot.session_start_time < kMaxSessionDuration &&
      get_session_epoch(get_session_id(session->get_name())) >= state.epoch)
    return;
  slot.session.reset();
  slot.has_ended_sessions = true;
}

Result<std::shared_ptr<WriterSession>> CatalogGuard::acquire_session(const CatalogState& state,
                                                                     std::size_t store_index) {
  RETURN_IF_ERROR(check_service(state, store_index));
  RETURN_IF_ERROR(get_store_status(store_index));
  if (state.stores[store_index].is_skipped(state.epoch))
    return make_error(ErrorCode::Unavailable, "store {} is skipped until it passes a check", store_index);
  BlobStore& store = *locations_[store_index].store;
  Slot& slot = slots_[store_index];
  const std::lock_guard slot_lock(slot.mutex);
  end_unusable_session(state, slot);
  if (slot.session) return slot.session;
  RETURN_IF_ERROR(verify_store(state, store_index));
  // Each failed opening leaves a session that must be closed.
  if (std::exchange(slot.has_failed_opening, true)) RETURN_IF_ERROR(store.probe_write_access(1));
  std::unique_lock lock(mutex_);
  const auto nonce = static_cast<std::uint32_t>(random_());
  lock.unlock();
  auto session = WriterSession::open(transactions_, store, state.stores[store_index], state.epoch, node_, nonce);
  if (!session) {
    slot.has_ended_sessions = true;
    request_check();
    const ErrorCode code = session.error().code;
    if (code != ErrorCode::Conflict && code != ErrorCode::AlreadyExists) return session;
    return make_error(ErrorCode::Unavailable, "cannot open a session in epoch {}: {}", state.epoch,
                      session.error().message);
  }
  slot.has_failed_opening = false;
  slot.session_start_time = settings_.read_clock();
  lock.lock();
  std::erase_if(own_sessions_, [](const auto& entry) { return entry.second.expired(); });
  own_sessions_[get_session_id((*session)->get_name())] = *session;
  return slot.session = std::move(*session);
}

bool CatalogGuard::is_in_use(const SessionName& session) {
  const std::lock_guard lock(mutex_);
  const auto entry = own_sessions_.find(get_session_id(session));
  const std::shared_ptr<WriterSession> own_session = entry != own_sessions_.end() ? entry->second.lock() : nullptr;
  return own_session && !own_session->is_broken();
}

Result<> CatalogGuard::close_ended_sessions(const CatalogState& state, std::size_t store_index) {
  Slot& slot = slots_[store_index];
  std::unique_lock lock(slot.mutex);  // No session is being opened.
  ASSIGN_OR_RETURN(auto rows, database_.read_rows({"SELECT node_id, session_id, nonce FROM sessions"
                                                   " WHERE store_id = $1 AND state <> 'closed' AND node_id = $2",
                                                   {store_index, node_}}));
  slot.has_ended_sessions = rows.size() > (slot.session ? 1 : 0);
  std::erase_if(rows, [&](const SqlRow& row) { return is_in_use(parse_session_name(row)); });
  lock.unlock();
  SessionCloser closer(database_, *locations_[store_index].store, state.stores[store_index], state.epoch);
  for (const SqlRow& row : rows) {
    const Result<> result = closer.close_session(parse_session_name(row));
    if (!result && result.error().code == ErrorCode::Conflict) set_store_fault(store_index, result);
    RETURN_IF_ERROR(result);
  }
  return {};
}

Result<bool> CatalogGuard::close_stalled_session(const CatalogState& state, const SqlRow& row, Duration delay) {
  const SessionName session = parse_session_name(row);
  const std::size_t store_index = row[3].get_unsigned();
  if (is_in_use(session)) return false;
  RETURN_IF_ERROR(check_service(state, store_index));
  const TimePoint now = settings_.read_clock();
  std::unique_lock lock(mutex_);
  if (sighting_times_.size() == kMaxSightingCount) sighting_times_.clear();
  const TimePoint sighting_time =
      sighting_times_.try_emplace({get_session_id(session), row[4].get_unsigned()}, now).first->second;
  if (session.node != node_ && now - sighting_time < delay) return false;
  // A store that has failed its check may hang.
  RETURN_IF_ERROR(to_result(slots_.at(store_index).fault).map_error([](const Error& error) {
    return Error{ErrorCode::Unavailable, error.message};
  }));
  lock.unlock();
  BlobStore& store = *locations_[store_index].store;
  std::optional<EntryName> latest_entry;
  const Result<> result =
      crossflow::check_store(database_, store, state.stores[store_index], latest_entry).and_then([&] {
        return SessionCloser(database_, store, state.stores[store_index], state.epoch).close_session(session);
      });
  if (result) return true;
  request_check();
  return tl::make_unexpected(record_store_error(store_index, result.error()));
}

auto CatalogGuard::run_change(const auto& change) {
  const std::lock_guard open_lock(open_mutex_);
  std::unique_lock lock(mutex_);
  const KnownStores known = combine_known_stores();
  const WallTime now = wall_time_;
  lock.unlock();
  auto result = change(known, now);
  const Result<StatePointer> state = refresh_state();
  if (result && !state) result = tl::make_unexpected(state.error());
  return result;
}

Result<std::vector<std::string>> CatalogGuard::skip_failed_stores() {
  ASSIGN_OR_RETURN(const auto indices,
                   run_change([&](const KnownStores& known, WallTime) { return recovery_.skip_failed_stores(known); }));
  std::vector<std::string> locations;
  for (const std::size_t index : indices) locations.push_back(locations_[index].store->get_location());
  return locations;
}

Result<std::vector<std::string>> CatalogGuard::adopt_stores(std::optional<std::size_t> store_index, bool may_create,
                                                            std::optional<std::size_t> lost_index) {
  WallTime adoption_time;
  std::optional<std::vector<std::size_t>> indices;  // Set once the catalog has the adoption.
  Result<> result = run_change([&](const KnownStores& known, WallTime now) -> Result<> {
    adoption_time = now;
    ASSIGN_OR_RETURN(const bool is_migrated, settings_.migrate_stores
                                                 ? settings_.migrate_stores(known, /*is_adoption=*/true, may_create)
                                                 : false);
    RETURN_IF_ERROR(prepare_database(known, now, /*is_adoption=*/true));
    ASSIGN_OR_RETURN(
        indices, recovery_.adopt_stores(store_index, may_create, lost_index, known, now, settings_.challenge_duration));
    if (!is_migrated) return {};
    indices->resize(locations_.size());
    std::iota(indices->begin(), indices->end(), 0);
    return {};
  });
  if (!indices) return tl::make_unexpected(result.error());
  const auto finish_adoption = [&]() -> Result<> {
    for (const std::size_t index : *indices) {
      RETURN_IF_ERROR(check_store(index));
      ASSIGN_OR_RETURN(const StatePointer state, acquire_state());
      RETURN_IF_ERROR(complete_archives(database_, locations_, *state, index, adoption_time));
    }
    return {};
  };
  result = result.and_then(finish_adoption);
  // The other nodes recover the adopted catalog too, and can remove a temporary record or start the next epoch.
  for (int count = 0; count < kMaxAdoptionRetryCount && !result && result.error().code != ErrorCode::Conflict; ++count)
    result = check_catalog().and_then(finish_adoption);
  RETURN_IF_ERROR(result);
  std::vector<std::string> locations;
  for (const std::size_t index : *indices) locations.push_back(locations_[index].store->get_location());
  return locations;
}

Result<std::size_t> CatalogGuard::add_store(const std::string& location) {
  RETURN_IF_ERROR(acquire_state());
  ASSIGN_OR_RETURN(const std::size_t index, run_change([&](const KnownStores& known, WallTime now) {
                     return recovery_.add_store(location, known, now);
                   }));
  selector_.set_volume_id(index, locations_[index].store->read_volume_id());
  return index;
}

Result<Retirement> CatalogGuard::retire_store(std::size_t store_index, bool is_lost) {
  RETURN_IF_ERROR(acquire_state());
  return run_change([&](const KnownStores& known, WallTime now) {
    return recovery_.retire_store(store_index, is_lost, known, now, settings_.challenge_duration);
  });
}

Result<> CatalogGuard::set_copy_count(const std::string& tenant, std::optional<std::uint32_t> count) {
  RETURN_IF_ERROR(acquire_state());
  return run_change(
      [&](const KnownStores& known, WallTime now) { return recovery_.set_copy_count(tenant, count, known, now); });
}

}  // namespace crossflow
