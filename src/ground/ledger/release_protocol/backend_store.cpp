// docs/durability.md derives its order of writes.
#include "ground/ledger/release_protocol/backend_store.hpp"

#include <set>
#include <tuple>

#include "ground/ledger/release_protocol/hash_steps.hpp"
#include "ground/ledger/release_protocol/product_cancellation.hpp"
#include "ground/ledger/release_protocol/unresolved_markers.hpp"
#include "ground/ledger/release_protocol/upload_cache.hpp"
#include "ground/store/file_locks.hpp"
#include "ground/store/read_back.hpp"
#include "ground/store/store_identity.hpp"

namespace crossflow {
namespace {

Result<> validate_layout(const StagedFile& file) {
  if (!file.has_valid_layout()) {
    return make_error(ErrorCode::InvalidArgument, "size {} and segment_bytes {} do not give 1 to {} segments",
                      file.size, file.segment_bytes, kMaxStoredSegmentCount);
  }
  return {};
}

/// Further files still get no receipt, and are listed once these are resolved.
constexpr std::size_t kMaxUnresolvedFileCount = 10'000;

struct CommitState {
  bool is_complete = false;
  std::optional<ChangeTime> verified_change_time;  ///< nullopt until the verification has ended.
};

class BackendStore final : public DeliveryStore {
 public:
  BackendStore(std::unique_ptr<StoreBackend> backend, const DeliveryStoreSettings& settings,
               std::shared_ptr<ReleaseLogWriter> log)
      : content_handler_(*settings.content_handler),
        backend_(std::move(backend)),
        ledger_(*backend_, std::move(log)),
        staging_(*backend_, ledger_, settings),
        batches_(*backend_, settings.seed),
        read_back_(settings) {}

  std::vector<Result<LedgerRecord>> release_files(std::span<const WholeFile> files) override {
    std::vector<Result<LedgerRecord>> outcomes(files.size());
    std::vector<const WholeFile*> new_files;
    std::vector<Attempt> attempts;
    for (std::size_t index = 0; index < files.size(); ++index) {
      auto record = check_whole_file(files[index]);
      if (!record) {
        outcomes[index] = tl::make_unexpected(record.error());
      } else if (*record) {
        outcomes[index] = std::move(**record);
      } else {
        new_files.push_back(&files[index]);
        attempts.push_back(staging_.make_private_attempt(files[index].key.file));
      }
    }

    if (attempts.empty()) return outcomes;
    const bool needs_journal = !backend_->has_staging_entry(attempts[0]);
    const Result<std::string> batch_key = needs_journal ? batches_.record_batch(attempts) : std::string();
    if (!batch_key) {
      for (const WholeFile* file : new_files) outcomes[file - files.data()] = tl::make_unexpected(batch_key.error());
      return outcomes;
    }
    std::vector<ChangeTime> change_times(attempts.size());
    const BatchResults staged = backend_->stage_files(attempts, new_files, change_times);
    std::vector<LedgerProposal> proposals;
    for (std::size_t index = 0; index < attempts.size(); ++index) {
      const WholeFile& file = *new_files[index];
      if (staged[index])
        proposals.push_back(ledger_.make_proposal(file.key, file.release, attempts[index], change_times[index]));
    }
    auto records = ledger_.commit_records(std::move(proposals));

    bool needs_cleanup = false;
    std::vector<std::size_t> superseded_indices;
    for (std::size_t index = 0, record_index = 0; index < attempts.size(); ++index) {
      Result<LedgerRecord>& outcome = outcomes[new_files[index] - files.data()];
      outcome = staged[index].and_then([&] { return std::move(records[record_index++]); });
      const bool is_outcome_unknown = !outcome && outcome.error().code == ErrorCode::Unavailable;
      needs_cleanup |= is_outcome_unknown || (staged[index] && !outcome);
      if (!is_outcome_unknown && (!outcome || outcome->attempt_id != attempts[index].id))
        superseded_indices.push_back(index);
      if (outcome && outcome->attempt_id == attempts[index].id)
        std::ignore = backend_->remove_staging_entry(attempts[index]);
    }
    const auto retire_attempt = [&](std::size_t index) {
      // An attempt that was not staged was never proposed to the ledger.
      return staged[superseded_indices[index]] ? staging_.retire_attempt(attempts[superseded_indices[index]])
                                               : backend_->discard_attempt(attempts[superseded_indices[index]]);
    };
    needs_cleanup |= !run_in_parallel(superseded_indices.size(), retire_attempt, backend_->get_max_caller_count())
                          .get_first_failure();
    if (needs_journal && !needs_cleanup) batches_.release_record(*batch_key);
    return outcomes;
  }

