// The primitives that the release protocol needs from a directory or a bucket.
#pragma once

#include <map>
#include <mutex>

#include "base/core/random.hpp"
#include "ground/store/batch_results.hpp"
#include "ground/store/delivery_store.hpp"
#include "ground/store/store_format_1.hpp"

namespace crossflow {

/// One try at staging a file. Its random ID is never used again, so a late writer cannot touch a newer attempt.
struct Attempt {
  /// The first character of an ID.
  static constexpr char kWholeFilePrefix = 'w';
  static constexpr char kRegisteredPrefix = 'u';

  FileKey file;
  std::string id;

  [[nodiscard]] bool is_registered() const {
    return id.starts_with(kRegisteredPrefix) || store_format_1::is_shared_attempt(id);
  }
  /// Returns `area`/TENANT/FILE_ID.ATTEMPT_ID.
  [[nodiscard]] std::string get_key(std::string_view area) const {
    return fmt::format("{}/{}/{}.{}", area, file.tenant, file.file_id, id);
  }
};

/// A backend has an entry with the key attempt.get_key(kStagingArea) from before it stores any content of the attempt
/// until the attempt is discarded, or is published and in the release log. For the whole files of a remote store, a
/// BatchJournal replaces it.
inline constexpr std::string_view kStagingArea = "staging";
/// Takes over the staging entry of a directory's committed attempt (publication_area.hpp).
inline constexpr std::string_view kPublicationArea = "publishing";
inline constexpr std::string_view kLedgerArea = "ledger";
inline constexpr std::string_view kMarkArea = "marks";
inline constexpr std::string_view kHistoryArea = "history";
inline constexpr std::string_view kLogArea = "log";
inline constexpr std::string_view kProgressArea = "progress";
/// Holds short-lived records of a backend. Removing one at any time can only make a call fail.
inline constexpr std::string_view kTemporaryArea = "temporary";

inline std::string get_progress_key(const Attempt& attempt, std::string_view name) {
  return fmt::format("{}/{}", attempt.get_key(kProgressArea), name);
}

/// An attempt that the ledger names.
struct CommittedAttempt : Attempt {
  const ReleaseInfo* release = nullptr;
  ChangeTime verified_change_time = 0;  ///< Of the staged file, from before this process read it back.
  bool may_download_content = true;     ///< If false, a restored S3 object that is not verified counts as absent.
};

enum class PublicationState : std::uint8_t {
  Pending,   ///< Its read-back needs further calls.
  Complete,  ///< The tenant has, or has had, the verified file.
  Lost,      ///< The content was damaged or removed before its publication, so the source must send it again.
  Unknown,   ///< The content is gone, and so is the evidence of whether its tenant has had it. An operator must decide.
  Cancelled  ///< The source has cancelled the file instead.
};

struct Publication {
  PublicationState state = PublicationState::Complete;
  Attempt attempt;                 ///< The ledger record's attempt, or its latest replacement.
  bool has_staging_entry = false;  ///< Of a Complete publication, until remove_staging_entry().
};

struct StoredSegment {
  std::optional<Digest> hash;  ///< nullopt if the store does not list it.
  std::optional<std::uint64_t> checksum;
  std::uint64_t size = 0;  ///< Set together with `checksum`.
  std::string entity_tag;  ///< Of a part of an incomplete upload to S3.
};
using StoredSegments = std::map<std::uint32_t, StoredSegment>;  ///< By index.

/// An attempt that receives segments.
struct Upload {
  Attempt attempt;
  std::string upload_id;  ///< The backend's own handle.
};

enum class WriteOutcome : std::uint8_t {
  Stored,
  UploadEnded,  ///< Another node has completed the upload, or its content is lost.
  HashConflict  ///< The segment's index has another hash.
};

struct SegmentWrite {
  WriteOutcome outcome = WriteOutcome::Stored;
  std::string entity_tag;
};

struct StoreRecord {
  std::string key;
  std::string text;
};

using EntryVisitor = std::function<Result<>(std::string_view name)>;

/// Draws 128-bit hexadecimal names. Thread-safe.
class RandomNames {
 public:
  explicit RandomNames(std::uint64_t seed) : high_(derive_seed(seed, 0)), low_(derive_seed(seed, 1)) {}

