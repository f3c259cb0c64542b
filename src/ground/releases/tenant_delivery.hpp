// Delivers single releases to a tenant's destination and webhook. Each step leaves a record in the operator's store:
// FILE_ID.staging, .copy, .published and .finished, in that order. Only the last one outlasts the delivery.
#pragma once

#include <atomic>
#include <shared_mutex>

#include "ground/delivery/path_selector.hpp"
#include "ground/destinations/destination.hpp"
#include "ground/store/store_backend.hpp"

namespace crossflow {

/// The exclusive record that selects the one copy of a file that may be published, in whichever destination.
struct CopyRecord {
  std::string destination;
  std::string path;
  std::string handle;
  std::string sha256;  ///< Of the content, in hexadecimal. Empty in the records of earlier versions.

  [[nodiscard]] std::string get_location() const { return destination + "/" + path; }
  bool operator==(const CopyRecord&) const = default;
};

std::string encode_copy_record(const CopyRecord& record);
Result<CopyRecord> parse_copy_record(std::string_view text);

inline std::string get_retry_queue_directory(const std::string& tenant) { return "delivery-retries/" + tenant; }
/// Between the starts of two passes over a queue. It leaves slack, so that each file is tried once a minute.
inline constexpr Duration kMaxRetryDelay = 50s;

/// What one tenant's delivery reads and writes.
struct DeliveryContext {
  [[nodiscard]] std::string get_key(const std::string& id, std::string_view kind) const {
    return fmt::format("deliveries/{}/{}.{}", tenant, id, kind);
  }
  /// Makes the visible records durable, even if their writer has crashed, and then checks the store.
  [[nodiscard]] Result<> commit_records() const {
    return ignore_error(ErrorCode::NotFound, records.sync_records("deliveries/" + tenant)).and_then(check_store);
  }
  /// Fails if the store of the file is a later one that is absent or at a wrong position. Such a store lacks every
  /// record and file, and check_store covers only the first.
  [[nodiscard]] Result<> check_file_store(const std::string& file_id) const;
  /// Returns false if the file is delivered, or if its content is gone. `logged_record` locates the content if the
  /// ledger's record is lost or unreadable.
  [[nodiscard]] Result<bool> awaits_delivery(const std::string& file_id,
                                             const LedgerRecord* logged_record = nullptr) const;
  /// Durably creates the entries that the queue `directory` lacks, with the content `text`.
  [[nodiscard]] Result<> enqueue_files(const std::string& directory, std::span<const std::string> file_ids,
                                       const std::string& text = {}) const;

  std::string tenant;
  DeliveryStore& store;
  StoreBackend& records;
  /// Fails if `records` is another store than before. Until it has passed, an absent record proves nothing.
  std::function<Result<>()> check_store;
  Destination* destination = nullptr;
  /// As Webhook::send_event(). May be empty.
  std::function<Result<>(std::string_view type, std::string_view subject, WallTime time, std::string_view data)>
      send_event;
};

/// Blocking and thread-safe. Each call is idempotent, also across processes.
class TenantDelivery {
 public:
  explicit TenantDelivery(const DeliveryContext& context)
      : context_(context), records_(context.records), destination_(context.destination) {}

  /// Returns the file's location if this call has finished the delivery.
  Result<std::optional<std::string>> deliver_release(const LedgerRecord& record);
  /// Lets deliver_release() copy the file again, and announce it under a new event ID.
  Result<> prepare_repetition(const std::string& file_id);
  /// Requires that deliver_release() has finished these files, and that commit_records() has succeeded since.
  Result<> remove_step_records(std::span<const std::string> file_ids);
  /// Removes the records of a finished delivery. One stays while the store has the content, which it could copy again.
  Result<> expire_records(const LedgerRecord& record);
  /// Returns whether the records prove that a destination has had a durable copy of the content of `record`.
  Result<bool> is_copied(const LedgerRecord& record);
  /// Waits for the running publications, and lets no other start. Succeeds once the store has recorded them all.
  Result<> stop_publications();

 private:
  /// The record that selects the copy to publish. `text` is absent until a process has registered a copy.
  struct CopySelection {
    std::string kind = "copy";
    std::optional<std::string> text;
  };

  /// Returns the text of the .finished record. Fails with Corrupt if that names no location of `record`.
  Result<std::optional<std::string>> read_finished_record(const LedgerRecord& record);
  /// Discards each refused copy. Its record stays and gets a successor, because a late removal could hit a newer one.
  Result<CopySelection> find_selected_copy(const std::string& file_id);
  /// As deliver_release(), but fails with AlreadyExists if another try should follow at once.
  Result<std::optional<std::string>> try_delivery(const LedgerRecord& record);
  /// Handles records that name other content than `record`, as after a restore of one of several stores.
  Result<std::optional<std::string>> reset_stale_records(const LedgerRecord& record);
  /// Returns the location of the copy, or nullopt if nothing remains to be done. Fails as try_delivery().
  Result<std::optional<std::string>> copy_release(const LedgerRecord& record);
  /// Stages a copy, and returns the text of the copy record that has won.
  Result<std::string> register_copy(const LedgerRecord& record, const std::string& path, const std::string& kind);
  /// Returns the handle of a copy for `path` that the .staging record lists, and starts one unless one can be resumed.
  Result<std::string> open_staged_copy(const LedgerRecord& record, const std::string& path);
  Result<CopyRecord> stage_copy(const LedgerRecord& record, const std::string& path);
  /// Returns true once the publication is recorded, and false if the destination refuses the copy.
  Result<bool> publish_copy(const LedgerRecord& record, const CopyRecord& copy);
  Result<> record_publication(const std::string& file_id, const CopyRecord& copy);
  /// Returns the copies in the destination that the record `kind` lists.
  Result<std::vector<CopyRecord>> read_copies(const std::string& file_id, std::string_view kind);
  /// Discards those copies and `other_copies` but for `kept_handle`, and then the record.
  Result<> discard_copies(const std::string& file_id, std::string_view kind, const std::string& kept_handle = {},
                          const std::vector<CopyRecord>& other_copies = {});
  /// As discard_copies() for the .staging record. Includes the copies that concurrent processes have dropped from it.
  Result<> discard_staged_copies(const LedgerRecord& record, const std::string& kept_handle = {});
  /// Discards the selected copy, and then all copy records.
  Result<> remove_copy_records(const std::string& file_id);

  const DeliveryContext& context_;
  StoreBackend& records_;
  Destination* const destination_;
  std::mutex mutex_;
  PathSelector paths_;
  std::map<std::string, CopyRecord> unrecorded_publications_;  // By file ID.
  std::shared_mutex publication_mutex_;                        // Each running publication shares it.
  std::atomic<bool> is_stopping_ = false;
};

}  // namespace crossflow
