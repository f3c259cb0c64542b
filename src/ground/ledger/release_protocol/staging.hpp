// The revocable state of the release protocol: attempts, their registration, progress, leases and collection.
#pragma once

#include <set>

#include "ground/ledger/release_protocol/batch_journal.hpp"
#include "ground/ledger/release_protocol/ledger.hpp"

namespace crossflow {

/// The attempt that all ground nodes write one file's segments to.
struct Registration {
  StagedFile file;
  Upload upload;
  bool is_new = false;  ///< The call that returned it has started the attempt.
};

struct AttemptProgress {
  StoredSegments segments;
  bool has_manifest = false;
  bool has_decision = false;
  std::optional<std::int64_t> lease_seconds;  ///< Unix time of the latest renewal.
};

/// Commit and collection compete for one exclusive record of each registered attempt. Without it, the ledger could name
/// an attempt that was collected just before its commit.
enum class AttemptDecision : std::uint8_t { Commit, Collect };

/// Blocking and thread-safe.
class Staging {
 public:
  Staging(StoreBackend& backend, Ledger& ledger, const DeliveryStoreSettings& settings);

  /// Returns an attempt that only the caller knows. It is never collected while its file ID has no ledger record.
  Attempt make_private_attempt(const FileKey& key);
  Result<std::optional<Registration>> find_registration(const DeliveryKey& key);
  /// Returns the file's registration, after starting an attempt if there is none.
  Result<Registration> register_attempt(const StagedFile& file);

  Result<> write_manifest(const Attempt& attempt, ByteView manifest);
  /// Returns an empty string for a damaged manifest.
  Result<std::optional<std::string>> read_manifest(const Attempt& attempt);
  /// Renews the lease. If the attempt has been collected or published, ends the registration and returns no progress.
  Result<AttemptProgress> refresh_progress(const Registration& registration, WallTime now);
  /// Renews the lease of an attempt that has received a segment. Most calls perform no I/O.
  void record_activity(const Registration& registration, WallTime now);

  /// Returns whether `decision` is the attempt's decision.
  Result<bool> propose_decision(const Attempt& attempt, AttemptDecision decision);
  /// Ends the registration, so that the file starts again. The attempt is removed unless a node may be committing it.
  Result<> abandon_registration(const Registration& registration);
  /// Removes what remains of `key` once `record` is finalized.
  Result<> remove_staging(const DeliveryKey& key, const LedgerRecord& record);
  /// Removes the records of a remote store's `registration` in one request, once the ledger names its attempt.
  Result<> remove_released_upload(const Registration& registration, bool may_have_lease);
  /// Publishes `attempt` if the ledger names it, discards it if its file ID has another outcome, and else aborts it.
  Result<> retire_attempt(const Attempt& attempt);

  Result<std::size_t> collect_attempts(BatchJournal& batches, WallTime now);
  Result<> probe_write_access(std::uint64_t byte_count);

 private:
  /// Completes a read-back if necessary.
  Result<std::optional<LedgerEntry>> finalize_entry(const FileKey& key);
  Result<> remove_attempt(const Attempt& attempt, const std::optional<LedgerEntry>& entry);
  /// Removes the attempts of `file` without a manifest. A crash before the registration, or of the source during an
  /// upload, leaves such an attempt, which holds all its blocks.
  Result<> remove_attempts_without_manifest(const FileKey& file);
  Result<> renew_lease(const Attempt& attempt, const AttemptProgress& progress, WallTime now);
  Result<> end_registration(const Registration& registration);
  Result<bool> collect_attempt(const Attempt& attempt, WallTime now);
  Result<> collect_registration(const FileKey& file, const std::string& manifest_hash_hex);
  Result<> collect_temporary_records();

  StoreBackend& backend_;
  Ledger& ledger_;
  const std::int64_t lease_duration_seconds_;
  RandomNames attempt_ids_;
  std::mutex mutex_;
  std::vector<std::string> previous_temporary_names_;
  std::optional<std::int64_t> renewal_period_;  ///< Unix time in units of the renewal interval.
  std::set<std::string> renewed_attempt_ids_;   ///< Those that were started or renewed in renewal_period_.
};

}  // namespace crossflow
