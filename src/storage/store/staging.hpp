// The revocable state of the release protocol: attempts, their election, progress, leases and collection.
#pragma once

#include <map>

#include "storage/store/ledger.hpp"

namespace crossflow {

/// The attempt that all ground nodes write one file's segments to.
struct Election {
  DeliveryKey key;
  Upload upload;
  std::uint64_t size = 0;
  std::uint64_t segment_bytes = 0;
};

/// One step of a read-back.
struct ReadBackRecord {
  std::int64_t seconds = 0;          ///< Unix time of the step.
  std::uint32_t segment_count = 0;   ///< The number of leading segments that were intact.
  std::int64_t modification_ns = 0;  ///< The content's modification time before the step.
};

struct AttemptProgress {
  std::map<std::uint32_t, std::string> segments;  ///< The hexadecimal hash of each stored segment.
  bool has_manifest = false;
  bool has_decision = false;
  std::optional<std::int64_t> lease_seconds;  ///< Unix time of the latest renewal.
  std::optional<std::int64_t> start_seconds;  ///< Unix time of the attempt's creation. A power loss can remove it.
  std::vector<ReadBackRecord> read_backs;
};

/// Commit and collection compete for one exclusive record of each elected attempt. Without it, an attempt that was
/// collected just before its commit would look as if it had been published and taken by the tenant.
enum class AttemptDecision : std::uint8_t { Commit, Collect };

/// Blocking and thread-safe.
class Staging {
 public:
  Staging(StoreBackend& backend, Ledger& ledger, const DeliveryStoreSettings& settings);

  /// Returns an attempt that only the caller knows. It is never collected while its file ID has no ledger record.
  Attempt make_private_attempt(const FileKey& key);
  Result<std::optional<Election>> find_election(const DeliveryKey& key);
  /// Returns the file's election, after starting an attempt if there is none.
  Result<Election> elect_attempt(const StagedFile& file, WallTime now);

  /// Fails with NotFound if the upload has ended, and with Conflict if `index` has been claimed for another hash.
  Result<> write_segment(const Election& election, std::uint32_t index, const Digest& hash, ContentPieces content);
  /// False shows that the segment is not stored.
  Result<bool> has_claim(const Attempt& attempt, std::uint64_t index);
  Result<> write_manifest(const Attempt& attempt, ByteView manifest);
  Result<std::optional<std::string>> read_manifest(const Attempt& attempt);
  /// Renews the lease. If the attempt has been collected or published, ends the election and returns no progress.
  Result<AttemptProgress> refresh_progress(const Election& election, WallTime now);
  /// Returns false if the attempt began at or after `min_start_time`, and its completed upload `name` never had a
  /// foreign write.
  Result<bool> needs_read_back(const Attempt& attempt, const AttemptProgress& progress, const std::string& name,
                               WallTime min_start_time);
  /// Returns the number of leading segments that were read back at or after `time`. Returns nullopt if there were such
  /// read-backs, but none of content with `modification_time`.
  static std::optional<std::size_t> count_segments_verified_since(const AttemptProgress& progress, WallTime time,
                                                                  WallTime modification_time);
  Result<> record_verified_count(const Attempt& attempt, std::size_t segment_count, WallTime modification_time,
                                 WallTime now);

  /// Returns whether `decision` is the attempt's decision.
  Result<bool> propose_decision(const Attempt& attempt, AttemptDecision decision);
  /// Ends the election, so that the file starts again. The attempt is removed unless a node may be committing it.
  Result<> abandon_election(const Election& election);
  /// Removes what remains of `key` once `record` is finalized.
  Result<> remove_remains(const DeliveryKey& key, const LedgerRecord& record);
  /// Requires that no future ledger record can name `attempt`. Publishes it if the present one does, else discards it.
  Result<> retire_attempt(const Attempt& attempt);

  Result<std::size_t> collect_attempts(WallTime now);
  Result<> probe_write_access(std::uint64_t byte_count);

 private:
  Result<AttemptProgress> read_progress(const Attempt& attempt);
  /// Returns StoreBackend::has_foreign_write(). If true, durably removes the attempt's start time, which causes its
  /// read-back even after the next segment has overwritten that evidence.
  Result<bool> record_foreign_write(const Attempt& attempt, const std::string& name);
  Result<> write_progress_record(const Attempt& attempt, std::string_view name, std::string_view text = "");
  Result<> renew_lease(const Attempt& attempt, const AttemptProgress& progress, WallTime now);
  Result<> end_election(const Election& election);
  Result<bool> collect_attempt(const Attempt& attempt, WallTime now);
  Result<> collect_election(const FileKey& file, const std::string& manifest_hash_hex);
  Result<> collect_temporary_records();

  StoreBackend& backend_;
  Ledger& ledger_;
  const std::int64_t lease_duration_seconds_;
  RandomNames attempt_ids_;
  std::mutex mutex_;
  std::vector<std::string> previous_temporary_names_;
};

}  // namespace crossflow