  std::string draw_name() {
    const std::lock_guard lock(mutex_);
    return fmt::format("{:016x}{:016x}", high_(), low_());
  }

 private:
  std::mutex mutex_;
  Random high_;
  Random low_;
};

/// Blocking and thread-safe. Keys are paths relative to kStoreStateDirectory.
class StoreBackend {
 public:
  virtual ~StoreBackend() = default;

  /// Atomically creates each record, or fails with AlreadyExists. A record that is not empty is durable on success.
  /// After Unavailable the record may still appear later; after any other error it is already visible or never will be.
  virtual BatchResults create_records(std::span<const StoreRecord> records) = 0;
  /// Atomically and durably creates or replaces a record.
  virtual Result<> replace_record(const std::string& key, const std::string& text) = 0;
  virtual Result<std::optional<std::string>> read_record(const std::string& key) = 0;
  /// Makes the records that are visible in `directory` durable, whoever created them.
  virtual Result<> sync_records(const std::string& directory) = 0;
  virtual Result<bool> has_entry(const std::string& key) = 0;
  /// Returns the sorted names of the direct children; none if `directory` is absent.
  virtual Result<std::vector<std::string>> list_entries(const std::string& directory) = 0;
  /// As list_entries(), but in constant memory and in any order. Stops at the first error of `visit`.
  virtual Result<> visit_entries(const std::string& directory, const EntryVisitor& visit) = 0;
  /// Makes existing records of one directory, whose texts never change, share one file (record_pack.hpp).
  virtual Result<> write_pack(std::span<const StoreRecord> /*records*/) { return {}; }
  /// These succeed if there is nothing to remove, and need not be durable.
  virtual Result<> remove_record(const std::string& key) = 0;
  virtual Result<> remove_records(std::span<const std::string> keys);
  virtual Result<> remove_directory(const std::string& directory) = 0;

  /// False if each read costs a round trip and a fee. Callers then omit or cache the reads that no invariant needs.
  [[nodiscard]] virtual bool has_free_reads() const = 0;
  /// The number of threads over which one job should spread independent calls.
  [[nodiscard]] std::size_t get_max_caller_count() const { return has_free_reads() ? 1 : 16; }
  /// False if only a BatchJournal lets a collector find `attempt`.
  [[nodiscard]] virtual bool has_staging_entry(const Attempt& /*attempt*/) const { return true; }
  /// Returns a text that differs for each copy of a store that can be told from its original, and is otherwise empty.
  virtual Result<std::string> read_copy_id() { return ""; }
  /// Keeps a restore in place from preserving the copy ID. Blocks while the volume is frozen, so no query may call it.
  virtual void update_origin_time() {}
  /// Fails with NoSpace if only the space is left that is reserved for the records of files that the store has.
  virtual Result<> check_reserve() { return {}; }
  /// Returns the size of the record whose creation shows that the store can take a segment of `byte_count` bytes.
  virtual Result<std::uint64_t> get_probe_size(std::uint64_t byte_count) { return byte_count; }