  Result<DeliveryStatus> write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash,
                                       ContentPieces content, WallTime now) override {
    RETURN_IF_ERROR(validate_layout(file));
    if (index >= file.get_segment_count()) {
      return make_error(ErrorCode::InvalidArgument, "segment index {} is not below {}", index,
                        file.get_segment_count());
    }
    RETURN_IF_ERROR(content_handler_.validate_size(content, file.get_segment_size(index)));
    ASSIGN_OR_RETURN(WriteTarget target, find_write_target(file));
    if (target.record) return DeliveryStatus{.record = std::move(target.record)};
    const Registration& registration = target.registration;
    staging_.record_activity(registration, now);
    hash_steps_.add_step(registration.upload.attempt, file, index, hash);
    const Result<SegmentWrite> write = uploads_.start_write(registration, index, hash)
                                           ? backend_->write_segment(registration.upload, file, index, hash, content)
                                           : SegmentWrite{WriteOutcome::HashConflict};
    if (!write || write->outcome != WriteOutcome::Stored)
      RETURN_IF_ERROR(handle_write_failure(registration, index, write, now));
    ASSIGN_OR_RETURN(DeliveryStatus status, get_status_after_write(registration, index, write->entity_tag, now));
    // The write may have recreated progress records after a concurrent release or cancel removed them.
    if (status.record) std::ignore = staging_.retire_attempt(registration.upload.attempt);
    return status;
  }

  Result<DeliveryStatus> write_manifest(const StagedFile& file, ByteView manifest, WallTime /*now*/) override {
    RETURN_IF_ERROR(validate_layout(file));
    ASSIGN_OR_RETURN(WriteTarget target, find_write_target(file));
    if (target.record) return DeliveryStatus{.record = std::move(target.record)};
    RETURN_IF_ERROR(staging_.write_manifest(target.registration.upload.attempt, manifest));
    uploads_.set_manifest(target.registration, manifest);
    return DeliveryStatus{.has_manifest = true};
  }

  Result<Bytes> read_manifest(const DeliveryKey& key) override {
    if (auto manifest = uploads_.find_manifest(key)) return std::move(*manifest);
    ASSIGN_OR_RETURN(const auto registration, staging_.find_registration(key));
    if (registration) {
      ASSIGN_OR_RETURN(const auto manifest, staging_.read_manifest(registration->upload.attempt));
      if (manifest) return to_bytes(as_byte_view(*manifest));
    }
    return make_error(ErrorCode::NotFound, "no manifest is staged for {}/{}", key.file.tenant, key.file.file_id);
  }

  Result<DeliveryStatus> commit_file(const StagedFile& file, std::span<const Digest> segment_hashes,
                                     const ReleaseInfo& release, WallTime now) override {
    RETURN_IF_ERROR(validate_layout(file));
    RETURN_IF_ERROR(validate_file_name(release.name));
    if (segment_hashes.size() != file.get_segment_count() || release.size != file.size) {
      return make_error(ErrorCode::InvalidArgument, "the manifest has {} segments and {} bytes, expected {} and {}",
                        segment_hashes.size(), release.size, file.get_segment_count(), file.size);
    }
    return file_locks_.run_exclusively(file.key, [&] { return advance_commit(file, segment_hashes, release, now); });
  }

