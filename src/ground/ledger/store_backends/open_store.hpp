// Selects the backend of a location, and runs the release protocol on it.
#pragma once

#include "ground/store/store_backend.hpp"

namespace crossflow {

Result<std::unique_ptr<StoreBackend>> open_directory_backend(FileSystem& file_system, const std::string& directory,
                                                             const DeliveryStoreSettings& settings);

/// `location` is as for open_delivery_store(). With settings.is_read_only, this performs no I/O.
Result<std::unique_ptr<StoreBackend>> open_store_backend(const std::string& location,
                                                         const DeliveryStoreSettings& settings);

/// Creates the store if absent. A release appears atomically as the directory `directory`/TENANT/FILE_ID, which holds
/// the file under its name.
Result<std::unique_ptr<DeliveryStore>> open_directory_store(FileSystem& file_system, const std::string& directory,
                                                            const DeliveryStoreSettings& settings);

/// Each location is a directory, or s3://BUCKET[/PREFIX] with the AWS_* environment variables. File IDs are spread over
/// several locations by hash; each store remembers its position in the list, and refuses to open in another.
/// Unavailable means that the store did not answer and that a retry can succeed.
Result<std::unique_ptr<DeliveryStore>> open_delivery_store(const std::vector<std::string>& locations,
                                                           const DeliveryStoreSettings& settings);

}  // namespace crossflow
