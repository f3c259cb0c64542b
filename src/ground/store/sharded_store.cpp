// Spreads file IDs over one or more stores. All state of a file ID is in one store, so release stays at most once.
#include <set>

#include "ground/store/store_backend.hpp"

namespace crossflow {
namespace {

class ShardedStore final : public DeliveryStore {
 public:
  explicit ShardedStore(std::vector<std::unique_ptr<DeliveryStore>> stores) : stores_(std::move(stores)) {}

  std::vector<Result<LedgerRecord>> release_files(std::span<const WholeFile> files) override {
    std::vector<Result<LedgerRecord>> outcomes(files.size());
    for (const auto& store : stores_) {
      std::vector<WholeFile> batch;
      std::vector<std::size_t> indices;
      for (std::size_t index = 0; index < files.size(); ++index) {
        if (&select_store(files[index].key.file) != store.get()) continue;
        batch.push_back(files[index]);
        indices.push_back(index);
      }
      if (batch.empty()) continue;
      auto records = store->release_files(batch);
      for (std::size_t index = 0; index < batch.size(); ++index) outcomes[indices[index]] = std::move(records[index]);
    }
    return outcomes;
  }

  Result<DeliveryStatus> write_segment(const StagedFile& file, std::uint32_t index, const Digest& hash,
                                       ContentPieces content, WallTime now) override {
    return select_store(file.key.file).write_segment(file, index, hash, content, now);
  }
  Result<DeliveryStatus> write_manifest(const StagedFile& file, ByteView manifest, WallTime now) override {
    return select_store(file.key.file).write_manifest(file, manifest, now);
  }
  Result<Bytes> read_manifest(const DeliveryKey& key) override { return select_store(key.file).read_manifest(key); }
  Result<DeliveryStatus> commit_file(const StagedFile& file, std::span<const Digest> segment_hashes,
                                     const ReleaseInfo& release, WallTime now) override {
    return select_store(file.key.file).commit_file(file, segment_hashes, release, now);
  }
  Result<DeliveryStatus> get_status(const DeliveryKey& key, WallTime now) override {
    return select_store(key.file).get_status(key, now);
  }
  Result<LedgerRecord> cancel_file(const DeliveryKey& key) override { return select_store(key.file).cancel_file(key); }
  Result<> access_records(const std::function<Result<>(StoreBackend&)>& access) override {
    return stores_[0]->access_records(access);
  }
  Result<> discard_upload(const DeliveryKey& key) override { return select_store(key.file).discard_upload(key); }

  Result<std::size_t> collect_staging(WallTime now) override {
    Result<std::size_t> total_count = 0;
    for (const auto& store : stores_) {
      const Result<std::size_t> count = store->collect_staging(now);
      if (total_count) total_count = count ? *total_count + *count : count;
    }
    return total_count;
  }

  [[nodiscard]] std::uint64_t get_closure_count(std::size_t store_index) const override {
    return stores_[store_index]->get_closure_count(0);
  }

  [[nodiscard]] std::size_t get_store_count() const override { return stores_.size(); }
  [[nodiscard]] DeliveryStore& get_store(std::size_t store_index) override { return *stores_[store_index]; }
  /// The hash is part of the store format.
  [[nodiscard]] std::size_t get_store_index(const FileKey& key) const override {
    std::uint64_t hash = 0;
    for (const unsigned char byte : key.file_id) hash = mix_bits(hash ^ byte);
    return hash % stores_.size();
  }
  [[nodiscard]] bool is_remote(std::size_t store_index) const override { return stores_[store_index]->is_remote(0); }
  Result<> probe_write_access(std::size_t store_index, std::uint64_t byte_count) override {
    return stores_[store_index]->probe_write_access(0, byte_count);
  }

  Result<std::vector<std::string>> list_tenants() override {
    return merge_lists([](DeliveryStore& store) { return store.list_tenants(); });
  }
  Result<std::vector<std::string>> list_file_ids(const std::string& tenant) override {
    return merge_lists([&](DeliveryStore& store) { return store.list_file_ids(tenant); });
  }
  Result<std::optional<LedgerRecord>> read_record(const FileKey& key) override {
    return select_store(key).read_record(key);
  }
  Result<bool> is_published(const LedgerRecord& record) override {
    return select_store(record.key.file).is_published(record);
  }
  Result<std::unique_ptr<File>> open_release(const LedgerRecord& record) override {
    return select_store(record.key.file).open_release(record);
  }
  Result<> remove_release(const LedgerRecord& record) override {
    return select_store(record.key.file).remove_release(record);
  }
  [[nodiscard]] std::string get_location(const LedgerRecord& record) const override {
    return select_store(record.key.file).get_location(record);
  }

 private:
  [[nodiscard]] DeliveryStore& select_store(const FileKey& key) const { return *stores_[get_store_index(key)]; }

  template <typename ListNames>
  Result<std::vector<std::string>> merge_lists(const ListNames& list_names) {
    std::set<std::string> merged_names;
    for (const auto& store : stores_) {
      ASSIGN_OR_RETURN(const auto names, list_names(*store));
      merged_names.insert(names.begin(), names.end());
    }
    return std::vector(merged_names.begin(), merged_names.end());
  }

  const std::vector<std::unique_ptr<DeliveryStore>> stores_;
};

}  // namespace

std::unique_ptr<DeliveryStore> combine_stores(std::vector<std::unique_ptr<DeliveryStore>> stores) {
  if (stores.size() == 1) return std::move(stores[0]);
  return std::make_unique<ShardedStore>(std::move(stores));
}

}  // namespace crossflow
