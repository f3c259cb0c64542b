// Signed S3 requests over libcurl, with retries.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace crossflow {

inline constexpr std::string_view kS3Scheme = "s3://";

struct S3Settings {
  std::string bucket;
  std::string prefix;  ///< Of every key. Empty, or ends with '/'.
  /// Such as https://minio.example:9000, addressed in path style. nullopt selects AWS's endpoint for `region`.
  std::optional<std::string> endpoint_url;
  std::string region = "us-east-1";
  std::string access_key_id;
  std::string secret_access_key;
  std::optional<std::string> session_token;
  std::optional<std::string> ca_bundle_path;
  /// The delay before the first retry of a request; it doubles for each further one.
  Duration retry_delay = 50ms;
};

/// Combines s3://BUCKET[/PREFIX] with the AWS_* environment variables, which are the only source of credentials.
Result<S3Settings> read_s3_settings(std::string_view url);

struct S3Request {
  std::string method;
  std::string key;  ///< Empty for a request about the bucket.
  std::map<std::string, std::string> query;
  std::vector<std::string> headers;
  std::span<const ByteView> body;
  std::optional<Digest> body_sha256;  ///< Computed if nullopt. The store refuses a body that does not match.
  /// Sends the SHA-256 of a PUT as a checksum that the store keeps, which a bucket with Object Lock requires.
  bool has_checksum_header = true;
  /// The request fails once no data has moved for this long.
  std::chrono::seconds stall_timeout = 20s;
};

struct S3Response {
  long status = 0;
  std::string body;
  std::uint64_t content_length = 0;
  std::string sha256_header;  ///< The value of x-amz-checksum-sha256, if any.
};

/// S3 writes checksums in Base64.
std::string encode_s3_checksum(const Digest& digest);
std::optional<Digest> parse_s3_checksum(std::string_view text);
/// Decodes a key of a list that has encoding-type=url.
std::string decode_listed_key(std::string key);

/// Blocking and thread-safe. Keeps connections open.
class S3Client {
 public:
  explicit S3Client(S3Settings settings) : settings_(std::move(settings)) {}

  /// Retries a lost connection, throttling, 409, 5xx and an error inside a 200 a few times, so `request` must be
  /// idempotent. Fails with NotFound if the key or the upload is absent, AlreadyExists on 412, and Unavailable if the
  /// request may have taken effect or may still do so.
  Result<S3Response> send_request(const S3Request& request);
  [[nodiscard]] const S3Settings& get_settings() const { return settings_; }

 private:
  using Connection = std::unique_ptr<void, void (*)(void*)>;

  Result<S3Response> perform_request(const S3Request& request, const Digest& body_hash);
  [[nodiscard]] std::string make_url(const S3Request& request) const;
  Connection acquire_connection();

  const S3Settings settings_;
  std::mutex mutex_;
  std::vector<Connection> idle_connections_;
  /// Until this time requests fail at once, so that a batch waits for an unreachable store only once.
  TimePoint outage_end_time_;
  Error outage_error_{};
};

}  // namespace crossflow