  /// Durably stores and verifies files[i] under the new attempts[i], ready for publication. Sets
  /// verified_change_times[i].
  virtual BatchResults stage_files(std::span<const Attempt> attempts, std::span<const WholeFile* const> files,
                                   std::span<ChangeTime> verified_change_times) = 0;
  /// Creates the staging of a new attempt, and returns its upload ID.
  virtual Result<std::string> start_upload(const Attempt& attempt, std::uint64_t size) = 0;
  /// Durably stores a segment. Creates no staging.
  virtual Result<SegmentWrite> write_segment(const Upload& upload, const StagedFile& file, std::uint32_t index,
                                             const Digest& hash, ContentPieces content) = 0;
  /// False shows that the segment is not stored.
  virtual Result<bool> may_have_segment(const Attempt& /*attempt*/, std::uint64_t /*index*/) { return true; }
  /// `progress_names` are the entries of the attempt's progress directory. May fail with NotFound if the upload is
  /// lost.
  virtual Result<StoredSegments> list_segments(const Upload& upload, const StagedFile& file,
                                               std::span<const std::string> progress_names) = 0;
  /// Makes the attempt ready for publication. Returns its content for a read-back, or null if the store's own checksum
  /// matches `segments`, which all have their hash. Idempotent. Fails with NotFound if the content is lost.
  virtual Result<std::unique_ptr<File>> complete_upload(const Upload& upload, const StagedFile& file,
                                                        const StoredSegments& segments, const std::string& name) = 0;
  /// Returns true, at most once, if this process has recently read back every segment and nothing has changed them.
  virtual bool take_early_read_back(const Attempt& /*attempt*/, std::uint64_t /*segment_count*/) { return false; }
  /// Precedes the commit of `attempts`, so that a loss before their publication needs no operator. Returns the key of
  /// each record that it has created, and otherwise an empty string. The caller removes it if the commit fails.
  virtual std::vector<std::string> create_unpublished_markers(std::span<const Attempt> attempts) {
    return std::vector<std::string>(attempts.size());
  }
  /// Durably publishes attempts that this process has just verified and committed. Each state is Complete, or Pending,
  /// which calls for finish_publication().
  virtual std::vector<Result<PublicationState>> publish_attempts(std::span<const CommittedAttempt> attempts) = 0;
  /// Syncs the ledger record that names `attempt`, and verifies and publishes content that is still staged. The call
  /// that detects a loss fails with Corrupt, and later ones return the state Lost.
  virtual Result<Publication> finish_publication(const CommittedAttempt& attempt) = 0;
  /// Requires that the release log lists the published `attempt`, because no collector can find it afterwards.
  virtual Result<> remove_staging_entry(const Attempt& attempt) { return remove_record(attempt.get_key(kStagingArea)); }
  /// Makes a publication whose state is Unknown Complete or Lost.
  virtual Result<> resolve_publication(const Attempt& /*attempt*/, bool /*was_published*/) { return {}; }
  /// Proposes the successor of a lost attempt: one that is ready for publication, or nullopt for a cancellation.
  virtual Result<> replace_attempt(const Attempt& lost_attempt, const std::optional<std::string>& attempt_id) = 0;
  /// Needs only read access. `attempt` is that of a ledger record.
  virtual Result<bool> is_published(const Attempt& attempt) = 0;
  /// Removes the content of an attempt that the ledger can never name.
  virtual Result<> discard_attempt(const Attempt& attempt) = 0;
  /// Ends an attempt that a delayed write could still commit. Removes only content whose loss a publication would
  /// detect.
  virtual Result<> abort_attempt(const Attempt& attempt) = 0;

  /// Returns where a published attempt is, relative to the store.
  [[nodiscard]] virtual std::string get_release_path(const Attempt& attempt, const std::string& name) const = 0;
  virtual Result<std::unique_ptr<File>> open_release(const std::string& release_path) = 0;
  virtual Result<> remove_release(const Attempt& attempt) = 0;
  /// Returns the store's directory or URL.
  [[nodiscard]] virtual std::string get_location() const = 0;

  Result<> create_record(std::string key, std::string text) {
    const StoreRecord record{std::move(key), std::move(text)};
    return create_records({&record, 1})[0];
  }
  /// Creates the record unless it exists, and returns the text that won.
  Result<std::string> register_record(const std::string& key, const std::string& text);
};

/// Fails with NotFound unless `content` has `expected_size`.
Result<> check_staged_size(File& content, const Attempt& attempt, std::uint64_t expected_size);

/// Which of the stores of one fleet a backend is.
struct StorePosition {
  std::size_t index = 0;
  std::size_t count = 1;
};

}  // namespace crossflow
