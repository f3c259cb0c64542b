// A fleet's delivery stores and their catalog. To callers they are one store, because each call chooses among the
// locations itself (docs/durability.md).
#pragma once

#include "ground/catalog/copy_repair.hpp"
#include "ground/catalog/uploads.hpp"

namespace crossflow {

/// Blocking and thread-safe. Every call is idempotent, and any process may crash or pause at any point of any call.
/// InvalidArgument means a bad name, index or size; after any other error the call may be retried. `now` only dates
/// leases, so a wrong clock can cost progress but never a file.
///
/// Each call that finds a ledger record completes its publication, syncs both, and removes the staging of the caller's
/// key. If the committed content was lost before its publication, the file has no record until it is stored again.
class CatalogStore {
 public:
  /// Performs no I/O.
  CatalogStore(CatalogSettings catalog_settings, const DeliveryStoreSettings& settings, NodeId node);

  [[nodiscard]] CatalogGuard& get_guard() { return guard_; }
  /// After a success, no further file of the product `product.file_id` is released. Idempotent.
  Result<> cancel_product(const FileKey& product);
  /// Returns the record of `key`, unless it is a release that would get no receipt. Writes nothing.
  Result<std::optional<LedgerRecord>> read_proven_record(const FileKey& key);
  /// Calls CopyRepair::check_due_files(). Call it every few seconds while CatalogReport::copy_counts is not empty.
  Result<CopyReport> repair_copies(WallTime now);

  /// The short path for files of one segment or none: stages, commits and publishes each, with shared syncs, so a batch
  /// is much cheaper than single calls. Returns for each file what DeliveryStatus::record describes.
  std::vector<Result<LedgerRecord>> release_files(std::span<const WholeFile> files);

  /// Durably stores a segment that the caller has verified against `hash`. The status may omit progress while the file
  /// is incomplete, but of several nodes that store the last segments concurrently, one sees them all (in a directory
  /// always, on S3 usually). Two different hashes for one index discard the file's progress, at the latest at the
  /// commit.
  Result<DeliveryStatus> write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash,
                                       ContentPieces content, WallTime now);
  /// Stores the opaque manifest, which the caller has verified against file.key, so that any node can commit.
  Result<DeliveryStatus> write_manifest(const StagedFile& file, ByteView manifest, WallTime now);
  /// Fails with NotFound if it is not staged, which includes a file that another node has just released.
  Result<Bytes> read_manifest(const DeliveryKey& key) { return uploads_.read_manifest(key); }
  /// Commits and publishes the file if every segment is stored with its entry of `segment_hashes` (the manifest's).
  /// Otherwise the status has no record and lists what is stored; a differing hash discards the file's progress.
  /// Fails with Corrupt, and discards the progress, unless the segments together have release.sha256.
  /// A read-back can need several calls, which list every segment and set is_reading_back.
  Result<DeliveryStatus> commit_file(const StagedFile& file, std::span<const Digest> segment_hashes,
                                     const ReleaseInfo& release, WallTime now);

  /// Also renews the lease of the file's staging. If the status lists every segment and the manifest, a node died
  /// before it committed: call read_manifest() and commit_file(). The cost grows with the stored segments.
  Result<DeliveryStatus> get_status(const DeliveryKey& key, WallTime now);
  /// Competes with release for the file ID, and returns the record of the winner.
  Result<LedgerRecord> cancel_file(const DeliveryKey& key, const Cancellation& cancellation = {});
  /// Removes the staging of an upload that its source has aborted. The file ID stays usable.
  Result<> discard_upload(const DeliveryKey& upload_key);
  /// Completes interrupted publications, and removes staging that lost its file ID or whose lease has expired. Returns
  /// the number of attempts removed. Call it at start-up and then every few minutes.
  Result<std::size_t> collect_staging(WallTime now);

  /// Does not block. Increases when the store is found to be wrong or incomplete, or is replaced. The records that were
  /// returned until then must lead to no further receipt.
  [[nodiscard]] std::uint64_t get_closure_count() const { return guard_.get_closure_count(); }
  /// Records an operator's answer for a file of CatalogReport::Store::unresolved_files, and fails with Conflict for any
  /// other. Without an answer, it only updates that list.
  Result<> resolve_publication(const FileKey& key, std::optional<bool> was_published);

