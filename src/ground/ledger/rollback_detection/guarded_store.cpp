#include "ground/ledger/rollback_detection/guarded_store.hpp"

#include <array>
#include <utility>

#include "ground/ledger/release_protocol/ledger.hpp"
#include "ground/ledger/rollback_detection/store_owner.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/ledger/store_backends/store_origin.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

/// Positive, because a creation time of 0 has its own meaning.
std::uint64_t to_milliseconds(WallTime time) { return std::max<std::int64_t>(1, time.time_since_epoch() / 1ms); }

/// What a location holds, found without writing to it.
struct StoreContents {
  std::optional<StoreIdentity> identity;
  bool has_history = false;
  bool has_ledger = false;
  bool has_format = false;
  bool has_trusted_owner = false;
};

Result<bool> has_ledger(StoreBackend& backend) {
  Ledger ledger(backend);
  ASSIGN_OR_RETURN(const auto tenants, ledger.list_tenants());
  if (tenants.empty()) return false;
  ASSIGN_OR_RETURN(const bool has_format, has_store_format(backend));
  if (has_format) return true;
  // An operator may prepare the directories of tenants before the store's creation.
  for (const std::string& tenant : tenants) {
    ASSIGN_OR_RETURN(const auto file_ids, ledger.list_file_ids(tenant));
    if (!file_ids.empty()) return true;
  }
  return false;
}

/// Reads in the reverse order of creation, so that a store that another node is creating never looks damaged.
Result<StoreContents> inspect_store(const StoreLocation& location, const Credentials* credentials,
                                    bool ignores_damage) {
  ASSIGN_OR_RETURN(const auto backend, location.open_backend({.is_read_only = true}));
  if (backend->read_record("format").value_or(std::nullopt) == kCatalogStoreFormat)
    RETURN_IF_ERROR(open_store_format(*backend, {}, /*is_read_only=*/true));
  StoreContents contents;
  ASSIGN_OR_RETURN(const auto history_directories, list_history_directories(*backend));
  contents.has_history = !history_directories.empty();
  ASSIGN_OR_RETURN(contents.has_ledger, has_ledger(*backend));
  const auto identity = read_store_identity(*backend);
  if (!identity && (!ignores_damage || identity.error().code != ErrorCode::Conflict))
    return tl::make_unexpected(identity.error());
  contents.identity = identity.value_or(std::nullopt);
  ASSIGN_OR_RETURN(contents.has_trusted_owner,
                   credentials != nullptr ? has_trusted_owner(*backend, *credentials) : true);
  ASSIGN_OR_RETURN(contents.has_format, has_store_format(*backend));
  return contents;
}

/// The store publishes a file right after its commit, so a check afterwards could withhold only the receipt.
Result<> check_before_commit(StoreSession& session, const FileKey& key) {
  RETURN_IF_ERROR(validate_file_key(key));
  RETURN_IF_ERROR(session.check_continuity());
  return session.admit_file_ids({&key, 1})[0];
}

/// Releases the files that would pass check_before_commit(), with one check for all.
Result<std::vector<Result<LedgerRecord>>> release_admitted_files(StoreSession& session,
                                                                 std::span<const WholeFile> files) {
  RETURN_IF_ERROR(session.check_continuity());
  // The mark of a refused file is permanent, so it must not use the reserve.
  RETURN_IF_ERROR(session.get_store().access_records(&StoreBackend::check_reserve));
  BatchResults checks(files.size());
  std::vector<FileKey> keys;
  checks.apply_step([&](std::size_t index) {
    return validate_file_key(files[index].key.file).map([&] { keys.push_back(files[index].key.file); });
  });
  const BatchResults admissions = session.admit_file_ids(keys);
  if (const auto loss = session.get_loss()) return make_error(ErrorCode::Conflict, "{}", loss->message);
  std::vector<WholeFile> admitted_files;
  std::size_t key_index = 0;
  checks.apply_step(
      [&](std::size_t index) { return admissions[key_index++].map([&] { admitted_files.push_back(files[index]); }); });
  std::vector<Result<LedgerRecord>> records = session.get_store().release_files(admitted_files);
  std::vector<Result<LedgerRecord>> outcomes;
  for (std::size_t index = 0, record_index = 0; index < files.size(); ++index)
    outcomes.push_back(checks[index].and_then([&] { return std::move(records[record_index++]); }));
  return outcomes;
}

}  // namespace

