#include "ground/content/blob_store.hpp"

#include "ground/s3/s3_settings.hpp"

namespace crossflow {

Result<std::unique_ptr<BlobStore>> open_blob_store(const std::string& location, const DeliveryStoreSettings& settings,
                                                   const std::stop_token& read_stop_token) {
  if (location.starts_with(kS3Scheme)) {
    ASSIGN_OR_RETURN(S3Settings s3_settings, read_s3_settings(location));
    s3_settings.read_stop_token = read_stop_token;
    return open_s3_blob_store(std::move(s3_settings), settings);
  }
  if (location.empty() || location.find("://") != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument,
                      R"(store "{}" must be a directory or s3://BUCKET[/PREFIX]; AWS_ENDPOINT_URL selects the server)",
                      location);
  }
  return open_directory_blob_store(get_posix_file_system(), location, settings);
}

}  // namespace crossflow
