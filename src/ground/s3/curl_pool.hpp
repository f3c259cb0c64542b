// Concurrent HTTP requests over libcurl, on the caller's thread.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/core/bytes.hpp"
#include "base/core/time.hpp"

namespace crossflow {

struct CurlRequest {
  std::string method = "GET";
  std::string url;
  std::vector<std::string> headers;
  std::span<const ByteView> body;
  /// The request fails once no data has moved for this long. Its deadline is this long plus 1 s for each KiB moved.
  std::chrono::seconds stall_timeout = 5s;
  bool may_use_proxy = true;
  bool needs_response_body = true;  ///< Otherwise the request ends with the response's status and headers.
  bool is_path_secret = false;      ///< An error omits the URL's path. It always omits the user and the query.
  std::stop_token stop_token;       ///< Fails the request within a second.
};

struct CurlResponse {
  long status = 0;
  std::string body;
  std::uint64_t content_length = 0;
  std::string sha256_header;  ///< The value of x-amz-checksum-sha256, if any.
  std::string entity_tag;
  std::int64_t modification_time_s = 0;  ///< Last-Modified as a Unix time, or 0.
  bool has_request_id = false;           ///< It has the header x-amz-request-id.
  bool is_delete_marker = false;         ///< It has the header x-amz-delete-marker: true.
  std::chrono::seconds retry_after{};
  Duration latency{};
  bool was_repeated = false;  ///< An earlier try may have taken effect too.
};

/// Returns the host name of an HTTP or HTTPS URL, or an empty string.
std::string get_url_host(const std::string& url);
/// Returns the method and the URL without its secrets, for an error message.
std::string describe_request(const CurlRequest& request);
std::string percent_encode(std::string_view text);

/// Blocking and thread-safe. Keeps connections open.
class CurlPool {
 public:
  /// For each call. With 30 ms a request, a call then completes 2,000 requests a second.
  static constexpr std::size_t kMaxConcurrentRequestCount = 64;
  /// While all calls together have this many requests, each one starts a request only if it has none. Otherwise the
  /// threads that wait for a slow server would open thousands of connections, from which it does not recover.
  static constexpr std::size_t kMaxSharedRequestCount = 256;

  explicit CurlPool(std::optional<std::string> ca_bundle_path) : ca_bundle_path_(std::move(ca_bundle_path)) {}

  /// Repeats a request only if an idle connection turns out to be closed. Any status is a success, and every failure is
  /// Unavailable. A timeout closes all idle connections, since a failover silences them together.
  std::vector<Result<CurlResponse>> perform_requests(std::span<const CurlRequest> requests);

 private:
  /// A multi handle, which owns its connections.
  using ConnectionSet = std::shared_ptr<void>;

  void close_idle_connections();

  const std::optional<std::string> ca_bundle_path_;
  std::mutex mutex_;
  /// The key tells whether the sets serve batches. Otherwise every set would come to hold a batch's connections.
  std::map<bool, std::vector<ConnectionSet>> idle_sets_;
  std::uint64_t timeout_count_ = 0;
  std::atomic<std::size_t> request_count_ = 0;  // Of all calls.
};

}  // namespace crossflow