StoreLocation make_directory_location(FileSystem& file_system, const std::string& directory) {
  return {.name = directory, .open_backend = std::bind_front(open_directory_backend, std::ref(file_system), directory)};
}

GuardedStore::GuardedStore(StoreLocation location, StorePosition position, const DeliveryStoreSettings& settings,
                           NodeId node, const Credentials* credentials, std::vector<StoreLocation> all_locations)
    : location_(std::move(location)),
      all_locations_(std::move(all_locations)),
      position_(position),
      settings_(settings),
      node_(node),
      credentials_(credentials),
      random_(derive_seed(settings.seed, position.index)) {}

void GuardedStore::set_known_stores(const KnownStores& known, bool is_urgent, WallTime now) {
  const std::lock_guard lock(mutex_);
  // In a directory, a comparison costs so little that it need not wait.
  if (is_urgent || (session_ && session_->has_free_reads() && known != known_)) ++urgent_count_;
  known_ = known;
  wall_time_ = now;
}

KnownStores GuardedStore::get_announcement() {
  const std::lock_guard lock(mutex_);
  if (!session_) return {};
  const StoreIdentity& identity = session_->get_identity();
  if (compared_urgent_count_ != urgent_count_ && !known_.contains(identity)) return {};
  return {{identity, session_->get_own_head()}};
}

StoreCondition GuardedStore::get_condition() {
  const std::lock_guard lock(mutex_);
  return {session_ ? std::optional(session_->get_identity()) : std::nullopt, fault_};
}

StoreIdentity GuardedStore::draw_identity(WallTime now) {
  const std::uint64_t id = random_();
  return {.index = static_cast<std::uint32_t>(position_.index),
          .count = static_cast<std::uint32_t>(position_.count),
          .creation_time_ms = to_milliseconds(now),
          .id = id,
          .lineage_id = id};
}

DeliveryStoreSettings GuardedStore::draw_settings() {
  DeliveryStoreSettings settings = settings_;
  settings.seed = random_();
  return settings;
}

