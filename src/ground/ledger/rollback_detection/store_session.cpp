#include "ground/ledger/rollback_detection/store_session.hpp"

#include <tuple>
#include <utility>

#include "ground/ledger/release_protocol/backend_store.hpp"
#include "ground/ledger/release_protocol/unresolved_markers.hpp"
#include "ground/ledger/rollback_detection/file_id_marks.hpp"
#include "ground/ledger/rollback_detection/log_end_check.hpp"
#include "ground/ledger/rollback_detection/store_check.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

// These bound the reads of one call.
constexpr int kFirstAuditReadCount = 256;
constexpr int kAuditReadCount = 16;
constexpr std::size_t kImportFileCount = 4096;
/// A pass over the ledger starts at most once in this many audits, so that a small, idle store gets few requests.
constexpr std::uint64_t kAuditCountPerPass = 15;
constexpr std::uint64_t kAuditCountPerMarkerPass = 150;

}  // namespace

StoreSession::StoreSession(std::unique_ptr<StoreBackend> backend, const DeliveryStoreSettings& settings,
                           const StoreIdentity& identity, const HistoryChain& chain)
    : backend_(*backend),
      log_(std::make_shared<ReleaseLogWriter>(backend_, identity.id, chain)),
      store_(make_backend_store(std::move(backend), settings, log_)),
      log_import_(backend_, *store_, *log_),
      identity_(identity),
      chain_(chain),
      writer_(backend_, {identity.id, chain}, std::bind_front(&StoreSession::confirm_entry, this)),
      is_ledger_imported_(identity.creation_time_ms != 0 && identity.generation == 0) {}

tl::unexpected<Error> StoreSession::record_loss(Loss loss) {
  const std::lock_guard lock(mutex_);
  if (!loss_) loss_ = std::move(loss);
  return make_error(ErrorCode::Conflict, "{}", loss_->message);
}

std::optional<StoreSession::Loss> StoreSession::get_loss() {
  const std::lock_guard lock(mutex_);
  return loss_;
}

HistoryHeads StoreSession::get_own_head() const {
  const std::uint64_t number = own_head_;
  return number == 0 ? HistoryHeads() : HistoryHeads{{chain_, number}};
}

Result<> StoreSession::check_identity() {
  ASSIGN_OR_RETURN(const auto change, find_identity_change(backend_, identity_));
  return change ? record_loss({*change}) : Result<>();
}

Result<> StoreSession::check_entry(const HistoryChain& chain, std::uint64_t number) {
  ASSIGN_OR_RETURN(const auto rollback, find_rollback(backend_, {identity_.id, chain}, number));
  if (!rollback) return {};
  RETURN_IF_ERROR(check_identity());
  return record_loss({*rollback, [=](StoreSession& session) { return session.check_entry(chain, number); }});
}

Result<HistoryEntry> StoreSession::read_entry(const HistoryChain& chain, std::uint64_t number) {
  const HistoryDirectory directory{identity_.id, chain};
  ASSIGN_OR_RETURN(auto entry, read_history_entry(backend_, directory, number));
  if (entry) return std::move(*entry);
  return record_loss({fmt::format("{}/{} is missing or damaged", kStoreStateDirectory, directory.get_entry_key(number)),
                      [=](StoreSession& session) { return session.read_entry(chain, number).map([](auto&&) {}); }});
}

Result<> StoreSession::check_ledger_record(const FileKey& key) {
  const auto record = store_->read_record(key);
  if (record && !*record) {
    return record_loss(
        {fmt::format("its ledger has lost the record of {}/{}, and 'crossflow releases verify' lists any others",
                     key.tenant, key.file_id),
         [=](StoreSession& session) { return session.check_ledger_record(key); }});
  }
  // An unreadable record still prevents a second release, and must not stop the other file IDs.
  if (!record && record.error().code == ErrorCode::Unavailable) return tl::make_unexpected(record.error());
  return {};
}

