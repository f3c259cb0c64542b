#include "satellite/spool/spool.hpp"

#include <tuple>

#include "base/core/arithmetic.hpp"
#include "satellite/spool/held_imports.hpp"
#include "satellite/spool/migration_target.hpp"
#include "satellite/spool/record_table.hpp"
#include "satellite/spool/spool_health.hpp"
#include "satellite/spool/spool_identity.hpp"
#include "satellite/spool/spool_recovery.hpp"
#include "satellite/spool/spool_space.hpp"
#include "satellite/spool/upload_writer.hpp"

namespace crossflow {
namespace {

/// The index is compacted once it has this many frames more than two for each record.
constexpr std::uint64_t kMaxSurplusFrameCount = 1024;
/// The history that remains when it competes with a file for the volume.
constexpr std::uint64_t kMinFinalRecordCount = 1000;
/// During a burst, larger files share packs too (journal/streaming-intake.md). A start reads every pack, so that ends
/// at kMaxBurstPackedBytes.
constexpr std::uint64_t kMinBurstUploadCount = 4;
constexpr std::uint64_t kBurstInlineFactor = 8;
constexpr std::uint64_t kMaxBurstPackedBytes = 256 << 20;
constexpr std::uint64_t kMaxHeldImportBytes = 16 << 20;

SpoolSpace::Amount get_charge(const StoredRecord& stored) {
  return {
      .bytes = stored.count_content_bytes(), .file_count = 1, .memory_bytes = stored.record.estimate_memory_bytes()};
}

/// Any other change is an outcome, which the ground's ledger or the damaged copy repeats after a restart.
bool is_client_request(const SpoolStatus& previous, const SpoolStatus& status) {
  return (status.state == SpoolState::Active || status.state == SpoolState::Cancelling) && status != previous;
}

struct FreedFile {
  SpoolHandle handle;
  SpoolSpace::Amount charge;
  bool is_final = false;  ///< Otherwise it is discarded, and keeps its entry.
};

/// The evictions whose blocks the volume has not freed. A snapshot, a hard link or an open descriptor may hold them,
/// and those of the other files of that time too. Some file systems only free blocks late.
struct HeldBlocks {
  std::int64_t last_sequence = 0;          ///< No file up to it is evicted for the volume.
  std::uint64_t freed_capacity_bytes = 0;  ///< The result of read_volume_capacity() that ends this.
};

class DiskSpool final : public Spool, private UploadTarget, private MigrationTarget {
 public:
  DiskSpool(FileSystem& file_system, SpoolSettings settings)
      : file_system_(file_system),
        settings_(std::move(settings)),
        packs_(file_system, get_spool_content_directory(settings_.directory)),
        index_(file_system, settings_.directory + "/index"),
        markers_(file_system, settings_.directory),
        held_(std::min(kMaxHeldImportBytes, settings_.memory_limit_bytes / 16)),
        table_(settings_.get_history_limit()),
        space_({settings_.capacity_bytes, settings_.max_file_count, settings_.get_admission_memory_bytes()}),
        volume_(file_system, packs_.get_directory(), settings_.reserve_file_bytes),
        health_(packs_.get_directory()) {}

  Result<> recover_state() override {
    const std::lock_guard lock(update_mutex_);
    needs_check_ = false;
    Result<> result = is_open_ ? check_open_volume() : open_volume();
    if (result && settings_.migrate_spool != nullptr)
      result = settings_.migrate_spool(file_system_, settings_.directory, *this);
    if (result) {
      const std::lock_guard claim_lock(claim_mutex_);
      result = write_spool_identity(file_system_, settings_, claim_);
    }
    if (result && health_.has_faults()) result = prune_missing_names();
    measure_volume();
    if (!markers_.get_unindexed_records().empty() || !get_overdrawn_keys().empty()) needs_check_ = true;
    health_.edit_state([&](SpoolHealth::State& state) {
      state.error = result ? std::nullopt : std::optional(result.error());
      state.has_lost_files = table_.get_totals().lost_record_count > 0;
    });
    return result;
  }

  Result<std::unique_ptr<SpoolWriter>> create_writer(const std::string& tenant, std::optional<std::uint64_t> size,
                                                     ImportableFile* file, const std::string& file_id,
                                                     EvictionRight right) override {
    RETURN_IF_ERROR(validate_tenant_name(tenant));
    RETURN_IF_ERROR(health_.check_available());
    measure_volume();
    const std::optional<StoredRecord> known = table_.find_stored_record({tenant, file_id});
    const bool is_failed = known && known->record.status.state == SpoolState::Failed;
    return create_upload_writer({file_system_, packs_, space_, volume_, *this}, tenant, size, file,
                                is_failed ? get_charge(*known).bytes : 0,
                                // A repeated submission may turn out to be a duplicate or a conflict.
                                known ? EvictionRight() : right);
  }