auto GuardedStore::open_session(const KnownStores& known, WallTime now) -> Result<SessionPointer> {
  ASSIGN_OR_RETURN(const StoreContents contents, inspect_store(location_, credentials_, /*ignores_damage=*/false));
  StoreIdentity identity = contents.identity.value_or(draw_identity(now));
  if (!contents.identity && contents.has_ledger) identity.creation_time_ms = 0;
  if (!contents.has_format && (contents.identity || contents.has_ledger))
    return make_error(ErrorCode::Conflict, "{}/format has disappeared", kStoreStateDirectory);
  if (Result<> result = check_store_identity(known, identity); !result) {
    if (!contents.has_format) result.error().message.insert(0, "it holds no delivery store, and ");
    return tl::make_unexpected(result.error());
  }
  // Only a store without a history is new or of format 1. A second identity would displace the first after its repair.
  if (!contents.identity && contents.has_history)
    return make_error(ErrorCode::Conflict, "{}/identity/current has disappeared", kStoreStateDirectory);
  if (contents.identity && !contents.has_trusted_owner && !known.contains(identity)) {
    ASSIGN_OR_RETURN(const auto reader, location_.open_backend({.is_read_only = true}));
    ASSIGN_OR_RETURN(const bool is_trusted, has_trusted_release(*reader, identity.id, *credentials_));
    if (!is_trusted)
      return make_error(ErrorCode::Conflict, "no ground node of this fleet has signed it, and no neighbor knows it");
  }
  // `known` lacks the stores that this process has closed before its first link.
  if (contents.has_history || contents.has_ledger) has_seen_records_ = true;
  if (!contents.has_format && closure_count_ > 0 && (!has_had_link_ || has_seen_records_))
    return make_error(ErrorCode::Conflict, "it holds no delivery store, but this process has used one there");
  if (const auto name = contents.has_format ? std::nullopt : find_unknown_location(known)) {
    return make_error(ErrorCode::Conflict,
                      "it holds no delivery store, but {} is in use, and its history is older than this node's "
                      "knowledge. If this store has never existed, run 'crossflow store adopt --create'",
                      *name);
  }
  if (!contents.has_format && location_.authorize_creation)
    RETURN_IF_ERROR(location_.authorize_creation(/*is_adoption=*/false));

  const DeliveryStoreSettings settings = draw_settings();
  ASSIGN_OR_RETURN(auto backend, location_.open_backend(settings));
  RETURN_IF_ERROR(open_store_format(*backend, position_, /*is_read_only=*/false));
  // The owner precedes the identity. A store that the fleet knows must open even if it is full.
  const Result<> owner_result = contents.has_trusted_owner ? Result<>() : write_store_owner(*backend, *credentials_);
  if (!contents.identity) RETURN_IF_ERROR(owner_result);
  ASSIGN_OR_RETURN(identity, register_store_identity(*backend, identity));
  HistoryChain chain{node_, to_milliseconds(now), static_cast<std::uint32_t>(random_())};
  if (const auto entry = known.find(identity); entry != known.end()) {
    for (const auto& [other, head] : entry->second) {
      if (other.node == node_) chain.start_time_ms = std::max(chain.start_time_ms, other.start_time_ms + 1);
    }
  }
  // A hybrid logical clock: the order of chains is that of their starts, whatever the node's clock and memory say.
  ASSIGN_OR_RETURN(const auto directories, list_history_directories(*backend));
  if (!directories.empty())
    chain.start_time_ms = std::max(chain.start_time_ms, directories.back().chain.start_time_ms + 1);
  return std::make_shared<StoreSession>(std::move(backend), settings, identity, chain);
}

std::optional<std::string> GuardedStore::find_unknown_location(const KnownStores& known) const {
  for (std::size_t index = 0; index < all_locations_.size(); ++index) {
    if (index == position_.index) continue;
    const StoreLocation& other = all_locations_[index];
    const auto directories = other.open_backend({.is_read_only = true}).and_then([](const auto& backend) {
      return list_history_directories(*backend);
    });
    // One failed store must not prevent the creation of the others in a new fleet.
    if (!directories || directories->empty()) continue;
    const auto has_first_chain = [&](const auto& store) { return store.second.contains(directories->front().chain); };
    if (std::ranges::none_of(known, has_first_chain)) return other.name;
  }
  return std::nullopt;
}

auto GuardedStore::refresh_session() -> Result<SessionPointer> {
  std::unique_lock lock(mutex_);
  const KnownStores known = known_;
  const WallTime now = wall_time_;
  const std::uint64_t urgent_count = urgent_count_;
  const auto loss = loss_;
  // After an adoption on another node, the location holds the new identity.
  if (session_ && !check_store_identity(known, session_->get_identity())) end_session();
  SessionPointer session = session_;
  lock.unlock();

  const bool is_new = !session;
  const Result<> result = [&]() -> Result<> {
    if (is_new) {
      ASSIGN_OR_RETURN(session, open_session(known, now));
    }
    const StoreIdentity& identity = session->get_identity();
    RETURN_IF_ERROR(check_store_identity(known, identity));
    if (known.contains(identity)) RETURN_IF_ERROR(session->check_heads(known.at(identity)));
    if (!is_new) return {};
    if (loss && loss->first == identity) RETURN_IF_ERROR(loss->second.check_repair(*session));
    RETURN_IF_ERROR(check_restore_end(*session));
    return session->open_history();
  }();

  const std::optional<Error> error = result ? std::nullopt : std::optional(record_failure(session, result.error()));
  lock.lock();
  if (is_new && result) refused_generation_.reset();
  if (error && error->code == ErrorCode::Conflict && !refused_generation_) {
    refused_generation_ = 0;
    for (const auto& [identity, heads] : known)
      refused_generation_ = std::max<std::uint64_t>(*refused_generation_, identity.generation);
  }
  ++version_;
  if (is_new) fault_ = error;
  if (is_new && result) session_ = session;
  if (result || !session_) compared_urgent_count_ = urgent_count;
  if (error) return tl::make_unexpected(*error);
  return session;
}

