// The release protocol, which is the same for every backend.
#pragma once

#include "ground/store/store_backend.hpp"

namespace crossflow {

class ReleaseLogWriter;

/// Runs the release protocol on `backend`. Without `log`, the releases are in no release log.
std::unique_ptr<DeliveryStore> make_backend_store(std::unique_ptr<StoreBackend> backend,
                                                  const DeliveryStoreSettings& settings,
                                                  std::shared_ptr<ReleaseLogWriter> log = nullptr);
/// Calls open_store_format(), then make_backend_store().
Result<std::unique_ptr<DeliveryStore>> open_backend_store(std::unique_ptr<StoreBackend> backend,
                                                          const DeliveryStoreSettings& settings,
                                                          StorePosition position = {});

}  // namespace crossflow
