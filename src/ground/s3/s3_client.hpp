// Signed S3 requests over libcurl, with retries.
#pragma once

#include <set>

#include "ground/s3/curl_pool.hpp"
#include "ground/s3/s3_settings.hpp"

namespace crossflow {

/// Ends the message of a failed HEAD request if the key's latest version is a delete marker.
inline constexpr std::string_view kDeleteMarkerSuffix = " (a delete marker)";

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
  /// As stall_timeout, for the first try, whose connection may be dead. It grows with the store's recent latency.
  std::chrono::seconds first_stall_timeout = 10s;
  std::stop_token stop_token;  ///< Fails the request within a second, without another try.
};

using S3Response = CurlResponse;

/// S3 writes checksums in Base64.
std::string encode_s3_checksum(const Digest& digest);
std::optional<Digest> parse_s3_checksum(std::string_view text);
/// Decodes a key of a list that has encoding-type=url.
std::string decode_listed_key(std::string key);

/// Blocking and thread-safe. Keeps connections open.
class S3Client {
 public:
  explicit S3Client(S3Settings settings) : settings_(std::move(settings)), pool_(settings_.ca_bundle_path) {}

  /// Retries a lost connection, throttling, 409, 5xx and an error inside a 200 a few times, so `request` must be
  /// idempotent. Fails with NotFound if the key or the upload is absent, AlreadyExists on 412, Conflict if an upload
  /// can never complete, and Unavailable if the request may have taken effect or may still do so.
  Result<S3Response> send_request(const S3Request& request);
  /// As send_request() for each, concurrently.
  std::vector<Result<S3Response>> send_requests(std::span<const S3Request> requests);
  /// Returns the headers for the encryption of a new object, and for its retention if it `is_permanent`.
  [[nodiscard]] std::vector<std::string> make_protection_headers(bool is_permanent) const;
  [[nodiscard]] const S3Settings& get_settings() const { return settings_; }

 private:
  /// Explains the status 404 of a HEAD, whose reply has no body that distinguishes an absent key from a gateway's
  /// error.
  Error fetch_absence_error(const std::string& key, const AwsCredentials& credentials);
  /// Returns those `request_indices` whose 2xx reply a gateway may have sent in place of the server. Its static page
  /// has an ETag too, so a reply about an object needs x-amz-request-id, the sent body's MD5 as its ETag, or a list
  /// that confirms its key and ETag. Each reply is judged by itself, because some servers send the header only at
  /// times.
  std::set<std::size_t> find_unconfirmed_replies(std::span<const S3Request> requests,
                                                 std::span<const std::size_t> request_indices,
                                                 std::span<const Result<CurlResponse>> replies,
                                                 const AwsCredentials& credentials);
  /// Returns the highest latency of about the last minute.
  Duration get_peak_latency();
  void record_latency(Duration latency);
  [[nodiscard]] CurlRequest make_signed_request(const S3Request& request, const AwsCredentials& credentials) const;
  [[nodiscard]] std::string make_url(const S3Request& request) const;

  const S3Settings settings_;
  CurlPool pool_;
  std::mutex mutex_;
  /// Until this time requests fail at once, so that a batch waits for an unreachable store only once.
  TimePoint outage_end_time_;
  Error outage_error_{};
  Duration peak_latency_{};
  TimePoint peak_expiry_time_;
};

}  // namespace crossflow
