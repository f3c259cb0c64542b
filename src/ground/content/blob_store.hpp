// A directory or a bucket that holds content and a journal. The catalog decides what they mean (docs/durability.md).
#pragma once

#include <stop_token>

#include "ground/store/attempt.hpp"

namespace crossflow {

struct S3Settings;

inline constexpr const char* kFormatKey = "format";
inline constexpr std::string_view kJournalArea = "journal";
inline constexpr std::string_view kArchiveArea = "archives";
/// Holds the second copies, and in a bucket also the releases.
inline constexpr std::string_view kObjectArea = "objects";
inline constexpr std::string_view kDamageArea = "damaged";
inline constexpr std::string_view kExportedLogArea = "log";
/// In a tenant's exported log in a retired store, the record with the location of the store that continues it.
inline constexpr std::string_view kLogSuccessorName = "successor";

/// The content that one proposal offers. In a directory it is a directory with the file, which one rename publishes.
struct Blob {
  Attempt attempt;
  const ReleaseInfo* release = nullptr;
  ContentPieces content;
  std::optional<Attempt> upload;  ///< A complete upload, in place of `content`.
  /// From before the read-back. It is that of `upload` until the blob is staged.
  ChangeTime verified_change_time = 0;
  File* source = nullptr;  ///< For a copy, in place of `content`.
};

/// Returns where a second copy is, relative to a store of either kind.
inline std::string get_copy_path(const Attempt& attempt) {
  return fmt::format("{}/{}", kStoreStateDirectory, attempt.get_key(kObjectArea));
}

enum class BlobState : std::uint8_t {
  Revoked,    ///< It was never published, and never will be.
  Published,  ///< Its tenant has, or has had, it.
  Missing     ///< The blob and its tombstone are gone.
};

/// Blocking and thread-safe. The keys of records are relative to kStoreStateDirectory. No call but create_store()
/// writes into a directory that holds no store, such as an empty mount point.
class BlobStore {
 public:
  virtual ~BlobStore() = default;

  /// Returns the store's directory or URL.
  [[nodiscard]] virtual std::string get_location() const = 0;
  /// True for a bucket, where each call costs a round trip. An object is never renamed, so its row in the catalog is
  /// its publication.
  [[nodiscard]] virtual bool is_remote() const = 0;
  /// The number of threads over which a caller should spread independent calls.
  [[nodiscard]] virtual std::size_t get_max_caller_count() const = 0;
  /// Prepares the location for its first record, and fails if it lacks an operation that the protocol needs.
  virtual Result<> create_store() = 0;
  /// Returns a text that differs for each copy of the store that can be told from its original.
  virtual Result<std::string> read_copy_id() = 0;
  /// Returns a text that is equal for the stores of one volume or bucket, or "" if that is unknown.
  virtual std::string read_volume_id() { return ""; }
  /// Makes a restore that compares modification times, as rsync does, change the result of read_copy_id().
  virtual void refresh_copy_id() {}

  /// Durably creates `directory`, whose parent exists, for records.
  virtual Result<> create_area(const std::string& /*directory*/) { return {}; }
  /// Atomically and durably creates a record, or fails with AlreadyExists. After another error it may still appear.
  virtual Result<> create_record(const std::string& key, std::string_view text) = 0;
  /// Atomically and durably creates or replaces a record.
  virtual Result<> replace_record(const std::string& key, std::string_view text) = 0;
  virtual Result<std::optional<std::string>> read_record(const std::string& key) = 0;
  virtual Result<bool> has_record(const std::string& key) {
    return read_record(key).map([](const auto& text) { return text.has_value(); });
  }
  /// Makes the records that are visible in `directory` durable, whoever created them.
  virtual Result<> sync_records(const std::string& /*directory*/) { return {}; }
  /// Returns the names of the direct children in any order; none if `directory` is absent.
  virtual Result<std::vector<std::string>> list_entries(const std::string& directory) = 0;
  /// As list_entries(). A bucket passes one page at a time, and a name can then repeat.
  using EntryVisitor = std::function<Result<>(const std::vector<std::string>&)>;
  virtual Result<> visit_entries(const std::string& directory, const EntryVisitor& visit) {
    return list_entries(directory).and_then(visit);
  }
  /// Succeeds if there is nothing to remove.
  virtual Result<> remove_record(const std::string& key) = 0;
  /// Fails unless the store takes a write, and has space for `byte_count` bytes of content.
  virtual Result<> probe_write_access(std::uint64_t byte_count) = 0;
  /// Returns whether an upload of `byte_count` bytes could start now. It writes nothing.
  virtual bool has_space(std::uint64_t /*byte_count*/) { return true; }

