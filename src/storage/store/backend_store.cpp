// The release protocol, which is the same for every backend. docs/storage.md derives its order of writes.
#include <tuple>

#include "storage/file_system/buffer_cursor.hpp"
#include "storage/file_system/file_hash.hpp"
#include "storage/store/staging.hpp"

namespace crossflow {
namespace {

Result<> validate_content(ContentPieces content, std::uint64_t expected_size) {
  const std::uint64_t size = BufferCursor(content).get_remaining_bytes();
  if (content.empty() || size == expected_size) return {};
  return make_error(ErrorCode::InvalidArgument, "the content has {} bytes, expected {}", size, expected_size);
}

Result<> validate_layout(const StagedFile& file) {
  if (file.size == 0 || file.segment_bytes == 0 || file.get_segment_count() > kMaxStoredSegmentCount) {
    return make_error(ErrorCode::InvalidArgument, "size {} and segment_bytes {} do not give 1 to {} segments",
                      file.size, file.segment_bytes, kMaxStoredSegmentCount);
  }
  return {};
}

enum class CommitState : std::uint8_t { Incomplete, ReadingBack, Ready };

class BackendStore final : public DeliveryStore {
 public:
  BackendStore(std::unique_ptr<StoreBackend> backend, const DeliveryStoreSettings& settings)
      : settings_(settings), backend_(std::move(backend)), ledger_(*backend_), staging_(*backend_, ledger_, settings) {}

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

    const BatchResults staged = backend_->stage_files(attempts, new_files);
    std::vector<LedgerRecord> proposals;
    for (std::size_t index = 0; index < attempts.size(); ++index) {
      const WholeFile& file = *new_files[index];
      if (staged[index]) proposals.push_back(ledger_.make_proposal(file.key, file.release, attempts[index]));
    }
    auto records = ledger_.commit_records(std::move(proposals));

    for (std::size_t index = 0, record_index = 0; index < attempts.size(); ++index) {
      Result<LedgerRecord>& outcome = outcomes[new_files[index] - files.data()];
      outcome = staged[index].and_then([&] { return std::move(records[record_index++]); });
      const bool may_win =
          outcome ? outcome->attempt_id == attempts[index].id : outcome.error().code == ErrorCode::Unavailable;
      if (!may_win) std::ignore = staging_.retire_attempt(attempts[index]);
    }
    return outcomes;
  }

  Result<DeliveryStatus> write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash,
                                       ContentPieces content, WallTime now) override {
    RETURN_IF_ERROR(validate_layout(file));
    if (index >= file.get_segment_count()) {
      return make_error(ErrorCode::InvalidArgument, "segment index {} is not below {}", index,
                        file.get_segment_count());
    }
    RETURN_IF_ERROR(validate_content(content, file.get_segment_size(index)));
    return write_to_attempt(file, now, [&](const Election& election) -> Result<> {
      const Result<> result = staging_.write_segment(election, index, hash, content);
      if (result) return {};
      if (result.error().code == ErrorCode::Conflict) return staging_.abandon_election(election);
      if (result.error().code != ErrorCode::NotFound) return result;
      // The upload has ended: another node has completed it, or its content is lost.
      ASSIGN_OR_RETURN(const AttemptProgress progress, staging_.refresh_progress(election, now));
      return progress.segments.contains(index) ? Result<>() : staging_.abandon_election(election);
    });
  }

  Result<DeliveryStatus> write_manifest(const StagedFile& file, ByteView manifest, WallTime now) override {
    RETURN_IF_ERROR(validate_layout(file));
    return write_to_attempt(file, now, [&](const Election& election) {
      return staging_.write_manifest(election.upload.attempt, manifest);
    });
  }