  Result<DeliveryStatus> get_status(const DeliveryKey& key, WallTime now) override {
    // The ledger is read last, so that progress removed by a concurrent release is not reported as lost.
    ASSIGN_OR_RETURN(const auto registration, staging_.find_registration(key));
    const Result<AttemptProgress> progress =
        registration ? staging_.refresh_progress(*registration, now) : AttemptProgress{};
    DeliveryStatus status;
    ASSIGN_OR_RETURN(const auto entry, ledger_.finalize_entry(key.file));
    status.is_reading_back = entry && entry->publication.state == PublicationState::Pending;
    if (entry && !status.is_reading_back) {
      ASSIGN_OR_RETURN(status.record, accept_entry(key, *entry));
    }
    if (status.record) return status;
    RETURN_IF_ERROR(progress);
    if (!registration || !uploads_.add_segments(*registration, progress->segments)) uploads_.remove_registration(key);
    for (const auto& [index, segment] : progress->segments) status.stored_segments.push_back(index);
    status.has_manifest = progress->has_manifest;
    return status;
  }

  Result<LedgerRecord> cancel_file(const DeliveryKey& key) override {
    ASSIGN_OR_RETURN(auto record, find_final_record(key));
    if (record) return std::move(*record);
    ASSIGN_OR_RETURN(record, std::move(ledger_.commit_records({{.record = {.key = key}}})[0]));
    remove_staging(key, *record);
    return std::move(*record);
  }

  Result<> access_records(const std::function<Result<>(StoreBackend&)>& access) override { return access(*backend_); }

  Result<> discard_upload(const DeliveryKey& upload_key) override {
    uploads_.remove_registration(upload_key);
    ASSIGN_OR_RETURN(const auto registration, staging_.find_registration(upload_key));
    if (!registration) return {};
    if (staging_.abandon_registration(*registration)) return {};
    // A full store can record the decision only after the upload's space is free.
    RETURN_IF_ERROR(staging_.retire_attempt(registration->upload.attempt));
    return staging_.abandon_registration(*registration);
  }

  Result<std::size_t> collect_staging(WallTime now) override {
    ASSIGN_OR_RETURN(const std::size_t attempt_count, staging_.collect_attempts(batches_, now));
    RETURN_IF_ERROR(collect_product_announcements(*backend_));
    return attempt_count;
  }
  Result<> probe_write_access(std::size_t /*store_index*/, std::uint64_t byte_count) override {
    return staging_.probe_write_access(byte_count);
  }

  std::vector<FileKey> list_unresolved_files() override {
    const std::lock_guard lock(mutex_);
    return {unresolved_files_.begin(), unresolved_files_.end()};
  }

  Result<> resolve_publication(const FileKey& key, std::optional<bool> was_published) override {
    ASSIGN_OR_RETURN(auto entry, ledger_.finalize_entry(key));
    if (entry && entry->publication.state == PublicationState::Unknown && was_published == false) {
      RETURN_IF_ERROR(mark_unresolved(*backend_, entry->publication.attempt));
      // The content may have returned, and got a receipt, before the marker existed.
      ASSIGN_OR_RETURN(entry, ledger_.finalize_entry(key));
    }
    const bool is_unknown = entry && entry->publication.state == PublicationState::Unknown;
    if (is_unknown && !was_published.has_value()) return {};
    if (is_unknown && *was_published) RETURN_IF_ERROR(ledger_.log_unresolved_release(entry->record));
    if (is_unknown) RETURN_IF_ERROR(backend_->resolve_publication(entry->publication.attempt, *was_published));
    if (is_unknown) RETURN_IF_ERROR(ledger_.finalize_entry(key));
    const std::lock_guard lock(mutex_);
    unresolved_files_.erase(key);
    if (is_unknown || !was_published.has_value()) return {};
    return make_error(ErrorCode::Conflict, "{}/{} has no unresolved publication", key.tenant, key.file_id);
  }