Result<> GuardedStore::check_restore_end(StoreSession& session) {
  if (session.has_free_reads()) return {};
  std::unique_lock lock(mutex_);
  const bool needs_same_copy = refused_generation_ && session.get_identity().generation <= *refused_generation_;
  lock.unlock();
  return session.get_store().access_records([&](StoreBackend& backend) -> Result<> {
    const Result<std::string> copy_id = backend.read_copy_id();
    if (!copy_id && !needs_same_copy) return {};  // A full store must open, although that call may write.
    RETURN_IF_ERROR(copy_id);
    if (needs_same_copy && !copy_id->empty() && *copy_id != copy_id_) {
      return make_error(ErrorCode::Conflict,
                        "it was restored while this node was running; restart the node once the restore is complete");
    }
    copy_id_ = *copy_id;
    return {};
  });
}

void GuardedStore::end_session() {
  if (session_ && !session_->get_own_head().empty()) has_seen_records_ = true;
  session_.reset();
  ++closure_count_;
}

/// Ends `session`, which may be null, if it has found a loss. Returns the error to report.
Error GuardedStore::record_failure(const SessionPointer& session, Error error) {
  const auto loss = session ? session->get_loss() : std::nullopt;
  if (!loss) return error;
  error = {ErrorCode::Conflict, loss->message};
  const std::lock_guard lock(mutex_);
  if (loss->check_repair) loss_.emplace(session->get_identity(), *loss);
  if (session == session_) {
    end_session();
    fault_ = error;
    refused_generation_ = session->get_identity().generation;
    ++version_;
  }
  return error;
}

auto GuardedStore::acquire_session() -> Result<SessionPointer> {
  const auto find_session = [&]() -> std::optional<Result<SessionPointer>> {
    const std::lock_guard lock(mutex_);
    if (!session_ && fault_) return tl::make_unexpected(*fault_);
    if (session_ && compared_urgent_count_ == urgent_count_) return session_;
    return std::nullopt;
  };
  if (auto session = find_session()) return std::move(*session);
  const std::lock_guard lock(open_mutex_);
  if (auto session = find_session()) return std::move(*session);
  return refresh_session();
}

Result<> GuardedStore::check_store() {
  std::unique_lock open_lock(open_mutex_);
  const Result<SessionPointer> session = refresh_session();
  if (!session) {
    const std::lock_guard lock(mutex_);
    fault_ = session.error();
    return tl::make_unexpected(session.error());
  }
  open_lock.unlock();
  Result<> result = (*session)->audit_store().map_error(std::bind_front(&GuardedStore::record_failure, this, *session));
  // A session caches the ends of its log chains, which a copy may lack.
  const bool is_replaced = result && (*session)->is_replaced_by_copy();
  const std::lock_guard lock(mutex_);
  if (session_ == *session) fault_ = result ? std::nullopt : std::optional(result.error());
  if (session_ == *session && is_replaced) end_session();
  return result;
}