  Result<std::shared_ptr<void>> reserve_memory(const std::string& tenant, std::uint64_t byte_count) override {
    return space_.reserve_memory(tenant, byte_count);
  }

  Result<> confirm_file(const FileKey& key) override {
    table_.lock_key(key);
    Result<> result = repeat_confirmation(key);
    table_.unlock_key(key);
    return result;
  }

  std::vector<SpoolRecord> take_unreported_records() override {
    std::vector<SpoolRecord> records;
    const std::lock_guard lock(mutex_);
    for (const FileKey& key : std::exchange(unreported_keys_, {})) {
      if (std::optional<SpoolRecord> record = table_.find_record(key)) records.push_back(std::move(*record));
    }
    return records;
  }

  std::vector<FileKey> take_evicted_keys() override {
    if (!has_evicted_keys_) return {};
    const std::lock_guard lock(mutex_);
    has_evicted_keys_ = false;
    return std::exchange(evicted_keys_, {});
  }

  void mark_started(const FileKey& key) override { table_.mark_started(key); }

  Result<std::optional<SpoolRecord>> find_record(const FileKey& key) override {
    if (!is_open_) RETURN_IF_ERROR(health_.check_available());
    return table_.find_record(key);
  }
  Result<std::vector<SpoolRecord>> list_records(const SpoolQuery& query) override {
    if (!is_open_) RETURN_IF_ERROR(health_.check_available());
    return table_.list_records(query);
  }
  Result<Bytes> read_manifest(const SpoolHandle& handle) override {
    if (const auto held = held_.find_file(handle.pack)) return held->manifest;
    Result<Bytes> manifest = packs_.read_manifest(handle);
    if (!manifest) RETURN_IF_ERROR(explain_error(tl::make_unexpected(manifest.error())));
    return manifest;
  }
  Result<> read_content(const SpoolHandle& handle, std::uint64_t offset,
                        std::span<const MutableByteView> buffers) override {
    if (const auto held = handle.content_file == 0 ? held_.find_file(handle.pack) : nullptr)
      return read_inline_content(*held, offset, buffers);
    return explain_error(packs_.read_content(handle, offset, buffers));
  }

  Result<> update_records(std::span<const SpoolUpdate> updates) override {
    const std::lock_guard lock(update_mutex_);
    return apply_updates(updates);
  }

  void reclaim_space() override {
    const std::lock_guard reclaim_lock(reclaim_mutex_);
    std::unique_lock lock(mutex_);
    auto files = std::exchange(unlinked_files_, {});
    lock.unlock();
    files.clear();
  }

  Result<> run_with_reserve(const std::function<Result<>()>& write) override {
    if (!is_open_ || !check_identity()) return write();
    Result<> result = volume_.run_with_reserve(write);
    volume_.refill_reserve();
    return result;
  }

  [[nodiscard]] Result<std::string> find_unidentified_path(const std::string& name) const override {
    RETURN_IF_ERROR(health_.check_available());
    if (health_.is_unidentified(name)) return packs_.get_directory() + "/" + name;
    return make_error(ErrorCode::NotFound, "the spool has no content \"{}\" that lacks a record", name);
  }

  void set_quotas(TenantQuotas quotas, TenantQuotas reserves) override {
    space_.set_quotas(std::move(quotas), std::move(reserves));
  }
  [[nodiscard]] SpoolUsage get_usage() const override { return space_.get_usage(); }
  [[nodiscard]] HistoryLimit get_history_limit() const override { return settings_.get_history_limit(); }
  [[nodiscard]] bool has_active_files(const std::string& tenant) const override {
    return table_.has_active_files(tenant);
  }
  [[nodiscard]] bool needs_check() const override { return needs_check_ || has_io_error_ || has_faults(); }
  [[nodiscard]] bool has_faults() const override { return health_.has_faults(); }
  [[nodiscard]] std::vector<std::string> list_faults() const override { return health_.list_faults(); }
  std::vector<std::string> take_warnings() override { return health_.take_warnings(); }