BatchResults StoreSession::create_marks(std::span<const FileKey> keys) {
  std::unique_lock lock(mutex_);
  const std::string text = encode_mark(seen_heads_);
  lock.unlock();
  std::vector<StoreRecord> marks;
  for (const FileKey& key : keys) marks.push_back({get_mark_key(key), text});
  return backend_.create_records(marks);
}

BatchResults StoreSession::admit_file_ids(std::span<const FileKey> keys) {
  const BatchResults created = create_marks(keys);
  // An earlier try has marked these IDs. Either it did not reach its commit, or its record is lost.
  std::set<FileKey> unrecorded_keys;
  std::set<HistoryHeads> marks;
  std::mutex result_mutex;
  DirectoryMemo synced;
  const auto check_key = [&](std::size_t index) -> Result<> {
    const FileKey& key = keys[index];
    if (is_in_history(key)) return check_ledger_record(key);
    if (created[index]) return {};
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, created[index]));
    ASSIGN_OR_RETURN(const auto record, store_->read_record(key));
    ASSIGN_OR_RETURN(const auto mark, backend_.read_record(get_mark_key(key)));
    const std::lock_guard lock(result_mutex);
    if (!record) {
      unrecorded_keys.insert(key);
      marks.insert(parse_mark(mark.value_or("")));
    }
    // The mark's creator may have crashed before its sync.
    return synced.run_once(get_parent_path(get_mark_key(key)), std::bind_front(&StoreBackend::sync_records, &backend_));
  };
  const bool needs_reads = !created.get_first_failure();
  BatchResults results = run_in_parallel(keys.size(), check_key, needs_reads ? backend_.get_max_caller_count() : 1);
  if (unrecorded_keys.empty()) return results;
  const Result<> search_result = search_history(unrecorded_keys, marks);
  results.apply_step(
      [&](std::size_t index) { return unrecorded_keys.contains(keys[index]) ? search_result : Result<>(); });
  return results;
}

Result<> StoreSession::search_history(const std::set<FileKey>& keys, const std::set<HistoryHeads>& marks) {
  ASSIGN_OR_RETURN(const auto directories, list_history_directories(backend_));
  const auto search_chain = [&](std::size_t index) -> Result<> {
    const HistoryDirectory& directory = directories[index];
    std::uint64_t start = UINT64_MAX;
    for (const HistoryHeads& mark : marks)
      start = std::min(start, count_earlier_entries(mark, directory.chain).value_or(UINT64_MAX));
    if (directory.store_id != identity_.id || start == UINT64_MAX) return {};
    ASSIGN_OR_RETURN(std::uint64_t number, find_history_head(backend_, directory, start));
    while (number > start) {
      ASSIGN_OR_RETURN(const HistoryEntry entry, read_entry(directory.chain, number));
      for (const HistoryFile& file : entry.files) {
        if (keys.contains(file.key)) RETURN_IF_ERROR(check_ledger_record(file.key));
      }
      number -= entry.span;
    }
    return {};
  };
  return run_in_parallel(directories.size(), search_chain, backend_.get_max_caller_count()).get_first_failure();
}

