// A fleet's delivery stores and their catalog. To callers they are one store, because each call chooses among the
// locations itself (docs/durability.md).
#pragma once

#include "ground/catalog/copy_repair.hpp"
#include "ground/catalog/uploads.hpp"

namespace crossflow {

class CatalogStore final : public DeliveryStore {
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

  std::vector<Result<LedgerRecord>> release_files(std::span<const WholeFile> files) override;
  Result<DeliveryStatus> write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash,
                                       ContentPieces content, WallTime now) override;
  Result<DeliveryStatus> write_manifest(const StagedFile& file, ByteView manifest, WallTime now) override;
  Result<Bytes> read_manifest(const DeliveryKey& key) override { return uploads_.read_manifest(key); }
  Result<DeliveryStatus> commit_file(const StagedFile& file, std::span<const Digest> segment_hashes,
                                     const ReleaseInfo& release, WallTime now) override;
  Result<DeliveryStatus> get_status(const DeliveryKey& key, WallTime now) override;
  Result<LedgerRecord> cancel_file(const DeliveryKey& key, const Cancellation& cancellation = {}) override;
  Result<> discard_upload(const DeliveryKey& upload_key) override;
  Result<std::size_t> collect_staging(WallTime now) override;
  [[nodiscard]] std::uint64_t get_closure_count() const override { return guard_.get_closure_count(); }
  [[nodiscard]] std::vector<FileKey> list_unresolved_files() override;
  Result<> resolve_publication(const FileKey& key, std::optional<bool> was_published) override;
  [[nodiscard]] std::size_t get_content_store_count() const override { return guard_.get_locations().size(); }
  [[nodiscard]] std::optional<std::size_t> find_content_store_index(const FileKey& key) const override {
    return uploads_.find_store_index(key);
  }
  Result<StallVerdict> report_stalled_store(std::size_t content_store_index, const std::set<FileKey>& files,
                                            WallTime now) override {
    return uploads_.report_stalled_store(content_store_index, files, now);
  }
  [[nodiscard]] Duration get_catalog_latency() const override { return transactions_.get_recent_latency(); }
  [[nodiscard]] bool is_remote() const override;
  /// Succeeds if the catalog and any store take a write.
  Result<> probe_write_access(std::uint64_t byte_count) override;
  Result<std::vector<std::string>> list_tenants() override;
  Result<std::vector<std::string>> list_file_ids(const std::string& tenant) override;
  Result<std::optional<LedgerRecord>> read_record(const FileKey& key) override;
  Result<bool> is_published(const LedgerRecord& record) override;
  Result<std::unique_ptr<File>> open_release(const LedgerRecord& record) override;
  Result<> remove_release(const LedgerRecord& record) override;
  [[nodiscard]] std::string get_location(const LedgerRecord& record) const override;

 private:
  /// Returns the record of each offer's file ID. They go to the store `store_index`, or else to any that takes them.
  std::vector<Result<LedgerRecord>> decide_offers(std::span<Offer> offers, std::optional<std::size_t> store_index);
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
  std::set<FileKey> hashed_files_;  // Those whose hash is being computed.
  std::atomic<std::uint64_t> degraded_file_count_ = 0;
  std::atomic<TimePoint> next_count_time_ = TimePoint::min();
};

}  // namespace crossflow
