// The stores that one process has open. The catalog's list can grow beyond those of store.locations.
#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "ground/catalog/catalog_state.hpp"
#include "ground/content/blob_store.hpp"

namespace crossflow {

struct CatalogLocation {
  std::shared_ptr<BlobStore> store;
  std::string catalog_location;  ///< How a command that is given only this store finds the catalog, unless by its name.
  /// Optional. Runs before an empty store is created, by a command or for a fleet that has none.
  std::function<Result<>(bool is_adoption)> authorize_creation;
};

inline std::string get_catalog_pointer(const Database& database, const CatalogLocation& location) {
  return location.catalog_location.empty() ? database.get_name() : location.catalog_location;
}

/// Thread-safe, and performs no I/O on the stores. A returned reference stays valid as long as the table.
class StoreTable {
 public:
  using Opener = std::function<Result<CatalogLocation>(const std::string& location)>;

  StoreTable(std::span<const CatalogLocation> configured_locations, Opener open_location);

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t get_configured_count() const { return configured_count_; }
  /// Every call of the store fails with Unavailable if `index` is unknown, or if the store could not be opened.
  const CatalogLocation& operator[](std::size_t index) const {
    return *slots_[std::min<std::size_t>(index, kMaxStoreCount)];
  }
  [[nodiscard]] Result<CatalogLocation> open_location(const std::string& location) const;
  /// Opens those of `rows` that follow the configured stores. For one thread at a time.
  void set_stores(std::span<const StoreRow> rows);

 private:
  const Opener open_location_;
  const std::size_t configured_count_;
  std::deque<CatalogLocation> locations_;
  std::array<std::atomic<const CatalogLocation*>, kMaxStoreCount + 1> slots_;
  std::atomic<std::size_t> size_;
};

}  // namespace crossflow