  Result<Bytes> read_manifest(const DeliveryKey& key) override {
    ASSIGN_OR_RETURN(const auto election, staging_.find_election(key));
    if (election) {
      ASSIGN_OR_RETURN(const auto manifest, staging_.read_manifest(election->upload.attempt));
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
    ASSIGN_OR_RETURN(const auto election, staging_.find_election(file.key));
    if (!election) return get_status(file.key, now);
    ASSIGN_OR_RETURN(const CommitState state, prepare_commit(*election, file, segment_hashes, release, now));
    if (state != CommitState::Ready) {
      ASSIGN_OR_RETURN(DeliveryStatus status, get_status(file.key, now));
      status.is_reading_back = state == CommitState::ReadingBack && !status.record;
      return status;
    }
    ASSIGN_OR_RETURN(auto record, commit_record(ledger_.make_proposal(file.key, release, election->upload.attempt)));
    return DeliveryStatus{.record = std::move(record)};
  }

  Result<DeliveryStatus> get_status(const DeliveryKey& key, WallTime now) override {
    // The ledger is read last, so that progress removed by a concurrent release is not reported as lost.
    ASSIGN_OR_RETURN(const auto election, staging_.find_election(key));
    const Result<AttemptProgress> progress = election ? staging_.refresh_progress(*election, now) : AttemptProgress{};
    DeliveryStatus status;
    ASSIGN_OR_RETURN(status.record, find_final_record(key));
    if (status.record) return status;
    RETURN_IF_ERROR(progress);
    for (const auto& [index, marker] : progress->segments) status.stored_segments.push_back(index);
    status.has_manifest = progress->has_manifest;
    return status;
  }

  Result<LedgerRecord> cancel_file(const DeliveryKey& key) override {
    ASSIGN_OR_RETURN(auto record, find_final_record(key));
    if (record) return std::move(*record);
    return commit_record({.key = key});
  }

  Result<std::size_t> collect_staging(WallTime now) override { return staging_.collect_attempts(now); }
  Result<> probe_write_access(std::size_t /*store_index*/, std::uint64_t byte_count) override {
    return staging_.probe_write_access(byte_count);
  }

  Result<std::vector<std::string>> list_tenants() override { return ledger_.list_tenants(); }
  Result<std::vector<std::string>> list_file_ids(const std::string& tenant) override {
    return ledger_.list_file_ids(tenant);
  }
  Result<std::optional<LedgerRecord>> read_record(const FileKey& key) override { return ledger_.read_record(key); }

  Result<bool> is_published(const LedgerRecord& record) override {
    if (!record.release) return false;
    ASSIGN_OR_RETURN(const bool is_staged, backend_->has_entry(get_released_attempt(record).get_key(kStagingArea)));
    return !is_staged;
  }

  Result<std::unique_ptr<File>> open_release(const LedgerRecord& record) override {
    return backend_->open_release(get_release_path(record));
  }

  [[nodiscard]] std::string get_location(const LedgerRecord& record) const override {
    return backend_->get_location() + "/" + get_release_path(record);
  }

 private:
  /// Derived from validated names, unlike record.path.
  [[nodiscard]] std::string get_release_path(const LedgerRecord& record) const {
    CROSSFLOW_CHECK(record.release);
    return backend_->get_release_path(get_released_attempt(record), record.release->name);
  }

  Result<std::optional<LedgerRecord>> check_whole_file(const WholeFile& file) {
    RETURN_IF_ERROR(validate_file_name(file.release.name));
    RETURN_IF_ERROR(validate_content(file.content, file.release.size));
    return find_final_record(file.key);
  }

  // A receipt does not depend on the cleanup in these two functions: collect_staging() repeats it and reports errors.
  Result<std::optional<LedgerRecord>> find_final_record(const DeliveryKey& key) {
    ASSIGN_OR_RETURN(auto record, ledger_.read_record(key.file));
    if (!record) return std::nullopt;
    RETURN_IF_ERROR(ledger_.finalize_record(*record));
    std::ignore = staging_.remove_remains(key, *record);
    return record;
  }

  Result<LedgerRecord> commit_record(const LedgerRecord& proposal) {
    ASSIGN_OR_RETURN(LedgerRecord record, std::move(ledger_.commit_records({proposal})[0]));
    std::ignore = staging_.remove_remains(proposal.key, record);
    return record;
  }

  Result<DeliveryStatus> write_to_attempt(const StagedFile& file, WallTime now, const auto& write) {
    ASSIGN_OR_RETURN(auto record, find_final_record(file.key));
    if (record) return DeliveryStatus{.record = std::move(record)};
    ASSIGN_OR_RETURN(const Election election, staging_.elect_attempt(file, now));
    RETURN_IF_ERROR(write(election));
    // Listing the progress after every write would take quadratic time. Sources send the last segment last.
    DeliveryStatus status;
    ASSIGN_OR_RETURN(const bool has_last_claim,
                     staging_.has_claim(election.upload.attempt, file.get_segment_count() - 1));
    if (has_last_claim) {
      ASSIGN_OR_RETURN(status, get_status(file.key, now));
    } else {
      ASSIGN_OR_RETURN(status.record, find_final_record(file.key));
    }
    // The write may have recreated progress records after a concurrent release or cancel removed them.
    if (status.record) std::ignore = staging_.retire_attempt(election.upload.attempt);
    return status;
  }

  /// Returns Ready if the attempt is complete, safe from collection and ready for publication.
  Result<CommitState> prepare_commit(const Election& election, const StagedFile& file,
                                     std::span<const Digest> segment_hashes, const ReleaseInfo& release, WallTime now) {
    const auto abandon = [&] {
      return staging_.abandon_election(election).map([] { return CommitState::Incomplete; });
    };
    if (election.size != file.size || election.segment_bytes != file.segment_bytes) return abandon();
    ASSIGN_OR_RETURN(const AttemptProgress progress, staging_.refresh_progress(election, now));
    for (const auto& [index, hash_hex] : progress.segments) {
      if (index >= segment_hashes.size() || hash_hex != to_hex(segment_hashes[index])) return abandon();
    }
    if (progress.segments.size() < segment_hashes.size()) return CommitState::Incomplete;
    ASSIGN_OR_RETURN(const bool may_commit,
                     staging_.propose_decision(election.upload.attempt, AttemptDecision::Commit));
    if (!may_commit) return CommitState::Incomplete;
    // A collector removes its decision after the content, so only this step shows that the content still exists.
    const Result<> completion = backend_->complete_upload(election.upload, file, release.name);
    if (!completion && completion.error().code == ErrorCode::NotFound) return abandon();
    RETURN_IF_ERROR(completion);
    Result<CommitState> state =
        read_back_segments(election.upload.attempt, progress, file, segment_hashes, release.name, now);
    if (!state && state.error().code == ErrorCode::NotFound) return abandon();
    // The caller still gets the error, because the operator must learn that the store damages data.
    if (!state && state.error().code == ErrorCode::Corrupt) RETURN_IF_ERROR(abandon());
    return state;
  }

  /// Hashes the next segments of an attempt that is older than read_back_age or had a foreign write. Fails with Corrupt
  /// if one is damaged or unreadable.
  Result<CommitState> read_back_segments(const Attempt& attempt, const AttemptProgress& progress,
                                         const StagedFile& file, std::span<const Digest> segment_hashes,
                                         const std::string& name, WallTime now) {
    if (!settings_.read_back_age) return CommitState::Ready;
    const WallTime min_time = now - *settings_.read_back_age;
    ASSIGN_OR_RETURN(const bool needs_read_back, staging_.needs_read_back(attempt, progress, name, min_time));
    if (!needs_read_back) return CommitState::Ready;
    ASSIGN_OR_RETURN(const auto content, backend_->open_completed_upload(attempt, name));
    ASSIGN_OR_RETURN(const WallTime modification_time, content->get_modification_time());
    const auto verified_count = Staging::count_segments_verified_since(progress, min_time, modification_time);
    std::size_t index = verified_count.value_or(0);
    for (std::uint64_t read_bytes = 0; index < segment_hashes.size(); ++index, read_bytes += file.segment_bytes) {
      if (read_bytes >= settings_.read_back_bytes_per_call) {
        RETURN_IF_ERROR(staging_.record_verified_count(attempt, index, modification_time, now));
        if (verified_count) return CommitState::ReadingBack;
        // A program that keeps writing prevents the release, so the operator must learn of it.
        return make_error(ErrorCode::Conflict, "{} was modified during its read-back, which has restarted",
                          attempt.get_key(kStagingArea));
      }
      const Result<Digest> hash =
          compute_file_sha256(*content, index * file.segment_bytes, file.get_segment_size(index));
      if (!hash && hash.error().code != ErrorCode::Io) return tl::make_unexpected(hash.error());
      if (hash != segment_hashes[index]) {
        return make_error(ErrorCode::Corrupt, "segment {} of {} is damaged, so its source must send the file again: {}",
                          index, attempt.get_key(kStagingArea),
                          hash ? "its SHA-256 has changed" : hash.error().message);
      }
    }
    return CommitState::Ready;
  }

  const DeliveryStoreSettings settings_;
  const std::unique_ptr<StoreBackend> backend_;
  Ledger ledger_;
  Staging staging_;
};

}  // namespace

std::unique_ptr<DeliveryStore> make_backend_store(std::unique_ptr<StoreBackend> backend,
                                                  const DeliveryStoreSettings& settings) {
  return std::make_unique<BackendStore>(std::move(backend), settings);
}

}  // namespace crossflow