 private:
  /// Requires update_mutex_.
  Result<> apply_updates(std::span<const SpoolUpdate> updates) {
    RETURN_IF_ERROR(require_volume());
    std::vector<StoredRecord> changed_records;
    std::vector<StoredRecord> open_records;
    std::vector<StoredRecord> held_records;  // Only in memory. After a restart, the ground repeats their outcomes.
    std::map<FileKey, FreedFile> freed_files;
    std::set<FileKey> requested_keys;
    std::uint64_t repeatable_bytes = 0;  // Of the changes that keep a file's state, such as a pause.
    for (const SpoolUpdate& update : updates) {
      std::optional<StoredRecord> stored = table_.start_update(update.key);
      if (!stored || (freed_files.contains(update.key) && freed_files[update.key].is_final)) continue;
      if (update.sequence && *update.sequence != stored->record.handle.sequence) continue;
      if (stored->record.status.reason == CancellationReason::Evicted &&
          update.status.reason != CancellationReason::Evicted && update.status.state != SpoolState::Acknowledged)
        continue;
      const bool becomes_final = is_final(update.status.state);
      CROSSFLOW_CHECK(becomes_final || (update.status.is_discarded ? update.status.state == SpoolState::Cancelling
                                                                   : !stored->record.status.is_discarded));
      if (becomes_final || update.status.is_discarded)
        freed_files[update.key] = {stored->record.handle, get_charge(*stored), becomes_final};
      if (is_client_request(stored->record.status, update.status)) {
        requested_keys.insert(update.key);
        // The change's own frame, and those that it adds to the reservation or takes from it.
        const std::uint64_t frame_count =
            1 + count_pending_frames(update.status) - count_pending_frames(stored->record.status);
        if (update.status.state == stored->record.status.state && !update.status.is_discarded)
          repeatable_bytes += frame_count * estimate_index_frame_bytes(stored->record);
        RETURN_IF_ERROR(import_held_file(stored->record.handle.pack));
      }
      stored->record.status = update.status;
      if (held_.find_file(stored->record.handle.pack)) {
        held_records.push_back(std::move(*stored));
        continue;
      }
      changed_records.push_back(*stored);
      if (!becomes_final) open_records.push_back(std::move(*stored));
    }
    if (changed_records.empty() && held_records.empty()) return {};
    if (repeatable_bytes > 0)  // Their number has no limit, so they must not use the space of the final records.
      RETURN_IF_ERROR(explain_error(run_with_reserve([&] { return reserve_index_space(repeatable_bytes); })));
    if (!changed_records.empty()) {
      RETURN_IF_ERROR(explain_error(write_statuses(open_records, requested_keys)));
      Result<> result = commit_to_index(changed_records);
      if (!result && result.error().code == ErrorCode::NoSpace && requested_keys.empty() && !freed_files.empty())
        result = markers_.add_records(changed_records);
      RETURN_IF_ERROR(result);
    }
    for (const StoredRecord& stored : held_records) table_.put_record(stored);
    for (StoredRecord& stored : changed_records) table_.put_record(std::move(stored));
    free_contents(freed_files);
    std::erase_if(held_records, [](const StoredRecord& stored) { return !is_final(stored.record.status.state); });
    for (const StoredRecord& stored : held_records) held_.remove_file(stored.record.handle.pack);
    if (!held_records.empty()) std::ignore = commit_to_index(held_records);  // Their content may have made room.
    if (index_.get_frame_count() > 2 * table_.get_totals().record_count + kMaxSurplusFrameCount) compact_index();
    volume_.refill_reserve();
    std::ignore = reserve_index_space(0);
    return {};
  }

  /// Durably discards files that together have `byte_count` bytes, or none. Returns their bytes. Requires
  /// update_mutex_.
  Result<std::uint64_t> evict_files(const std::string& tenant, EvictionRight right, std::uint64_t byte_count,
                                    std::optional<std::int64_t> held_sequence = {}) {
    std::vector<SpoolUpdate> updates;
    std::uint64_t evicted_bytes = 0;
    // The running uploads of a lower priority can evict only the first files.
    const std::uint64_t deferred_bytes = space_.count_lower_overdrafts(tenant, right.priority);
    for (SpoolRecord& record :
         table_.select_evicted_files(tenant, right.priority, byte_count, held_sequence, deferred_bytes)) {
      record.status.discard_content(CancellationReason::Evicted);
      record.status.update_time = right.time;
      updates.push_back({record.key, record.status, record.handle.sequence});
      evicted_bytes += record.size;
    }
    if (updates.empty()) return 0;
    RETURN_IF_ERROR(apply_updates(updates));
    const std::lock_guard lock(mutex_);
    for (SpoolUpdate& update : updates) evicted_keys_.push_back(std::move(update.key));
    has_evicted_keys_ = true;
    return evicted_bytes;
  }

  [[nodiscard]] std::uint64_t count_evictable_bytes(const std::string& tenant, EvictionRight right) const override {
    return table_.count_evictable_bytes(tenant, right.priority);
  }

