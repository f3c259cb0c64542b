// The primitives that the release protocol needs from a directory or a bucket.
#pragma once

#include <mutex>

#include "base/random.hpp"
#include "storage/store/batch_results.hpp"
#include "storage/store/delivery_store.hpp"

namespace crossflow {

/// One try at staging a file. Its random ID is never used again, so a late writer cannot touch a newer attempt.
struct Attempt {
  FileKey file;
  std::string id;

  /// Returns `area`/TENANT/FILE_ID.ATTEMPT_ID.
  [[nodiscard]] std::string get_key(std::string_view area) const {
    return fmt::format("{}/{}/{}.{}", area, file.tenant, file.file_id, id);
  }
};

/// A backend has an entry with the key attempt.get_key(kStagingArea) from before it stores any content of the attempt
/// until the attempt is published or discarded.
inline constexpr std::string_view kStagingArea = "staging";
/// Holds short-lived records of a backend. Removing one at any time can only make a call fail.
inline constexpr std::string_view kTemporaryArea = "temporary";

/// An attempt that receives segments.
struct Upload {
  Attempt attempt;
  std::string upload_id;  ///< The backend's own handle.
};

struct StoreRecord {
  std::string key;
  std::string text;
};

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
  /// These succeed if there is nothing to remove, and need not be durable.
  virtual Result<> remove_record(const std::string& key) = 0;
  virtual Result<> remove_directory(const std::string& directory) = 0;

  /// Durably stores files[i] under the new attempts[i], ready for publication.
  virtual BatchResults stage_files(std::span<const Attempt> attempts, std::span<const WholeFile* const> files) = 0;
  /// Creates the staging of a new attempt, and returns its upload ID.
  virtual Result<std::string> start_upload(const Attempt& attempt, std::uint64_t size) = 0;
  /// Durably stores a segment. Creates no staging: fails with NotFound if the upload has ended or is lost.
  virtual Result<> write_segment(const Upload& upload, const StagedFile& file, std::uint32_t index,
                                 ContentPieces content) = 0;
  /// Makes the attempt ready for publication. Idempotent. Fails with NotFound if its content is lost.
  virtual Result<> complete_upload(const Upload& upload, const StagedFile& file, const std::string& name) = 0;
  /// Opens the content after complete_upload(). May fail with NotFound once the attempt is published or discarded.
  virtual Result<std::unique_ptr<File>> open_completed_upload(const Attempt& attempt, const std::string& name) = 0;
  /// Returns whether anything but a finished write_segment() may have modified the content since the last one. `name`
  /// is the upload ID until complete_upload().
  virtual Result<bool> has_foreign_write(const Attempt& attempt, const std::string& name) = 0;
  /// Fails with Corrupt if publish_attempts() would make content visible that has the wrong size, or that was changed
  /// after the creation of the ledger record `record_key`. Fails with Conflict while that needs more calls.
  virtual Result<> check_unpublished_content(const Attempt& attempt, const ReleaseInfo& release,
                                             const std::string& record_key) = 0;
  /// Durably consumes the staging of each attempt. Succeeds if it has already been consumed.
  virtual BatchResults publish_attempts(std::span<const Attempt> attempts) = 0;
  /// Removes the content of an attempt that the ledger can never name.
  virtual Result<> discard_attempt(const Attempt& attempt) = 0;

  /// Returns where a published attempt is, relative to the store.
  [[nodiscard]] virtual std::string get_release_path(const Attempt& attempt, const std::string& name) const = 0;
  virtual Result<std::unique_ptr<File>> open_release(const std::string& release_path) = 0;
  /// Returns the store's directory or URL.
  [[nodiscard]] virtual std::string get_location() const = 0;

  Result<> create_record(std::string key, std::string text) {
    const StoreRecord record{std::move(key), std::move(text)};
    return create_records({&record, 1})[0];
  }
  /// Creates the record unless it exists, and returns the text that won.
  Result<std::string> elect_record(const std::string& key, const std::string& text);
};

/// Fails with `mismatch_code` unless `content` has `expected_size`.
Result<> check_staged_size(File& content, const Attempt& attempt, std::uint64_t expected_size, ErrorCode mismatch_code);

/// Which of the stores of one fleet a backend is.
struct StorePosition {
  std::size_t index = 0;
  std::size_t count = 1;
};

Result<std::unique_ptr<StoreBackend>> open_directory_backend(FileSystem& file_system, const std::string& directory,
                                                             const DeliveryStoreSettings& settings);

/// `location` is as for open_delivery_store(). With settings.is_read_only, this performs no I/O.
Result<std::unique_ptr<StoreBackend>> open_store_backend(const std::string& location,
                                                         const DeliveryStoreSettings& settings);

/// Runs the release protocol on `backend`.
std::unique_ptr<DeliveryStore> make_backend_store(std::unique_ptr<StoreBackend> backend,
                                                  const DeliveryStoreSettings& settings);
/// Calls open_store_format(), then make_backend_store().
Result<std::unique_ptr<DeliveryStore>> open_backend_store(std::unique_ptr<StoreBackend> backend,
                                                          const DeliveryStoreSettings& settings,
                                                          StorePosition position = {});

}  // namespace crossflow
