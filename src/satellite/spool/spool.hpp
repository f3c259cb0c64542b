// A satellite's durable copy of every file that the ground has not acknowledged (docs/durability.md).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/core/time.hpp"
#include "base/file_system/file_system.hpp"
#include "base/naming/cancellation.hpp"
#include "base/naming/product_metadata.hpp"
#include "base/naming/removal_terms.hpp"
#include "base/naming/watch_origin.hpp"

namespace crossflow {

class ImportableFile;
class MigrationTarget;

inline constexpr std::uint64_t kMinDeferredReclaimBytes = 64 << 20;

/// The values are stored.
enum class SpoolState : std::uint8_t {
  Active = 0,
  Cancelling = 1,  ///< The user has cancelled, and the ground has not answered.
  Failed = 2,
  Conflict = 3,
  Acknowledged = 4,
  Cancelled = 5
};

/// A final state never changes, and the spool holds no content in it.
constexpr bool is_final(SpoolState state) { return state >= SpoolState::Acknowledged; }

/// The part of a record that can change.
struct SpoolStatus {
  SpoolState state = SpoolState::Active;
  std::uint8_t priority = 0;  ///< A file evicts only files with a lower value.
  bool is_paused = false;
  std::string failure_reason;
  WallTime update_time;
  std::optional<WallTime> deadline;  ///< Opaque.
  /// Only in the state Cancelling, and for good: the content is deleted, and the record remains as a tombstone.
  bool is_discarded = false;
  CancellationReason reason = CancellationReason::Cancelled;  ///< Any other value implies is_discarded.

  /// Deletes the content without waiting for the ground, which still decides between the cancellation and a release.
  void discard_content(CancellationReason discard_reason) {
    state = SpoolState::Cancelling;
    if (!std::exchange(is_discarded, true)) reason = discard_reason;
  }
  bool operator==(const SpoolStatus&) const = default;
};

/// Locates a file's content and manifest.
struct SpoolHandle {
  std::int64_t sequence = 0;       ///< Positive, and increasing in the order of acceptance.
  std::uint64_t content_file = 0;  ///< Names the content file; 0 if the content is in the entry.
  std::uint64_t pack = 0;          ///< Names the pack that holds the entry.
  std::uint32_t entry_offset = 0;
  std::uint32_t frame_bytes = 0;  ///< Of each copy of the entry's description.
  std::uint32_t inline_bytes = 0;

  bool operator==(const SpoolHandle&) const = default;
};

struct SpoolRecord {
  FileKey key;
  std::string name;
  Digest manifest_hash{};
  Digest sha256{};
  WallTime accept_time;
  SpoolStatus status;
  std::uint64_t size = 0;       ///< Set by SpoolWriter::commit_file().
  SpoolHandle handle;           ///< Set by SpoolWriter::commit_file().
  std::uint64_t upload_id = 0;  ///< See make_staging_key().
  ProductMembership product;
  std::uint64_t segment_bytes = 0;  ///< Of the manifest. 0 if an earlier version has spooled the file.
  WatchOrigin origin;
  RemovalTerms removal;
  bool is_clone = false;  ///< An evictable file may share its blocks with its original. Set by commit_file().
  std::uint64_t overdraft_bytes = 0;  ///< Were admitted beyond the tenant's limit. Set by commit_file().

  [[nodiscard]] std::uint64_t count_text_bytes() const {
    return key.tenant.size() + key.file_id.size() + name.size() + product.id.size();
  }
  /// Covers the copies in the spool and the sender, and the peak of a start (journal/five-years-untouched.md).
  [[nodiscard]] std::uint64_t estimate_memory_bytes() const { return 1400 + 3 * count_text_bytes(); }
  bool operator==(const SpoolRecord&) const = default;
};

struct SpoolCommit {
  SpoolRecord record;
  /// False if the key already had a record: `record` is that record, and the new content is discarded.
  bool is_new = false;
};

/// Receives one file, on one thread. Destroying it before commit_file() frees the content and the reservation. After an
/// error, every later call fails. It must not outlive its spool.
class SpoolWriter {
 public:
  virtual ~SpoolWriter() = default;