  /// If the limit has fallen too far during the upload, the file evicts only its overdraft. If too few evictable files
  /// remain, the tenant stays above its limit. Requires update_mutex_.
  Result<> evict_for_file(const SpoolRecord& record, std::uint64_t missing_bytes) {
    const EvictionRight right{record.status.priority, record.accept_time};
    const std::uint64_t evictable_bytes = count_evictable_bytes(record.key.tenant, right);
    if (missing_bytes > evictable_bytes) missing_bytes = std::min(record.overdraft_bytes, evictable_bytes);
    const Result<std::uint64_t> evicted_bytes = evict_files(record.key.tenant, right, missing_bytes);
    const std::lock_guard lock(mutex_);
    overdrawn_keys_.erase(record.key);
    if (!evicted_bytes) overdrawn_keys_.insert(record.key);
    RETURN_IF_ERROR(evicted_bytes);
    return {};
  }

  Result<> settle_overdraft(const SpoolRecord& record) {
    if (record.overdraft_bytes == 0) return {};
    const std::lock_guard lock(update_mutex_);
    Result<> result = evict_for_file(record, space_.count_missing_bytes(record.key.tenant, record.overdraft_bytes));
    space_.end_overdraft(record.key.tenant, record.overdraft_bytes);
    return result;
  }

  /// Completes the evictions that a crash or an error has interrupted. A start itself cannot, because the published
  /// quotas arrive after it. Requires update_mutex_.
  Result<> resume_evictions(const FileKey& key) {
    if (const std::lock_guard lock(mutex_); !overdrawn_keys_.contains(key)) return {};
    const SpoolRecord record = table_.find_record(key).value_or(SpoolRecord{key});
    const std::uint64_t overdraft_bytes = record.status.state == SpoolState::Active ? record.overdraft_bytes : 0;
    return evict_for_file(record, std::min(overdraft_bytes, space_.count_missing_bytes(key.tenant, 0)));
  }

  std::set<FileKey> get_overdrawn_keys() {
    const std::lock_guard lock(mutex_);
    return overdrawn_keys_;
  }

  /// Returns the free bytes and the spool's content, whose sum an eviction keeps if it frees its blocks.
  std::uint64_t read_volume_capacity() {
    return file_system_.get_available_bytes(packs_.get_directory()).value_or(0) + table_.get_totals().content_bytes;
  }

  /// Requires update_mutex_.
  void check_held_blocks() {
    if (held_blocks_.last_sequence != 0 && read_volume_capacity() >= held_blocks_.freed_capacity_bytes)
      held_blocks_ = {};
  }

  /// Reserves before it evicts, so that no other upload takes the freed blocks. Fails with `refusal`.
  Result<> reserve_by_eviction(const std::string& tenant, std::uint64_t byte_count, std::uint64_t margin_bytes,
                               EvictionRight right, Error refusal) {
    if (count_evictable_bytes(tenant, right) == 0) return tl::make_unexpected(refusal);
    const std::lock_guard lock(update_mutex_);
    check_held_blocks();
    const std::uint64_t capacity_bytes = read_volume_capacity();
    ASSIGN_OR_RETURN(const std::uint64_t free_bytes, volume_.get_free_bytes());
    const std::uint64_t missing_bytes = subtract_saturating(byte_count + margin_bytes, free_bytes);
    RETURN_IF_ERROR(volume_.reserve_bytes(byte_count, margin_bytes, missing_bytes));
    const std::uint64_t evicted_bytes =
        evict_files(tenant, right, missing_bytes, held_blocks_.last_sequence).value_or(0);
    if (evicted_bytes < missing_bytes) {
      volume_.release_bytes(byte_count);
      if (held_blocks_.last_sequence != 0)
        refusal.message +=
            "; the last eviction has not freed its blocks, which a snapshot, a hard link or an open descriptor may "
            "hold";
      return tl::make_unexpected(refusal);
    }
    reclaim_space();
    // The other half allows for concurrent writes.
    const std::uint64_t freed_capacity_bytes = subtract_saturating(capacity_bytes, evicted_bytes / 2);
    if (evicted_bytes > 0 && read_volume_capacity() < freed_capacity_bytes)
      held_blocks_ = {table_.allocate_sequence(), std::max(held_blocks_.freed_capacity_bytes, freed_capacity_bytes)};
    return {};
  }