Result<> StoreSession::import_ledger() {
  if (is_ledger_imported_) return {};
  const std::string completion_key = fmt::format("{}/.imported-{:016x}", kMarkArea, identity_.id);
  if (!unimported_tenants_) {
    ASSIGN_OR_RETURN(is_ledger_imported_, backend_.has_entry(completion_key));
    if (is_ledger_imported_) return {};
    ASSIGN_OR_RETURN(unimported_tenants_, store_->list_tenants());
  }
  for (; unimported_keys_.size() < kImportFileCount && !unimported_tenants_->empty(); unimported_tenants_->pop_back()) {
    const std::string& tenant = unimported_tenants_->back();
    ASSIGN_OR_RETURN(auto file_ids, store_->list_file_ids(tenant));
    RETURN_IF_ERROR(backend_.sync_records(fmt::format("{}/{}", kLedgerArea, tenant)));
    for (std::string& file_id : file_ids) {
      if (validate_file_id(file_id)) unimported_keys_.push_back({tenant, std::move(file_id)});
    }
  }
  const std::size_t remaining_count = unimported_keys_.size() - std::min(unimported_keys_.size(), kImportFileCount);
  std::vector<FileKey> keys;
  std::vector<HistoryFile> files;
  for (const FileKey& key : std::span(unimported_keys_).subspan(remaining_count)) {
    if (is_in_history(key)) continue;
    keys.push_back(key);
    files.push_back({key});
  }
  const BatchResults created = create_marks(keys);
  for (std::size_t index = 0; index < keys.size(); ++index)
    RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, created[index]));
  if (!files.empty()) RETURN_IF_ERROR(writer_.append_files(files));
  index_.add_files(files);
  unimported_keys_.resize(remaining_count);
  if (remaining_count > 0 || !unimported_tenants_->empty()) return {};
  RETURN_IF_ERROR(ignore_error(ErrorCode::AlreadyExists, backend_.create_record(completion_key, "")));
  unimported_keys_.shrink_to_fit();
  is_ledger_imported_ = true;
  return {};
}

Result<> StoreSession::check_heads(const HistoryHeads& heads) {
  for (const auto& [chain, number] : heads) {
    std::unique_lock lock(mutex_);
    if (checked_heads_[chain] >= number) continue;
    lock.unlock();
    RETURN_IF_ERROR(check_entry(chain, number));
    lock.lock();
    newest_heads_[chain] = checked_heads_[chain] = seen_heads_[chain] = std::max(seen_heads_[chain], number);
  }
  return {};
}

Result<> StoreSession::check_newest_heads() {
  std::unique_lock lock(mutex_);
  const HistoryHeads heads = newest_heads_;
  lock.unlock();
  for (const auto& [chain, number] : heads) RETURN_IF_ERROR(check_entry(chain, number));
  // The key of an entry includes the store's ID.
  return heads.empty() ? check_identity() : Result<>();
}

Result<> StoreSession::check_continuity() {
  // Under load, confirm_entry() makes this check continuously, which saves a remote store a request.
  return !has_free_reads() && writer_.is_writing() ? Result<>() : check_newest_heads();
}

/// The check follows the write, so it also covers the ledger records that were written before.
Result<> StoreSession::confirm_entry(std::uint64_t number, const Result<>& write_result) {
  RETURN_IF_ERROR(check_newest_heads());
  RETURN_IF_ERROR(write_result);
  const std::lock_guard lock(mutex_);
  if (loss_) return make_error(ErrorCode::Conflict, "{}", loss_->message);
  own_head_ = checked_heads_[chain_] = seen_heads_[chain_] = number;
  newest_heads_ = {{chain_, number}};
  return {};
}

Result<> StoreSession::append_records(std::span<const LedgerRecord* const> records) {
  if (const auto loss = get_loss()) return make_error(ErrorCode::Conflict, "{}", loss->message);
  std::vector<HistoryFile> files;
  for (const LedgerRecord* record : records) {
    HistoryFile file = make_history_file(*record);
    // The node announces only its own head, and the writer of an earlier entry may have crashed before announcing it.
    if (own_head_ > 0 && index_.find_outcome_hash(file.key) == file.outcome_hash) continue;
    files.push_back(std::move(file));
    // A node of an earlier version that crashes before its log entry leaves nothing that a collector could find.
    ASSIGN_OR_RETURN(const bool may_be_unlogged, record->log_position ? false : store_->is_published(*record));
    if (may_be_unlogged) RETURN_IF_ERROR(log_->log_releases({&record, 1}).get_first_failure());
  }
  if (files.empty()) return {};
  RETURN_IF_ERROR(writer_.append_files(files));
  index_.add_files(files);
  const std::lock_guard lock(mutex_);
  newest_key_ = files.back().key;
  return {};
}