  /// Returns a handle with which Spool::read_content() reads the bytes appended so far, also after the commit.
  virtual Result<SpoolHandle> share_content() = 0;
  /// Buffers internally, so `bytes` may have any size. Fails with InvalidArgument beyond the declared size, and with
  /// NoSpace if a file of unknown size outgrows the spool or the quota.
  virtual Result<> append_bytes(ByteView bytes) = 0;
  /// Appends bytes that count against the quota but are not stored, for `simulate --no-payload`.
  virtual Result<> append_zeros(std::uint64_t count) = 0;
  /// Lets commit_file() replace the key's record if it is final or Failed, and has `sequence`.
  virtual void allow_replacement(std::int64_t sequence) = 0;
  /// Returns when the content, `record` and the opaque `manifest` (segment hashes and metadata) are durable. Fails with
  /// InvalidArgument if less than the declared size was appended. Concurrent small files share their syncs. A
  /// file that is stored but fails as in Spool::confirm_file() stays in the spool.
  virtual Result<SpoolCommit> commit_file(SpoolRecord record, ByteView manifest) = 0;
};

struct SpoolUpdate {
  FileKey key;
  SpoolStatus status;
  std::optional<std::int64_t> sequence;  ///< If set, the update does not apply to another record of the key.
};

/// Lets a new file evict its tenant's evictable files with a lower priority.
struct EvictionRight {
  std::uint8_t priority = 0;
  WallTime time;  ///< Dates the evictions that precede the file's commit.
};

struct SpoolQuery {
  std::optional<std::string> tenant;
  std::vector<SpoolState> states;   ///< Empty selects every state.
  std::int64_t after_sequence = 0;  ///< For the next page, the handle.sequence of the last record.
  std::size_t limit = 1000;
};

struct TenantLimit {
  std::uint64_t max_bytes = 0;  ///< The quota, or less if the other tenants leave less.
  bool is_refusing = false;     ///< The file that was refused last still does not fit.
};

/// Files that are not final, and reservations.
struct SpoolUsage {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t file_count = 0;
  std::map<std::string, std::uint64_t, std::less<>> tenant_bytes;
  /// Of the tenants that have data or are refused.
  std::map<std::string, TenantLimit, std::less<>> tenant_limits;
};

using TenantQuotas = std::map<std::string, std::uint64_t, std::less<>>;

/// Bounds the final records that a table keeps.
struct HistoryLimit {
  std::uint64_t record_count = 0;
  std::uint64_t memory_bytes = UINT64_MAX;
};

struct SpoolSettings {
  std::string directory;  ///< Created if absent.
  std::uint64_t capacity_bytes = 512'000'000'000;
  std::uint64_t seed = 0;  ///< For the names of content files.
  /// Files that are not final.
  std::uint64_t max_file_count = 200'000;
  /// The newest final records are kept, so that `status` finds them.
  std::uint64_t max_final_record_count = 100'000;
  /// Content up to this size is stored in a shared pack, which saves two files and their syncs.
  std::uint64_t max_inline_bytes = 32 << 10;
  /// A file outside `directory` that remembers the spool's ID. Removing it adopts the spool that is there now.
  std::optional<std::string> binding_path;
  /// The memory of the whole process, of which the spool admits its shares.
  std::uint64_t memory_limit_bytes = UINT64_MAX;
  /// See Spool::run_with_reserve().
  std::uint64_t reserve_file_bytes = 0;
  /// Imports the files of an earlier format after each recovery. Null only if `directory` cannot hold any.
  Result<> (*migrate_spool)(FileSystem&, const std::string& directory, MigrationTarget&) = nullptr;

  /// For the records that are not final, and for the buffers of uploads.
  [[nodiscard]] std::uint64_t get_admission_memory_bytes() const { return memory_limit_bytes / 3; }
  [[nodiscard]] HistoryLimit get_history_limit() const { return {max_final_record_count, memory_limit_bytes / 8}; }
};

/// Blocking (except where stated) and thread-safe. Unless a member states otherwise, everything that a call returns is
/// durable, and a change that fails is not visible, but can take effect at the next start.
class Spool {
 public:
  /// Performs no I/O. The spool's operations fail with Unavailable and the cause until recover_state() has succeeded.
  static std::unique_ptr<Spool> create(FileSystem& file_system, SpoolSettings settings);
  /// Calls create() and recover_state().
  static Result<std::unique_ptr<Spool>> open(FileSystem& file_system, SpoolSettings settings);
  virtual ~Spool() = default;

  /// Opens, repairs and migrates the spool. Fails with Conflict if another process has it open. Later calls continue
  /// after a failure, which can add records, and end the faults that an operator has resolved.
  virtual Result<> recover_state() = 0;

  /// Reserves `size` bytes, or refuses with NoSpace and the reason. A `size` above the capacity of the empty spool, or
  /// above 90% of it without a quota, is InvalidArgument. With an unknown size, the reservation grows as bytes arrive.
  /// If it can, the writer takes the content from `file` by reflink or rename; all bytes must still be appended. A
  /// Failed copy of `file_id` does not count against the limits.
  ///
  /// With `right`, a file is admitted if evictions make it fit. They follow its commit, so an upload that fails evicts
  /// nothing. Only a full volume needs them beforehand, and therefore needs `size`.
  virtual Result<std::unique_ptr<SpoolWriter>> create_writer(const std::string& tenant,
                                                             std::optional<std::uint64_t> size,
                                                             ImportableFile* file = nullptr,
                                                             const std::string& file_id = "",
                                                             EvictionRight right = {}) = 0;
  /// Does not block. Reserves memory for an upload without a writer until the result is destroyed, or refuses with
  /// NoSpace. One such upload is always admitted, so that a full spool can answer a repeated submission.
  virtual Result<std::shared_ptr<void>> reserve_memory(const std::string& tenant, std::uint64_t byte_count) = 0;