  Result<std::vector<std::string>> list_tenants() override { return ledger_.list_tenants(); }
  Result<std::vector<std::string>> list_file_ids(const std::string& tenant) override {
    return ledger_.list_file_ids(tenant);
  }
  Result<std::optional<LedgerRecord>> read_record(const FileKey& key) override { return ledger_.read_record(key); }

  Result<bool> is_published(const LedgerRecord& record) override {
    if (!record.release) return false;
    return backend_->is_published(get_released_attempt(record));
  }

  Result<std::unique_ptr<File>> open_release(const LedgerRecord& record) override {
    return backend_->open_release(get_release_path(record));
  }

  Result<> remove_release(const LedgerRecord& record) override {
    const Attempt attempt = get_released_attempt(record);
    RETURN_IF_ERROR(remove_obsolete_unresolved_marker(*backend_, attempt));
    return backend_->remove_release(attempt);
  }

  [[nodiscard]] std::string get_location(const LedgerRecord& record) const override {
    return backend_->get_location() + "/" + get_release_path(record);
  }

 private:
  /// The file's final record, or else the attempt to write to.
  struct WriteTarget {
    std::optional<LedgerRecord> record;
    Registration registration;
  };

  /// Derived from validated names, unlike record.path.
  [[nodiscard]] std::string get_release_path(const LedgerRecord& record) const {
    CROSSFLOW_CHECK(record.release);
    return backend_->get_release_path(get_released_attempt(record), record.release->name);
  }

  Result<std::optional<LedgerRecord>> check_whole_file(const WholeFile& file) {
    RETURN_IF_ERROR(validate_file_name(file.release.name));
    RETURN_IF_ERROR(validate_file_key(file.key.file));
    RETURN_IF_ERROR(content_handler_.validate_size(file.content, file.release.size));
    // A repeated file ID is rare and the commit detects it, so it does not justify a request for every file.
    if (!backend_->has_free_reads()) return std::nullopt;
    return find_final_record(file.key);
  }

  Result<std::optional<LedgerRecord>> find_final_record(const DeliveryKey& key) {
    ASSIGN_OR_RETURN(const auto entry, ledger_.finalize_entry(key.file));
    if (!entry) return std::nullopt;
    return accept_entry(key, *entry);
  }

  Result<std::optional<LedgerRecord>> accept_entry(const DeliveryKey& key, const LedgerEntry& entry) {
    if (entry.publication.state == PublicationState::Unknown && entry.may_concern_file(key)) {
      // Only a source, which gives a manifest hash, puts a publication in doubt. Its next query repeats this call.
      if (key.manifest_hash != Digest{}) std::ignore = mark_unresolved(*backend_, entry.publication.attempt);
      const std::lock_guard lock(mutex_);
      if (unresolved_files_.size() < kMaxUnresolvedFileCount) unresolved_files_.insert(key.file);
    } else if (entry.publication.state == PublicationState::Complete) {
      const std::lock_guard lock(mutex_);
      unresolved_files_.erase(key.file);
    }
    ASSIGN_OR_RETURN(auto record, entry.get_final_record(key));
    if (record) remove_staging(key, *record);
    return record;
  }

  /// A receipt does not depend on this cleanup: collect_staging() repeats it and reports errors.
  void remove_staging(const DeliveryKey& key, const LedgerRecord& record) {
    uploads_.remove_registration(key);
    std::ignore = staging_.remove_staging(key, record);
  }

  Result<WriteTarget> find_write_target(const StagedFile& file) {
    return file_locks_.run_exclusively(file.key, [&]() -> Result<WriteTarget> {
      if (auto registration = uploads_.use_registration(file))
        return WriteTarget{.registration = std::move(*registration)};
      WriteTarget target;
      ASSIGN_OR_RETURN(target.record, find_final_record(file.key));
      if (target.record) return target;
      ASSIGN_OR_RETURN(target.registration, staging_.register_attempt(file));
      if (!backend_->has_free_reads()) uploads_.add_registration(target.registration);
      return target;
    });
  }