Result<std::size_t> StoreSession::collect_staging(WallTime now) {
  RETURN_IF_ERROR(check_continuity());
  ASSIGN_OR_RETURN(const std::size_t collected_count, store_->collect_staging(now));
  LogEndCheck check(backend_);
  const auto find_lost_end = [&](const std::string& tenant, const HistoryChain& chain) -> Result<LostLogEnd> {
    const bool is_importing = log_import_.is_completing_chains();
    ASSIGN_OR_RETURN(const UnloggedReleases unlogged, check.find_unlogged_releases(tenant, chain));
    LostLogEnd lost_end{.min_head = unlogged.head, .is_imported = is_importing};
    for (const LedgerRecord& record : unlogged.releases) {
      if (is_importing || !log_->has_position(record)) continue;  // The import lists it.
      lost_end = {std::max(lost_end.last_number, record.log_position->entry_count + 1), !unlogged.has_gap,
                  std::max(lost_end.latest_release_time, record.release->release_time), lost_end.release_count + 1,
                  unlogged.head};
    }
    return lost_end;
  };
  RETURN_IF_ERROR(log_->close_earlier_chains(find_lost_end));
  return collected_count;
}

Result<> StoreSession::open_history() {
  ASSIGN_OR_RETURN(auto directories, list_history_directories(backend_));
  std::erase_if(directories, [&](const HistoryDirectory& directory) { return directory.store_id != identity_.id; });
  const auto find_head = [&](std::size_t index) -> Result<> {
    const HistoryDirectory& directory = directories[index];
    ASSIGN_OR_RETURN(const std::uint64_t head, find_history_head(backend_, directory));
    // Its writer may have crashed before the sync, and only the absence of a durable entry is a loss.
    RETURN_IF_ERROR(backend_.sync_records(directory.get_key()));
    const std::lock_guard lock(mutex_);
    seen_heads_[directory.chain] = std::max(seen_heads_[directory.chain], head);
    return {};
  };
  RETURN_IF_ERROR(run_in_parallel(directories.size(), find_head, backend_.get_max_caller_count()).get_first_failure());
  RETURN_IF_ERROR(load_entries());
  const auto is_own = [&](const HistoryDirectory& directory) { return directory.chain.node == chain_.node; };
  backend_.update_origin_time();
  copy_id_ = backend_.read_copy_id().value_or("");  // A full store must open, although that call may write.
  return log_import_.start_import(identity_.id, copy_id_, chain_.node, std::ranges::any_of(directories, is_own));
}

Result<> StoreSession::load_entries() {
  std::vector<EntryRange> ranges;
  std::unique_lock lock(mutex_);
  for (const auto& [chain, head] : seen_heads_) {
    if (chain != chain_ && head > loaded_heads_[chain]) ranges.push_back({chain, loaded_heads_[chain], head});
  }
  lock.unlock();
  std::ranges::stable_sort(ranges, std::greater(), [](const EntryRange& range) { return range.chain.start_time_ms; });
  std::atomic<std::size_t> file_count = 0;
  const auto load_range = [&](std::size_t index) -> Result<> {
    const EntryRange& range = ranges[index];
    for (std::uint64_t number = range.end; number > range.start && file_count < HistoryIndex::kMinCapacity;) {
      ASSIGN_OR_RETURN(const HistoryEntry entry, read_entry(range.chain, number));
      index_.add_files(entry.files);
      file_count += entry.files.size();
      number -= entry.span;
      const std::lock_guard key_lock(mutex_);
      if (!newest_key_) newest_key_ = entry.files.back().key;
    }
    loaded_heads_.at(range.chain) = range.end;
    return {};
  };
  return run_in_parallel(ranges.size(), load_range, backend_.get_max_caller_count()).get_first_failure();
}

