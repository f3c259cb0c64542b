// Where an S3 store is, and how its objects are protected (docs/security.md).
#pragma once

#include <stop_token>

#include "base/naming/s3_scheme.hpp"
#include "ground/s3/aws_credentials.hpp"
#include "ground/s3/aws_profile.hpp"

namespace crossflow {

struct ObjectLock {
  std::string mode;  ///< GOVERNANCE or COMPLIANCE.
  std::chrono::days duration{};
};

struct S3Settings {
  [[nodiscard]] std::string get_url() const {
    std::string url = fmt::format("{}{}/{}", kS3Scheme, bucket, prefix);
    url.pop_back();
    return url;
  }

  std::string bucket;
  std::string prefix;  ///< Of every key. Empty, or ends with '/'.
  /// Such as https://minio.example:9000. nullopt selects AWS's endpoint for `region`.
  std::optional<std::string> endpoint_url;
  bool is_virtual_hosted = false;  ///< The bucket precedes the endpoint's host name, instead of starting the path.
  std::string region = "us-east-1";
  std::shared_ptr<AwsCredentialCache> credentials;
  std::optional<std::string> ca_bundle_path;
  std::optional<std::string> kms_key_id;
  std::optional<ObjectLock> object_lock;
  /// The delay before the first retry of a request; it doubles for each further one.
  Duration retry_delay = 50ms;
  int max_try_count = 4;
  std::stop_token read_stop_token;  ///< Ends the reads of objects, which can take hours.
};

std::string get_s3_region(const AwsSettings& aws);
std::optional<std::string> find_kms_key_id(const AwsSettings& aws);

/// Combines s3://BUCKET[/PREFIX] with the environment variables and the AWS profile. Sends no request.
/// With `profile_name`, the bucket belongs to someone else, so its settings come from that profile and not from the
/// environment.
Result<S3Settings> read_s3_settings(std::string_view url, const std::optional<std::string>& profile_name = {});

}  // namespace crossflow