  /// Fails if the caller should repeat the write.
  Result<> handle_write_failure(const Registration& registration, std::uint32_t index,
                                const Result<SegmentWrite>& write, WallTime now) {
    uploads_.remove_registration(registration.file.key);
    RETURN_IF_ERROR(write);
    if (write->outcome == WriteOutcome::HashConflict) return staging_.abandon_registration(registration);
    ASSIGN_OR_RETURN(const AttemptProgress progress, staging_.refresh_progress(registration, now));
    return progress.segments.contains(index) ? Result<>() : staging_.abandon_registration(registration);
  }

  /// Lists the progress only if the file may be complete, because a list after every write would take quadratic time.
  Result<DeliveryStatus> get_status_after_write(const Registration& registration, std::uint32_t index,
                                                std::string entity_tag, WallTime now) {
    const StagedFile& file = registration.file;
    if (!backend_->has_free_reads()) {
      auto status = uploads_.finish_write(registration, index, std::move(entity_tag));
      return status ? std::move(*status) : get_status(file.key, now);
    }
    ASSIGN_OR_RETURN(const bool has_last_claim,
                     backend_->may_have_segment(registration.upload.attempt, file.get_segment_count() - 1));
    if (has_last_claim) return get_status(file.key, now);
    ASSIGN_OR_RETURN(auto record, find_final_record(file.key));
    return DeliveryStatus{.record = std::move(record)};
  }

  Result<DeliveryStatus> advance_commit(const StagedFile& file, std::span<const Digest> segment_hashes,
                                        const ReleaseInfo& release, WallTime now) {
    if (const auto upload = uploads_.find_complete_upload(file)) {
      Result<DeliveryStatus> status = commit_upload(*upload, file, segment_hashes, release, now);
      // An encrypted part gets a new entity tag each time that any node uploads it, and S3 refuses the old one.
      if (status || status.error().code != ErrorCode::Io) return status;
      uploads_.remove_registration(file.key);
    }
    ASSIGN_OR_RETURN(const auto registration, staging_.find_registration(file.key));
    if (!registration) return get_status(file.key, now);
    ASSIGN_OR_RETURN(AttemptProgress progress, staging_.refresh_progress(*registration, now));
    return commit_upload({*registration, std::move(progress.segments)}, file, segment_hashes, release, now);
  }

  Result<DeliveryStatus> commit_upload(const UploadProgress& upload, const StagedFile& file,
                                       std::span<const Digest> segment_hashes, const ReleaseInfo& release,
                                       WallTime now) {
    ASSIGN_OR_RETURN(const CommitState state,
                     prepare_commit(upload.registration, upload.segments, file, segment_hashes, release, now));
    if (!state.verified_change_time) {
      ASSIGN_OR_RETURN(DeliveryStatus status, get_status(file.key, now));
      status.is_reading_back |= state.is_complete && !status.record;
      return status;
    }
    const Attempt& attempt = upload.registration.upload.attempt;
    const LedgerProposal proposal =
        ledger_.make_proposal(file.get_ledger_key(), release, attempt, *state.verified_change_time);
    ASSIGN_OR_RETURN(LedgerRecord record, std::move(ledger_.commit_records({proposal})[0]));
    if (!backend_->has_free_reads() && record.attempt_id == attempt.id) {
      uploads_.remove_registration(file.key);
      std::ignore = staging_.remove_released_upload(upload.registration, upload.may_have_lease);
      if (hash_steps_.has_records(file)) std::ignore = backend_->remove_directory(attempt.get_key(kProgressArea));
    } else {
      if (record.attempt_id == attempt.id) std::ignore = backend_->remove_staging_entry(attempt);
      remove_staging(file.key, record);
    }
    return DeliveryStatus{.record = std::move(record)};
  }