  Result<> open_volume() {
    ASSIGN_OR_RETURN(SpoolClaim claim, claim_spool(file_system_, settings_));
    RecoveredSpool recovered;
    RETURN_IF_ERROR(volume_.run_with_reserve([&]() -> Result<> {
      ASSIGN_OR_RETURN(recovered, recover_spool(file_system_, index_, markers_, packs_, settings_.seed));
      return {};
    }));
    for (StoredRecord& stored : recovered.records) {
      if (!is_final(stored.record.status.state)) space_.restore_amount(stored.record.key.tenant, get_charge(stored));
      table_.put_record(std::move(stored));
    }
    volume_.refill_reserve();
    std::ignore = reserve_index_space(0);
    health_.edit_state([&](SpoolHealth::State& state) {
      state.unidentified_names = std::move(recovered.unidentified_names);
      state.read_errors = std::move(recovered.read_errors);
      if (recovered.rebuilt_record_count + recovered.repaired_entry_count == 0) return;
      state.warnings.push_back(fmt::format("rebuilt {} index records from the content, and repaired {} entries",
                                           recovered.rebuilt_record_count, recovered.repaired_entry_count));
    });
    unconfirmed_keys_ = std::move(recovered.unconfirmed_keys);
    overdrawn_keys_ = std::move(recovered.overdrawn_keys);
    claim_ = std::move(claim);
    is_open_ = true;
    return {};
  }

  Result<> check_identity() {
    const std::lock_guard lock(claim_mutex_);
    return check_spool_claim(file_system_, settings_.directory, claim_);
  }

  /// Tells a failed volume from a single error, and repairs the index. Requires update_mutex_.
  Result<> check_open_volume() {
    RETURN_IF_ERROR(check_identity());
    if (has_io_error_) RETURN_IF_ERROR(packs_.probe_volume());
    has_io_error_ = false;
    repeat_removals();
    if (!packs_.repeat_truncations()) needs_check_ = true;
    if (has_index_error_.exchange(false)) compact_index();  // The new file avoids a bad block.
    if (const auto records = markers_.get_unindexed_records(); records.empty() || commit_to_index(records))
      markers_.remove_markers();
    for (const FileKey& key : get_overdrawn_keys()) std::ignore = resume_evictions(key);
    check_held_blocks();
    return {};
  }

  void measure_volume() {
    const Result<std::uint64_t> free_bytes = volume_.get_free_bytes();
    if (!free_bytes || space_.set_free_volume_bytes(*free_bytes)) needs_check_ = true;
  }

  Result<> commit_to_index(std::span<const StoredRecord> records) {
    Result<> result = volume_.run_with_reserve([&] { return index_.commit_records(records); });
    if (!result && result.error().code == ErrorCode::Io) has_io_error_ = has_index_error_ = true;
    if (!result) needs_check_ = true;
    return result;
  }

  /// An entry that cannot be written fails only a client's request, which the loss of the index could otherwise undo.
  Result<> write_statuses(std::span<const StoredRecord> records, const std::set<FileKey>& requested_keys) {
    if (volume_.run_with_reserve([&] { return packs_.write_statuses(records); })) return {};
    for (const StoredRecord& stored : records) {
      Result<> result = packs_.write_statuses({&stored, 1});
      if (!result && requested_keys.contains(stored.record.key) && !packs_.has_unreadable_status(stored.record.handle))
        return result;
    }
    return {};
  }

  /// After a failure, the spool refuses files until recover_state() finds its volume again.
  Result<> require_volume() {
    if (is_open_) {
      const Result<> result = check_identity();
      if (result) return {};
      health_.edit_state([&](SpoolHealth::State& state) { state.error = result.error(); });
    }
    return health_.check_available();
  }

  /// A file that is missing with its whole volume is not damaged, so that failure must be one that callers retry.
  Result<> explain_error(Result<> result) override {
    if (result) return {};
    if (result.error().code == ErrorCode::Io) has_io_error_ = true;
    RETURN_IF_ERROR(require_volume());
    return result;
  }

  Result<> prune_missing_names() {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_directory(packs_.get_directory()));
    health_.edit_state([&](SpoolHealth::State& state) {
      std::erase_if(state.unidentified_names,
                    [&](const std::string& name) { return !std::ranges::binary_search(names, name); });
    });
    return {};
  }

  [[nodiscard]] bool should_inline(std::uint64_t size) const override {
    if (size <= settings_.max_inline_bytes) return true;
    const RecordTable::Totals totals = table_.get_totals();
    return size <= kBurstInlineFactor * settings_.max_inline_bytes && totals.inline_bytes < kMaxBurstPackedBytes &&
           space_.get_usage().file_count >= totals.open_record_count + kMinBurstUploadCount;
  }

