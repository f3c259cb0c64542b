// The records that tie a store to one history of one catalog.
#pragma once

#include "ground/catalog/catalog_state.hpp"
#include "ground/content/blob_store.hpp"

namespace crossflow {

inline constexpr const char* kEpochArea = "epochs";
/// Names the store's catalog for the commands that are given only the store.
inline constexpr const char* kCatalogLocationKey = "catalog";
/// An adoption creates this record, and a node that can use the store removes it.
inline constexpr const char* kChallengeKey = "epochs/challenge";

struct EpochRecord {
  std::uint64_t epoch = 0;
  std::uint64_t nonce = 0;
  std::vector<StoreRow> stores;
  std::size_t store_index = 0;
  std::uint64_t loss_epoch = 0;  ///< The latest epoch whose recovery may have renumbered the release log.
  CopyCounts copy_counts;
  bool is_challenged = false;  ///< Not stored: whether kChallengeKey exists.
};

/// Returns false for a location without a store. Fails with UnsupportedFormat for a store without a catalog.
Result<bool> has_catalog_store(BlobStore& store);
/// Returns the highest epoch that has a record, or 0.
Result<std::uint64_t> find_latest_epoch(BlobStore& store);
/// Returns nullopt for a location without a store, and for one whose creation is incomplete.
Result<std::optional<EpochRecord>> read_latest_epoch_record(BlobStore& store);
/// Returns the location that kCatalogLocationKey names.
Result<std::optional<std::string>> read_catalog_pointer(BlobStore& store);
std::string encode_catalog_pointer(std::size_t store_index, const std::string& catalog_location);
/// An absent store needs `may_create`. After a success, no session of an earlier epoch can start in the store.
Result<> write_epoch_record(BlobStore& store, const EpochRecord& record, const std::string& catalog_location,
                            bool may_create);

}  // namespace crossflow
