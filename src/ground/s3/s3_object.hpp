// An S3 object as a file that is open for reading.
#pragma once

#include "base/file_system/file_system.hpp"
#include "ground/s3/s3_client.hpp"

namespace crossflow {

/// Sends no request. `client` must outlive the result.
std::unique_ptr<File> open_s3_object(S3Client& client, std::string key, std::uint64_t size);
/// Reads the whole object into memory with one request.
Result<std::unique_ptr<File>> download_s3_object(S3Client& client, std::string key);

}  // namespace crossflow