  Result<SpoolCommit> commit_upload(NewSpoolFile& file, std::optional<std::int64_t> replaced_sequence) override {
    RETURN_IF_ERROR(require_volume());
    const FileKey& key = file.record.key;
    table_.lock_key(key);
    std::unique_lock update_lock(update_mutex_, std::defer_lock);
    if (replaced_sequence) update_lock.lock();
    std::optional<SpoolRecord> known = table_.find_record(key);
    const bool is_failed = known && known->status.state == SpoolState::Failed;
    if (update_lock && !is_failed) update_lock.unlock();  // Any other replaced record can no longer change.
    const bool is_new =
        !known || ((is_failed || is_final(known->status.state)) && known->handle.sequence == replaced_sequence);
    if (update_lock && !is_new) update_lock.unlock();
    const Result<> result = is_new ? store_upload(file) : repeat_confirmation(key);
    table_.unlock_key(key);
    RETURN_IF_ERROR(explain_error(result));
    return SpoolCommit{std::move(is_new ? file.record : *known), is_new};
  }

  /// Once `file` is durable, deletes the damaged copy that it replaces, if any.
  Result<> store_upload(NewSpoolFile& file) {
    const FileKey& key = file.record.key;
    const std::optional<StoredRecord> damaged = table_.start_update(key);
    if (damaged) file.record.status.is_paused = damaged->record.status.is_paused;
    RETURN_IF_ERROR(volume_.run_with_reserve([&] { return store_files({&file, 1}); }));
    file.is_stored = true;
    space_.restore_amount(key.tenant, {.memory_bytes = file.record.estimate_memory_bytes()});
    Result<> result = sync_content_name(file.record, file.marker_result);
    const Result<> eviction_result = settle_overdraft(file.record);
    result = finish_confirmation({file.record}, result ? eviction_result : result);
    if (damaged) free_contents({{key, {damaged->record.handle, get_charge(*damaged), /*is_final=*/true}}});
    volume_.refill_reserve();
    const std::lock_guard lock(mutex_);
    if (result) return {};
    unreported_keys_.insert(key);
    needs_check_ = true;
    return result;
  }

  /// Requires the lock of `key`.
  Result<> repeat_confirmation(const FileKey& key) {
    if (const std::lock_guard lock(mutex_); !unconfirmed_keys_.contains(key) && !overdrawn_keys_.contains(key))
      return {};
    const std::lock_guard lock(update_mutex_);
    RETURN_IF_ERROR(require_volume());
    const std::optional<StoredRecord> stored = table_.start_update(key);
    if (!stored) return {};
    Result<> result = sync_content_name(
        stored->record, volume_.run_with_reserve([&] { return packs_.rewrite_entry(stored->record.handle); }));
    if (result) result = resume_evictions(key);
    return finish_confirmation(*stored, result);
  }

  Result<> sync_content_name(const SpoolRecord& record, const Result<>& marker_result) {
    RETURN_IF_ERROR(marker_result);
    return record.handle.content_file == 0 ? Result<>() : file_system_.sync_directory(packs_.get_directory());
  }

  /// The index record comes last, so that it proves all other steps, including the evictions, to a later start.
  Result<> finish_confirmation(const StoredRecord& stored, Result<> result) {
    if (result) result = commit_to_index({&stored, 1});
    const std::lock_guard lock(mutex_);
    unconfirmed_keys_.erase(stored.record.key);
    if (result) return {};
    unconfirmed_keys_.insert(stored.record.key);
    return make_error(ErrorCode::Unavailable,
                      "the spool has file ID '{}', but cannot confirm it, so submit it again under that ID: {}",
                      stored.record.key.file_id, result.error().message);
  }

  /// `files` are small files, or one file with a content file.
  Result<> store_files(std::span<NewSpoolFile> files) {
    std::uint64_t frame_bytes = 0;
    for (NewSpoolFile& file : files) {
      file.record.handle.sequence = table_.allocate_sequence();
      frame_bytes += estimate_index_frame_bytes(file.record);
    }
    RETURN_IF_ERROR(reserve_index_space(2 * frame_bytes));
    RETURN_IF_ERROR(files[0].record.handle.content_file != 0 ? packs_.describe_content_file(files[0])
                                                             : packs_.append_files(files));
    for (const NewSpoolFile& file : files) table_.put_record({file.record});
    return {};
  }

  /// Every open file has room for its final record, so a receipt never needs free space.
  Result<> reserve_index_space(std::uint64_t added_bytes) {
    return index_.reserve_space(table_.get_totals().pending_index_bytes + added_bytes);
  }

  /// Requires update_mutex_. After a failure, the longer index stays valid.
  void compact_index() {
    if (held_.find_any_file()) return;  // A start would take its record without an entry for a lost file.
    repeat_removals();
    // The final records that disappear are the proof for removals, which therefore must be durable first.
    if (!file_system_.sync_directory(packs_.get_directory())) return;
    std::ignore = index_.replace_records(table_.get_totals().record_count, [this] { return table_.encode_index(); });
  }

  void remove_content_file(const std::string& path) {
    if (ignore_error(ErrorCode::NotFound, file_system_.remove_path(path))) return;
    const std::lock_guard lock(mutex_);
    unremoved_paths_.push_back(path);
    needs_check_ = true;
  }

