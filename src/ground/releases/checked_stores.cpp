#include "ground/releases/checked_stores.hpp"

#include "ground/ledger/store_backends/open_store.hpp"

namespace crossflow {

Result<std::vector<std::unique_ptr<StoreBackend>>> open_read_only_backends(std::span<const std::string> locations) {
  std::vector<std::unique_ptr<StoreBackend>> backends;
  for (const std::string& location : locations) {
    ASSIGN_OR_RETURN(backends.emplace_back(), open_store_backend(location, {.is_read_only = true}));
  }
  return backends;
}

Result<std::vector<CheckedStore>> open_checked_stores(std::vector<std::unique_ptr<StoreBackend>> backends) {
  std::vector<CheckedStore> stores;
  for (std::unique_ptr<StoreBackend>& backend : backends) {
    ASSIGN_OR_RETURN(auto check, StoreCheck::open(*backend));
    stores.push_back({std::move(backend), std::move(check)});
  }
  return stores;
}

Result<> check_stores(std::span<const CheckedStore> stores) {
  for (const CheckedStore& store : stores) {
    if (!store.check) continue;
    if (const Result<> result = store.check->check_store(); !result)
      return make_error(ErrorCode::Unavailable, "{}", result.error().message);
  }
  return {};
}

}  // namespace crossflow