  /// The stores that hold content, each with its own speed. Each call chooses among them.
  [[nodiscard]] std::size_t get_content_store_count() const { return guard_.get_locations().size(); }
  /// Does not block. Returns the content store that further writes of `key` go to, or nullopt if that is not known yet.
  [[nodiscard]] std::optional<std::size_t> find_content_store_index(const FileKey& key) const {
    return uploads_.find_store_index(key);
  }
  /// Call it about every second while segments wait seconds for that content store. It does not access that store. If
  /// the store is slow and not only busy, new files of all nodes avoid it.
  Result<StallVerdict> report_stalled_store(std::size_t content_store_index, const std::set<FileKey>& files,
                                            WallTime now) {
    return uploads_.report_stalled_store(content_store_index, files, now);
  }
  /// As StoreSelector::list_slow_stores().
  [[nodiscard]] std::map<std::size_t, Duration> list_slow_stores() { return selector_.list_slow_stores(); }
  /// Does not block. Returns the highest latency of the catalog's transactions in the last seconds.
  [[nodiscard]] Duration get_catalog_latency() const { return transactions_.get_recent_latency(); }
  /// True if each operation of the store waits for a network request, so that many calls must overlap.
  [[nodiscard]] bool is_remote() const;
  /// Durably creates and then removes a record of `byte_count` > 0 bytes that belongs to no tenant. This distinguishes
  /// an outage of the catalog or of all stores from an error of one file.
  Result<> probe_write_access(std::uint64_t byte_count);

  /// These need only read access and sync nothing, so they must not lead to a receipt. Lists are sorted.
  Result<std::vector<std::string>> list_tenants();
  Result<std::vector<std::string>> list_file_ids(const std::string& tenant);
  Result<std::optional<LedgerRecord>> read_record(const FileKey& key);
  /// Opens a released file for reading. Fails with NotFound if the tenant has removed it.
  Result<std::unique_ptr<File>> open_release(const LedgerRecord& record);
  /// Removes a released file, as its tenant may. Succeeds if it is gone. Needs write access, but no writable store.
  Result<> remove_release(const LedgerRecord& record);
  /// Returns the path or the s3:// URL of a released file.
  [[nodiscard]] std::string get_location(const LedgerRecord& record) const;

 private:
  /// Returns the record of each offer's file ID. They go to the store `store_index`, or else to any that takes them.
  std::vector<Result<LedgerRecord>> decide_offers(std::span<Offer> offers, std::optional<std::size_t> store_index);
  /// Returns whether the call `call_number` may claim `key` again, which it may not while a later call does so.
  bool register_repeated_offer(const FileKey& key, const std::shared_ptr<const std::uint64_t>& call_number);
  /// Returns the error of an offer that must not be repeated in this store.
  Result<> submit_offers(const CatalogState& state, std::size_t store_index, std::vector<Offer*> offers);
  /// Stages the second copies that `offers` need. If that fails, it fails those offers, and removes them from the list.
  std::optional<CopyBatch> stage_copies(const CatalogState& state, std::size_t store_index,
                                        std::vector<Offer*>& offers);
  /// Returns the record that has taken the file ID of `offer`, or nullopt if the offer should be repeated.
  Result<std::optional<LedgerRecord>> explain_loss(const CatalogState& state, Offer& offer,
                                                   std::span<const StatementResult> results);
  /// Returns the record in `row` if a receipt may be signed for it.
  Result<LedgerRecord> confirm_record(const CatalogState& state, const DeliveryKey& key, const SqlRow& row);
  /// Returns whether the release in `row` is or was in its tenant's reach. `may_write` records the result of a hash.
  Result<bool> prove_release(const CatalogState& state, const FileRow& file, const SqlRow& row, bool may_write);
  /// Fails with Unavailable while the release in `row` has fewer copies than it should.
  Result<> check_copies(const FileRow& file, const SqlRow& row, bool is_proven);
  Result<bool> has_intact_release(const LedgerRecord& record);
  Result<bool> verify_release_hash(const LedgerRecord& record);
  Result<FileRow> parse_row(const SqlRow& row) const;
  Result<> probe_store(std::size_t store_index, std::uint64_t byte_count);
  Result<std::size_t> collect_store(const CatalogState& state, std::size_t store_index, WallTime now);
  [[nodiscard]] BlobStore& get_blob_store(std::size_t store_index) const {
    return *guard_.get_locations()[store_index].store;
  }

  const CatalogSettings catalog_settings_;
  const ContentHandler& content_handler_;
  Database& database_ = *catalog_settings_.database;
  TransactionGroup transactions_{database_, catalog_settings_.read_clock};
  StoreSelector selector_;
  CatalogGuard guard_;
  Uploads uploads_;
  FileLocks commit_locks_;
  std::mutex mutex_;
  std::set<FileKey> hashed_files_;      // Those whose hash is being computed.
  std::set<FileKey> unreadable_files_;  // Those whose latest hash has ended with an error.
  /// The number of the latest call of decide_offers() that has lost a claim of the file. It expires with the call.
  std::map<FileKey, std::weak_ptr<const std::uint64_t>> repeating_calls_;
  std::atomic<std::uint64_t> call_count_ = 0;
  std::atomic<std::uint64_t> degraded_file_count_ = 0;
  std::atomic<TimePoint> next_count_time_ = TimePoint::min();
};

}  // namespace crossflow
