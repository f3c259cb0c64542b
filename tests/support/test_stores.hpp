// Stores with their catalogs, for tests and benchmarks that need no access to the catalog.
#pragma once

#include "testbed/simulated_catalog/simulated_catalog.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {

/// Creates a store in the operating system's `directory`, with an SQLite file as its catalog.
inline std::unique_ptr<CatalogStore> create_local_store(const std::string& directory,
                                                        const DeliveryStoreSettings& settings = {}) {
  const CatalogSettings catalog{require_value(open_database(directory + "/.catalog", DatabaseAccess::Create)),
                                {{require_value(open_blob_store(directory, settings))}}};
  auto store = std::make_unique<CatalogStore>(catalog, settings, /*node=*/1);
  require_value(store->get_guard().check_catalog());
  return store;
}

/// Opens or creates the store "store" of `file_system`. Each seed is another ground node.
inline std::unique_ptr<CatalogStore> open_test_store(SimulatedCatalog& catalog, FileSystem& file_system,
                                                     const DeliveryStoreSettings& settings = {}) {
  auto store =
      open_simulated_store(catalog.connect(), file_system, {"store"}, settings, static_cast<NodeId>(settings.seed));
  require_value(store->get_guard().check_catalog());
  return store;
}

}  // namespace crossflow