  /// A verified attempt is also safe from collection and ready for publication.
  Result<CommitState> prepare_commit(const Registration& registration, StoredSegments segments, const StagedFile& file,
                                     std::span<const Digest> segment_hashes, const ReleaseInfo& release, WallTime now) {
    const auto abandon = [&] {
      uploads_.remove_registration(file.key);
      return staging_.abandon_registration(registration).map([] { return CommitState{}; });
    };
    if (registration.file != file) return abandon();
    std::vector<ContentRange> ranges;
    for (auto& [index, segment] : segments) {
      if (index >= segment_hashes.size() || (segment.hash && segment.hash != segment_hashes[index])) return abandon();
      segment.hash = segment_hashes[index];
      ranges.push_back(
          {index * file.segment_bytes, file.get_segment_size(index), segment.checksum, segment_hashes[index]});
    }
    if (ranges.size() < segment_hashes.size()) return CommitState{};
    const Attempt& attempt = registration.upload.attempt;
    ASSIGN_OR_RETURN(const bool may_commit, staging_.propose_decision(attempt, AttemptDecision::Commit));
    if (!may_commit) return abandon();
    // A collector removes its decision after the content, so only this step shows that the content still exists.
    const auto change_time =
        backend_->complete_upload(registration.upload, file, segments, release.name)
            .and_then([&](std::unique_ptr<File> content) -> Result<std::optional<ChangeTime>> {
              FileHashCheck check{.sha256 = release.sha256, .are_segments_verified = !content};
              ASSIGN_OR_RETURN(check.steps, hash_steps_.load_steps(attempt, file, ranges));
              const bool is_hashed = !content_handler_.has_payload() || ReadBack::has_known_hash(ranges, check);
              if (!content && is_hashed) return ChangeTime{};
              if (!content) {
                ASSIGN_OR_RETURN(content, backend_->open_release(backend_->get_release_path(attempt, release.name)));
              }
              ASSIGN_OR_RETURN(const ChangeTime current_change_time, content->get_change_time());
              if (backend_->take_early_read_back(attempt, ranges.size()) && is_hashed) return current_change_time;
              return read_back_.verify_segments(attempt, *content, ranges, now, is_hashed ? nullptr : &check);
            });
    if (change_time) return CommitState{.is_complete = true, .verified_change_time = *change_time};
    if (change_time.error().code == ErrorCode::NotFound) return abandon();
    // The caller still gets the error, because the operator must learn that the store damages data.
    if (change_time.error().code == ErrorCode::Corrupt) RETURN_IF_ERROR(abandon());
    return tl::make_unexpected(change_time.error());
  }

  const ContentHandler& content_handler_;
  const std::unique_ptr<StoreBackend> backend_;
  Ledger ledger_;
  Staging staging_;
  BatchJournal batches_;
  ReadBack read_back_;
  HashStepTable hash_steps_{*backend_};
  UploadCache uploads_;  ///< Empty if the backend has free reads.
  FileLocks file_locks_;
  std::mutex mutex_;
  std::set<FileKey> unresolved_files_;
};

}  // namespace

std::unique_ptr<DeliveryStore> make_backend_store(std::unique_ptr<StoreBackend> backend,
                                                  const DeliveryStoreSettings& settings,
                                                  std::shared_ptr<ReleaseLogWriter> log) {
  return std::make_unique<BackendStore>(std::move(backend), settings, std::move(log));
}

Result<std::unique_ptr<DeliveryStore>> open_backend_store(std::unique_ptr<StoreBackend> backend,
                                                          const DeliveryStoreSettings& settings,
                                                          StorePosition position) {
  RETURN_IF_ERROR(open_store_format(*backend, position, settings.is_read_only));
  return make_backend_store(std::move(backend), settings);
}

}  // namespace crossflow
