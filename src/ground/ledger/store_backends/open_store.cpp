#include "ground/ledger/store_backends/open_store.hpp"

#include "ground/ledger/release_protocol/backend_store.hpp"
#include "ground/ledger/store_backends/s3_backend.hpp"

namespace crossflow {

Result<std::unique_ptr<StoreBackend>> open_store_backend(const std::string& location,
                                                         const DeliveryStoreSettings& settings) {
  if (location.starts_with(kS3Scheme)) {
    ASSIGN_OR_RETURN(S3Settings s3_settings, read_s3_settings(location));
    return open_s3_backend(std::move(s3_settings), settings);
  }
  if (location.find("://") != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument,
                      R"(store "{}" must be a directory or s3://BUCKET[/PREFIX]; AWS_ENDPOINT_URL selects the server)",
                      location);
  }
  return open_directory_backend(get_posix_file_system(), location, settings);
}

Result<std::unique_ptr<DeliveryStore>> open_directory_store(FileSystem& file_system, const std::string& directory,
                                                            const DeliveryStoreSettings& settings) {
  ASSIGN_OR_RETURN(auto backend, open_directory_backend(file_system, directory, settings));
  return open_backend_store(std::move(backend), settings);
}

Result<std::unique_ptr<DeliveryStore>> open_delivery_store(const std::vector<std::string>& locations,
                                                           const DeliveryStoreSettings& settings) {
  if (locations.empty()) return make_error(ErrorCode::InvalidArgument, "the list of delivery stores is empty");
  std::vector<std::unique_ptr<DeliveryStore>> stores;
  for (const std::string& location : locations) {
    ASSIGN_OR_RETURN(auto backend, open_store_backend(location, settings));
    ASSIGN_OR_RETURN(auto store, open_backend_store(std::move(backend), settings, {stores.size(), locations.size()}));
    stores.push_back(std::move(store));
  }
  return combine_stores(std::move(stores));
}

}  // namespace crossflow