/// Starts with the oldest entries, which an expiry rule removes first.
Result<> StoreSession::audit_ledger(int read_count) {
  for (; read_count > 0; --read_count) {
    if (!unaudited_files_.empty()) {
      RETURN_IF_ERROR(check_ledger_record(unaudited_files_.back().key));
      if (!oldest_key_) oldest_key_ = unaudited_files_.back().key;
      unaudited_files_.pop_back();
    } else if (!unaudited_ranges_.empty()) {
      EntryRange& range = unaudited_ranges_.front();
      ASSIGN_OR_RETURN(const HistoryEntry entry, read_entry(range.chain, range.start + 1));
      unaudited_files_.assign(entry.get_new_files().rbegin(), entry.get_new_files().rend());
      if (++range.start == range.end) unaudited_ranges_.pop_front();
    }
  }
  return {};
}

/// Ignores errors, because one unreadable record must not stop the audit, and the next pass repeats each call.
void StoreSession::audit_unresolved_markers() {
  if (audit_count_ % kAuditCountPerMarkerPass == 0 && unaudited_marked_keys_.empty())
    unaudited_marked_keys_ = list_marked_keys(backend_).value_or(std::vector<FileKey>());
  for (int count = 0; count < kAuditReadCount && !unaudited_marked_keys_.empty(); ++count) {
    const FileKey key = std::move(unaudited_marked_keys_.back());
    unaudited_marked_keys_.pop_back();
    const auto record = store_->read_record(key).value_or(std::nullopt);
    if (record && record->release && read_logged_release_state(*store_, *record) == LoggedReleaseState::Unresolved)
      std::ignore = store_->get_status({key}, WallTime());
  }
}

Result<> StoreSession::audit_store() {
  ASSIGN_OR_RETURN(const bool has_format, has_store_format(backend_));
  if (!has_format) return record_loss({fmt::format("{}/format has disappeared", kStoreStateDirectory)});
  RETURN_IF_ERROR(check_identity());
  RETURN_IF_ERROR(check_continuity());
  // An earlier audit may hang, or may still list a large ledger.
  if (is_auditing_.exchange(true)) return {};
  Result<> result = advance_audit();
  is_auditing_ = false;
  return result;
}

Result<> StoreSession::advance_audit() {
  std::unique_lock lock(mutex_);
  const std::optional<FileKey> newest_key = newest_key_;
  if (audit_count_ % kAuditCountPerPass == 0 && unaudited_ranges_.empty()) {
    for (const auto& [chain, head] : seen_heads_) {
      if (head > 0) unaudited_ranges_.push_back({chain, 0, head});
    }
    std::ranges::stable_sort(unaudited_ranges_, {}, [](const EntryRange& range) { return range.chain.start_time_ms; });
  }
  lock.unlock();
  if (newest_key) RETURN_IF_ERROR(check_ledger_record(*newest_key));
  // A pass over a large ledger takes months, and an expiry rule removes the oldest record first.
  if (oldest_key_ && audit_count_ % kAuditCountPerPass == 0) RETURN_IF_ERROR(check_ledger_record(*oldest_key_));
  RETURN_IF_ERROR(load_entries());
  RETURN_IF_ERROR(import_ledger());
  RETURN_IF_ERROR(log_import_.advance_import());
  audit_unresolved_markers();
  // An operator may have resolved these through another node.
  const std::vector<FileKey> unresolved_keys = store_->list_unresolved_files();
  for (std::size_t index = 0; index < std::min<std::size_t>(unresolved_keys.size(), kAuditReadCount); ++index) {
    const FileKey& key = unresolved_keys[(audit_count_ * kAuditReadCount + index) % unresolved_keys.size()];
    std::ignore = store_->resolve_publication(key, std::nullopt);
  }
  return audit_ledger(audit_count_++ == 0 ? kFirstAuditReadCount : kAuditReadCount);
}

}  // namespace crossflow