Result<bool> GuardedStore::adopt_store(bool may_create) {
  const std::lock_guard open_lock(open_mutex_);
  const Result<SessionPointer> session = refresh_session();
  if (session) return false;
  if (session.error().code != ErrorCode::Conflict) return tl::make_unexpected(session.error());
  ASSIGN_OR_RETURN(const StoreContents contents, inspect_store(location_, credentials_, /*ignores_damage=*/true));

  std::unique_lock lock(mutex_);
  StoreIdentity identity = draw_identity(wall_time_);
  identity.generation = contents.identity ? contents.identity->generation + 1 : 1;
  if (contents.identity) identity.lineage_id = contents.identity->lineage_id;
  for (const auto& [other, heads] : known_) {
    identity.generation = std::max(identity.generation, other.generation + 1);
    if (are_competing(identity, other)) identity.lineage_id = other.lineage_id;
  }
  const bool is_new = !contents.has_ledger && !(contents.identity && known_.contains(*contents.identity));
  lock.unlock();
  if (is_new && !may_create) {
    return make_error(ErrorCode::Conflict,
                      "it is empty. If the fleet's store is lost for good, repeat the command with --create; every "
                      "file ID can then be released again");
  }
  if (!contents.has_format && location_.authorize_creation)
    RETURN_IF_ERROR(location_.authorize_creation(/*is_adoption=*/true));
  ASSIGN_OR_RETURN(const auto backend, location_.open_backend(draw_settings()));
  RETURN_IF_ERROR(open_store_format(*backend, position_, /*is_read_only=*/false));
  if (!contents.has_trusted_owner) RETURN_IF_ERROR(write_store_owner(*backend, *credentials_));
  if (contents.has_ledger) RETURN_IF_ERROR(mark_store_as_copy(*backend));
  RETURN_IF_ERROR(advance_store_identity(*backend, contents.identity, identity));
  RETURN_IF_ERROR(refresh_session());
  return true;
}

template <typename Call>
std::invoke_result_t<Call, StoreSession&> GuardedStore::call_session(const Call& call) {
  const auto make_fault = [&](const Error& error) {
    return make_error(ErrorCode::Unavailable, "store {}: {}", location_.name, error.message);
  };
  const Result<SessionPointer> session = acquire_session();
  if (!session) return make_fault(session.error());
  auto result = call(**session);
  ++version_;
  if ((*session)->get_loss()) return make_fault(record_failure(*session, {}));
  return result;
}

template <typename Call>
Result<DeliveryStatus> GuardedStore::call_for_status(const FileKey& key, const Call& call) {
  return call_session([&](StoreSession& session) -> Result<DeliveryStatus> {
    // In a directory, every call can publish a file that was committed earlier.
    if (session.has_free_reads()) RETURN_IF_ERROR(session.check_continuity());
    ASSIGN_OR_RETURN(DeliveryStatus status, call(session));
    if (status.record) {
      RETURN_IF_ERROR(session.append_records(std::array{&std::as_const(*status.record)}));
    } else if (session.is_in_history(key)) {
      RETURN_IF_ERROR(session.check_ledger_record(key));
    }
    return status;
  });
}

std::vector<Result<LedgerRecord>> GuardedStore::release_files(std::span<const WholeFile> files) {
  auto outcomes = call_session([&](StoreSession& session) -> Result<std::vector<Result<LedgerRecord>>> {
    ASSIGN_OR_RETURN(auto results, release_admitted_files(session, files));
    std::vector<const LedgerRecord*> records;
    for (const Result<LedgerRecord>& result : results) {
      if (result) records.push_back(&*result);
    }
    // The files are released, so the caller must ask again instead of counting an error against them.
    if (const Result<> result = session.append_records(records); !result)
      return make_error(ErrorCode::Unavailable, "{}", result.error().message);
    return results;
  });
  if (outcomes) return std::move(*outcomes);
  return {files.size(), Result<LedgerRecord>(tl::make_unexpected(outcomes.error()))};
}

Result<DeliveryStatus> GuardedStore::write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash,
                                                   ContentPieces content, WallTime now) {
  return call_for_status(file.key.file, [&](StoreSession& session) {
    return session.get_store().write_segment(file, index, hash, content, now);
  });
}