  /// A start repeats them too, but only while the index still has the file's record.
  void repeat_removals() {
    std::unique_lock lock(mutex_);
    const std::vector<std::string> paths = std::exchange(unremoved_paths_, {});
    lock.unlock();
    for (const std::string& path : paths) remove_content_file(path);
  }

  /// The next start repeats an erasure that fails here.
  void free_contents(const std::map<FileKey, FreedFile>& files) {
    std::vector<SpoolHandle> handles;
    for (const auto& [key, freed] : files) {
      const SpoolHandle& handle = freed.handle;
      freed.is_final ? handles.push_back(handle) : packs_.erase_inline_content(handle);
      if (handle.content_file == 0) continue;
      // An unlinked file keeps its blocks until it is closed.
      const std::string path = packs_.get_path(handle.content_file);
      std::unique_ptr<File> file;
      if (freed.charge.bytes >= kMinDeferredReclaimBytes)
        file = file_system_.open_file(path, OpenMode::Read).value_or(nullptr);
      remove_content_file(path);
      const std::lock_guard lock(mutex_);
      if (file) unlinked_files_.push_back(std::move(file));
    }
    packs_.erase_entries(handles);
    for (const auto& [key, freed] : files)
      space_.release_amount(key.tenant,
                            freed.is_final ? freed.charge : SpoolSpace::Amount{.bytes = freed.charge.bytes});
  }

  [[nodiscard]] std::optional<SpoolRecord> find_imported_record(const FileKey& key) const override {
    return table_.find_record(key);
  }

  bool has_manifest(const SpoolRecord& record, const Bytes& manifest) override {
    return read_manifest(record.handle) == manifest;
  }

  Result<> import_open_files(std::span<NewSpoolFile> files) override {
    RETURN_IF_ERROR(store_files(files));
    std::vector<StoredRecord> records;
    for (const NewSpoolFile& file : files) {
      space_.restore_amount(file.record.key.tenant, get_charge(records.emplace_back(StoredRecord{file.record})));
      identify_content_file(file.record.handle.content_file);
    }
    return index_.commit_records(records);
  }

  bool hold_open_file(NewSpoolFile file) override {
    SpoolHandle& handle = file.record.handle;
    if (table_.find_record(file.record.key)) return true;  // Only its index record is missing.
    if (held_.is_full()) return false;
    handle.sequence = table_.allocate_sequence();
    encode_pack_entry(file, handle.content_file != 0 ? handle.content_file : packs_.draw_number(), 0);
    const StoredRecord stored{file.record};
    held_.add_file(std::move(file));
    table_.put_record(stored);
    space_.restore_amount(stored.record.key.tenant, get_charge(stored));
    identify_content_file(stored.record.handle.content_file);
    return true;
  }

  Result<> import_held_files() override {
    while (const auto held = held_.find_any_file()) RETURN_IF_ERROR(import_held_file(held->record.handle.pack));
    return {};
  }

  /// Keeps the file's handle. Does nothing unless the file is held. Requires update_mutex_.
  Result<> import_held_file(std::uint64_t pack) {
    const auto held = held_.find_file(pack);
    if (!held) return {};
    const StoredRecord stored = table_.find_stored_record(held->record.key).value();
    NewSpoolFile file = *held;
    file.record.status = stored.record.status;
    RETURN_IF_ERROR(reserve_index_space(2 * estimate_index_frame_bytes(file.record)));
    RETURN_IF_ERROR(packs_.write_own_pack(file));
    held_.remove_file(pack);
    return index_.commit_records({&stored, 1});
  }

  Result<> import_final_records(std::vector<SpoolRecord> records) override {
    std::vector<StoredRecord> added_records;
    for (SpoolRecord& record : records) {
      if (const std::uint64_t content_file = record.handle.content_file;
          health_.is_unidentified(format_spool_name(content_file))) {
        RETURN_IF_ERROR(ignore_error(ErrorCode::NotFound, file_system_.remove_path(packs_.get_path(content_file))));
        identify_content_file(content_file);
      }
      if (std::optional<SpoolRecord> known = table_.find_record(record.key)) {
        // An earlier attempt may have failed to sync it.
        if (is_final(known->status.state)) added_records.push_back({std::move(*known)});
        continue;
      }
      record.handle = {.sequence = table_.allocate_sequence(), .pack = packs_.draw_number()};
      table_.put_record(added_records.emplace_back(StoredRecord{std::move(record)}));
    }
    RETURN_IF_ERROR(file_system_.sync_directory(packs_.get_directory()));
    // Only the removal of the database frees a full volume, so the history must not delay that.
    return ignore_error(ErrorCode::NoSpace, index_.commit_records(added_records));
  }