  /// Succeeds once the file's entry, commit marker, name and index record are all durable, so that no single damage can
  /// hide its acceptance, and its evictions are complete. Otherwise fails with Unavailable. A repeated submission needs
  /// this before it succeeds.
  virtual Result<> confirm_file(const FileKey& key) = 0;
  /// Does not block. Returns once each record that the spool holds although its commit_file() has failed.
  virtual std::vector<SpoolRecord> take_unreported_records() = 0;
  /// Does not block. Returns once the key of each file that a writer has evicted. Cheap if there is none.
  virtual std::vector<FileKey> take_evicted_keys() = 0;
  /// Does not block. Makes a file whose sending has started the last of its priority to be evicted.
  virtual void mark_started(const FileKey& key) = 0;

  /// Does not block.
  virtual Result<std::optional<SpoolRecord>> find_record(const FileKey& key) = 0;
  /// Does not block. Returns records in the order of acceptance.
  virtual Result<std::vector<SpoolRecord>> list_records(const SpoolQuery& query) = 0;
  /// Fails with NotFound once the file is final.
  virtual Result<Bytes> read_manifest(const SpoolHandle& handle) = 0;
  /// Fills `buffers` (any number) in order. Fails with NotFound if the content is absent, and with Corrupt if it is too
  /// short or has a bad block. Reads of 1 MiB or more cost the least CPU; they have no read-ahead, so a fast sender
  /// overlaps several.
  virtual Result<> read_content(const SpoolHandle& handle, std::uint64_t offset,
                                std::span<const MutableByteView> buffers) = 0;
  /// Applies `updates` in order and durably, then deletes the content and manifest of each file that became
  /// final, and the content of each discarded one. Skips an update whose record is absent or final, and
  /// one that overlooks an eviction, unless it is an acknowledgement.
  virtual Result<> update_records(std::span<const SpoolUpdate> updates) = 0;
  /// Frees the blocks of deleted files of at least kMinDeferredReclaimBytes. That can take seconds, so update_records()
  /// only unlinks such a file. Call this after it has deleted one.
  virtual void reclaim_space() = 0;
  /// Runs `write`. After NoSpace, frees the blocks of a reserve file and runs it again. On a copy-on-write volume, even
  /// an overwrite needs that. `write` must not call the spool.
  virtual Result<> run_with_reserve(const std::function<Result<>()>& write) = 0;
  /// Does not block. Fails with NotFound unless `name` is content that no record describes.
  [[nodiscard]] virtual Result<std::string> find_unidentified_path(const std::string& name) const = 0;

  /// Does not block. Replaces all quotas; files already accepted stay. A tenant without a quota may use 90% of the
  /// bytes that the other tenants leave, of the capacity and of the volume. For the others, a tenant
  /// occupies at least its entry of `reserves`.
  virtual void set_quotas(TenantQuotas quotas, TenantQuotas reserves = {}) = 0;
  /// This and the following members do not block.
  [[nodiscard]] virtual SpoolUsage get_usage() const = 0;
  [[nodiscard]] virtual HistoryLimit get_history_limit() const = 0;
  /// Returns whether `tenant` has a file that will leave the spool without an operator.
  [[nodiscard]] virtual bool has_active_files(const std::string& tenant) const = 0;
  /// Returns whether recover_state() has work: a fault, an I/O error, an unreported record, or a volume whose free
  /// space limits the spool. Cheap enough for each poll of a node.
  [[nodiscard]] virtual bool needs_check() const = 0;
  [[nodiscard]] virtual bool has_faults() const = 0;
  /// Returns the cause and the remedy of each problem that needs an operator.
  [[nodiscard]] virtual std::vector<std::string> list_faults() const = 0;
  /// Returns each repair once. Cheap if there is none.
  virtual std::vector<std::string> take_warnings() = 0;
};

/// Returns the directory of the spool of a satellite with this state directory.
std::string get_spool_directory(const std::string& state_directory);
/// Returns the file that names the spool of a satellite with this state directory.
std::string get_spool_binding_path(const std::string& state_directory);
/// Returns the directory that holds the content files of the spool in `spool_directory`.
std::string get_spool_content_directory(const std::string& spool_directory);

}  // namespace crossflow