  /// Fails with Conflict if the tenant's directory could not take the file `key` now.
  virtual Result<> check_destination(const FileKey& /*key*/, const ReleaseInfo& /*release*/) { return {}; }
  /// Durably stores and verifies each blob, whose attempt is new, and sets its verified_change_time.
  virtual BatchResults stage_blobs(std::span<Blob* const> blobs) = 0;
  /// Reads a blob that another process has staged, and sets its verified_change_time. Fails with Corrupt if it differs.
  virtual Result<> verify_blob(Blob& /*blob*/) { return {}; }
  /// Durably publishes each blob that is unchanged since its verification. Only one call can do so for one blob.
  virtual BatchResults publish_blobs(std::span<Blob* const> blobs) { return BatchResults(blobs.size()); }
  /// Competes with publish_blobs(), and returns the durable result.
  virtual Result<BlobState> revoke_blob(const Attempt& /*attempt*/) { return BlobState::Revoked; }
  /// Removes whatever is left of a blob outside its tenant's directory: its content, or the proof of its publication.
  virtual Result<> remove_blob(const Attempt& attempt) = 0;
  /// Returns the attempts that remove_blob() would affect. A bucket lists none.
  virtual Result<std::vector<Attempt>> list_blobs() { return {}; }

  /// Durably stores and verifies each blob at get_copy_path(). Fails with Corrupt if a source has other content.
  virtual Result<> store_copies(std::span<Blob> blobs) = 0;

  /// Creates the upload, and returns its handle. Of several calls for one attempt, the callers must use one result.
  /// `reserved_bytes` is what the store's other uploads have yet to write.
  virtual Result<std::string> start_upload(const Attempt& attempt, std::uint64_t size,
                                           std::uint64_t reserved_bytes) = 0;
  /// Durably stores a segment. Fails with NotFound if the upload is complete, removed or lost.
  virtual Result<StoredSegment> write_segment(const Upload& upload, const StagedFile& file, std::uint32_t index,
                                              const Digest& hash, ContentPieces content) = 0;
  /// After a success, no write can change the upload's bytes. Returns them for a read-back, or null if the store has
  /// verified that they are `segments`. Idempotent. Fails with NotFound if the content is lost or has another hash.
  virtual Result<std::unique_ptr<File>> complete_upload(const Upload& upload, const StagedFile& file,
                                                        const StoredSegments& segments) = 0;
  /// Must follow complete_upload().
  virtual Result<std::unique_ptr<File>> open_upload(const Attempt& attempt) = 0;
  /// Returns true, at most once, if this process has recently read back every segment and nothing has changed them.
  virtual bool take_early_read_back(const Attempt& /*attempt*/, std::uint64_t /*segment_count*/) { return false; }
  /// Removes an upload without harm to its release. A complete object is its own release, so it is removed only if
  /// `has_lost`, which means that other content has won its file ID. Returns false if such an object remains.
  virtual Result<bool> remove_upload(const Attempt& attempt, bool has_lost) = 0;
  /// Returns the attempts that have an upload. A bucket lists none.
  virtual Result<std::vector<Attempt>> list_uploads() { return {}; }

  /// Returns where a published attempt is, relative to the store.
  [[nodiscard]] virtual std::string get_release_path(const Attempt& attempt, const std::string& name) const = 0;
  /// Needs only read access. Fails with NotFound if the tenant has removed the file.
  virtual Result<std::unique_ptr<File>> open_release(const std::string& release_path) = 0;
  /// As open_release(), for a caller that will read all of a file that fits in memory. That saves a bucket a request.
  virtual Result<std::unique_ptr<File>> open_small_release(const std::string& release_path) {
    return open_release(release_path);
  }
  /// Removes a released file, as its tenant may. Succeeds if it is gone.
  virtual Result<> remove_release(const Attempt& attempt) = 0;
  /// Durably moves a damaged release from its tenant's directory to the record `attempt.get_key(kDamageArea)`.
  virtual Result<> quarantine_release(const Attempt& /*attempt*/) { return {}; }
  /// Returns the IDs of the files that `tenant` has yet to take. A bucket also lists its second copies.
  virtual Result<std::vector<std::string>> list_releases(const std::string& tenant) = 0;
  /// Returns the names for which list_releases() can have a result, and possibly other names.
  virtual Result<std::vector<std::string>> list_tenants() { return list_entries(std::string(kObjectArea)); }
};

// These perform no I/O on the store.

/// `file_system` must outlive the result.
std::unique_ptr<BlobStore> open_directory_blob_store(FileSystem& file_system, const std::string& directory,
                                                     const DeliveryStoreSettings& settings);
std::unique_ptr<BlobStore> open_s3_blob_store(S3Settings s3_settings, const DeliveryStoreSettings& settings);
/// `location` is a directory, or s3://BUCKET[/PREFIX] with the AWS_* environment variables.
Result<std::unique_ptr<BlobStore>> open_blob_store(const std::string& location, const DeliveryStoreSettings& settings,
                                                   const std::stop_token& read_stop_token = {});

}  // namespace crossflow