  void identify_content_file(std::uint64_t content_file) {
    health_.edit_state(
        [&](SpoolHealth::State& state) { state.unidentified_names.erase(format_spool_name(content_file)); });
  }

  Result<> keep_damaged_file(const std::string& path, const Error& cause) override {
    const std::string name = format_spool_name(packs_.draw_number(), "-" + path.substr(path.rfind('/') + 1));
    RETURN_IF_ERROR(file_system_.rename_path(path, packs_.get_directory() + "/" + name));
    health_.edit_state([&](SpoolHealth::State& state) {
      state.unidentified_names.insert(name);
      state.warnings.push_back(fmt::format("kept {}, because {}", name, cause.message));
    });
    return {};
  }

  Result<> reserve_volume_space(const std::string& tenant, std::uint64_t byte_count, bool keeps_margin,
                                EvictionRight right) override {
    const std::uint64_t margin_bytes = keeps_margin ? kVolumeMarginBytes + space_.get_volume_headroom_bytes(tenant) : 0;
    const auto reserve_bytes = [&] { return explain_error(volume_.reserve_bytes(byte_count, margin_bytes)); };
    Result<> result = reserve_bytes();
    if (result || result.error().code != ErrorCode::NoSpace) return result;
    reclaim_space();
    prune_history(byte_count + margin_bytes);
    result = reserve_bytes();
    if (!result) result = reserve_by_eviction(tenant, byte_count, margin_bytes, right, result.error());
    if (result) return {};
    space_.add_volume_refusal(tenant, byte_count + margin_bytes);
    needs_check_ = true;
    return result;
  }

  /// Nothing will drain from an empty spool, so its history yields if that leaves `required_bytes` free.
  void prune_history(std::uint64_t required_bytes) {
    const RecordTable::Totals totals = table_.get_totals();
    if (totals.open_record_count > 0 || totals.record_count <= kMinFinalRecordCount) return;
    const std::uint64_t missing_bytes =
        subtract_saturating(required_bytes, volume_.get_free_bytes().value_or(UINT64_MAX));
    const std::uint64_t index_bytes = index_.get_allocated_bytes();
    if (missing_bytes == 0 || missing_bytes > index_bytes) return;
    const std::lock_guard lock(update_mutex_);
    if (table_.prune_history(kMinFinalRecordCount, index_bytes - missing_bytes)) compact_index();
  }

  FileSystem& file_system_;
  const SpoolSettings settings_;
  std::mutex claim_mutex_;  // Guards claim_ once is_open_ is set.
  SpoolClaim claim_;
  std::atomic<bool> is_open_ = false;
  std::atomic<bool> needs_check_ = false;
  std::atomic<bool> has_evicted_keys_ = false;
  std::atomic<bool> has_io_error_ = false;     // Since the last successful probe.
  std::atomic<bool> has_index_error_ = false;  // Since the last compaction that such an error has caused.
  PackStore packs_;
  SpoolIndex index_;
  OutcomeMarkers markers_;  // Guarded by update_mutex_, as is held_blocks_.
  HeldBlocks held_blocks_;
  HeldImports held_;
  RecordTable table_;
  SpoolSpace space_;
  VolumeSpace volume_;
  SpoolHealth health_;

  std::mutex update_mutex_;   // Serializes recovery, changes of records, and compactions.
  std::mutex reclaim_mutex_;  // Makes reclaim_space() wait for the files that a concurrent call is closing.
  std::mutex mutex_;          // Guards the members below.
  std::set<FileKey> unconfirmed_keys_;
  std::set<FileKey> unreported_keys_;
  std::set<FileKey> overdrawn_keys_;  // Their evictions are incomplete.
  std::vector<FileKey> evicted_keys_;
  std::vector<std::string> unremoved_paths_;
  std::vector<std::unique_ptr<File>> unlinked_files_;
};

}  // namespace

std::unique_ptr<Spool> Spool::create(FileSystem& file_system, SpoolSettings settings) {
  return std::make_unique<DiskSpool>(file_system, std::move(settings));
}

Result<std::unique_ptr<Spool>> Spool::open(FileSystem& file_system, SpoolSettings settings) {
  std::unique_ptr<Spool> spool = create(file_system, std::move(settings));
  RETURN_IF_ERROR(spool->recover_state());
  return spool;
}

std::string get_spool_directory(const std::string& state_directory) { return state_directory + "/spool"; }

std::string get_spool_binding_path(const std::string& state_directory) { return state_directory + "/spool.id"; }

std::string get_spool_content_directory(const std::string& spool_directory) { return spool_directory + "/content"; }

}  // namespace crossflow