Result<DeliveryStatus> GuardedStore::write_manifest(const StagedFile& file, ByteView manifest, WallTime now) {
  return call_for_status(
      file.key.file, [&](StoreSession& session) { return session.get_store().write_manifest(file, manifest, now); });
}

Result<DeliveryStatus> GuardedStore::commit_file(const StagedFile& file, std::span<const Digest> segment_hashes,
                                                 const ReleaseInfo& release, WallTime now) {
  return call_for_status(file.key.file, [&](StoreSession& session) -> Result<DeliveryStatus> {
    RETURN_IF_ERROR(check_before_commit(session, file.key.file));
    return session.get_store().commit_file(file, segment_hashes, release, now);
  });
}

Result<DeliveryStatus> GuardedStore::get_status(const DeliveryKey& key, WallTime now) {
  return call_for_status(key.file, [&](StoreSession& session) { return session.get_store().get_status(key, now); });
}

Result<LedgerRecord> GuardedStore::cancel_file(const DeliveryKey& key) {
  const auto cancel = [&](StoreSession& session) -> Result<DeliveryStatus> {
    RETURN_IF_ERROR(check_before_commit(session, key.file));
    ASSIGN_OR_RETURN(LedgerRecord record, session.get_store().cancel_file(key));
    return DeliveryStatus{.record = std::move(record)};
  };
  ASSIGN_OR_RETURN(DeliveryStatus status, call_for_status(key.file, cancel));
  return std::move(*status.record);
}

Result<> GuardedStore::access_records(const std::function<Result<>(StoreBackend&)>& access) {
  return call_session([&](StoreSession& session) -> Result<> {
    RETURN_IF_ERROR(session.check_continuity());
    RETURN_IF_ERROR(session.get_store().access_records(access));
    return session.check_continuity();
  });
}

Result<> GuardedStore::discard_upload(const DeliveryKey& upload_key) {
  return call_session([&](StoreSession& session) { return session.get_store().discard_upload(upload_key); });
}

Result<Bytes> GuardedStore::read_manifest(const DeliveryKey& key) {
  return call_session([&](StoreSession& session) { return session.get_store().read_manifest(key); });
}

Result<std::size_t> GuardedStore::collect_staging(WallTime now) {
  return call_session([&](StoreSession& session) { return session.collect_staging(now); });
}

std::vector<FileKey> GuardedStore::list_unresolved_files() {
  const std::lock_guard lock(mutex_);
  return session_ ? session_->get_store().list_unresolved_files() : std::vector<FileKey>();
}

Result<> GuardedStore::resolve_publication(const FileKey& key, std::optional<bool> was_published) {
  return call_session(
      [&](StoreSession& session) { return session.get_store().resolve_publication(key, was_published); });
}

Result<> GuardedStore::probe_write_access(std::size_t store_index, std::uint64_t byte_count) {
  return call_session(
      [&](StoreSession& session) { return session.get_store().probe_write_access(store_index, byte_count); });
}

Result<std::vector<std::string>> GuardedStore::list_tenants() {
  return call_session([&](StoreSession& session) { return session.get_store().list_tenants(); });
}

Result<std::vector<std::string>> GuardedStore::list_file_ids(const std::string& tenant) {
  return call_session([&](StoreSession& session) { return session.get_store().list_file_ids(tenant); });
}

Result<std::optional<LedgerRecord>> GuardedStore::read_record(const FileKey& key) {
  return call_session([&](StoreSession& session) { return session.get_store().read_record(key); });
}

Result<bool> GuardedStore::is_published(const LedgerRecord& record) {
  return call_session([&](StoreSession& session) { return session.get_store().is_published(record); });
}

Result<std::unique_ptr<File>> GuardedStore::open_release(const LedgerRecord& record) {
  return make_error(ErrorCode::InvalidArgument, "a ground node cannot open {}", get_location(record));
}

std::string GuardedStore::get_location(const LedgerRecord& record) const { return location_.name + "/" + record.path; }

}  // namespace crossflow
