// The read-only backends of a command's stores, each with its StoreCheck.
#pragma once

#include "ground/ledger/rollback_detection/store_check.hpp"

namespace crossflow {

struct CheckedStore {
  std::unique_ptr<StoreBackend> backend;
  std::unique_ptr<StoreCheck> check;  ///< Null until the store is opened.
};

Result<std::vector<std::unique_ptr<StoreBackend>>> open_read_only_backends(std::span<const std::string> locations);
Result<std::vector<CheckedStore>> open_checked_stores(std::vector<std::unique_ptr<StoreBackend>> backends);
/// Fails with Unavailable if a StoreCheck does. Call it after the reads that it must cover.
Result<> check_stores(std::span<const CheckedStore> stores);

}  // namespace crossflow
