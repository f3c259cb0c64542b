#include "ground/s3/curl_pool.hpp"

#include <curl/curl.h>

#include <algorithm>
#include <utility>

#include "base/file_system/buffer_cursor.hpp"

namespace crossflow {
namespace {

constexpr long kConnectTimeoutSeconds = 5;
/// Linux sends 9 probes, so a host that has vanished costs 33 s even if a request allows a longer silence.
constexpr long kKeepAliveIdleSeconds = 15;
constexpr long kKeepAliveIntervalSeconds = 2;
constexpr int kMaxPollMilliseconds = 1000;
constexpr std::size_t kMaxResponseBytes = 64 << 20;
constexpr curl_off_t kMinBytesPerSecond = 1024;

int count_try(void* context, char* /*remote_address*/, char* /*local_address*/, int /*remote_port*/,
              int /*local_port*/) {
  ++*static_cast<int*>(context);
  return CURL_PREREQFUNC_OK;
}

/// One running request of a multi handle.
class CurlTransfer {
 public:
  CurlTransfer(CURLM* multi, const CurlRequest& request, const std::optional<std::string>& ca_bundle_path)
      : multi_(multi), request_(request), body_(request.body) {
    CROSSFLOW_CHECK(handle_ != nullptr);
    for (const std::string& header : request.headers) headers_ = curl_slist_append(headers_, header.c_str());
    curl_easy_setopt(handle_, CURLOPT_URL, request.url.c_str());
    curl_easy_setopt(handle_, CURLOPT_NOBODY, request.method == "HEAD" ? 1L : 0L);
    if (request.method == "PUT" || request.method == "POST") {
      // Unlike CURLOPT_UPLOAD, this sends a small body without waiting for "100 Continue".
      curl_easy_setopt(handle_, CURLOPT_POST, 1L);
      curl_easy_setopt(handle_, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body_.get_remaining_bytes()));
      curl_easy_setopt(handle_, CURLOPT_READFUNCTION, read_body);
      curl_easy_setopt(handle_, CURLOPT_READDATA, this);
      curl_easy_setopt(handle_, CURLOPT_SEEKFUNCTION, rewind_body);
      curl_easy_setopt(handle_, CURLOPT_SEEKDATA, this);
    }
    curl_easy_setopt(handle_, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_easy_setopt(handle_, CURLOPT_HTTPHEADER, headers_);
    // HTTP/2 would put concurrent uploads on one connection, whose rate a store limits.
    curl_easy_setopt(handle_, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
    if (ca_bundle_path) curl_easy_setopt(handle_, CURLOPT_CAINFO, ca_bundle_path->c_str());
    if (!request.may_use_proxy) curl_easy_setopt(handle_, CURLOPT_NOPROXY, "*");
    curl_easy_setopt(handle_, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle_, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_easy_setopt(handle_, CURLOPT_TCP_KEEPALIVE, 1L);
    curl_easy_setopt(handle_, CURLOPT_TCP_KEEPIDLE, kKeepAliveIdleSeconds);
    curl_easy_setopt(handle_, CURLOPT_TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
    curl_easy_setopt(handle_, CURLOPT_WRITEFUNCTION, append_response);
    curl_easy_setopt(handle_, CURLOPT_WRITEDATA, this);
    curl_easy_setopt(handle_, CURLOPT_HEADERFUNCTION, track_header_line);
    curl_easy_setopt(handle_, CURLOPT_HEADERDATA, this);
    curl_easy_setopt(handle_, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(handle_, CURLOPT_XFERINFOFUNCTION, check_deadline);
    curl_easy_setopt(handle_, CURLOPT_XFERINFODATA, this);
    curl_easy_setopt(handle_, CURLOPT_USERAGENT, "crossflow");
    curl_easy_setopt(handle_, CURLOPT_PREREQFUNCTION, count_try);
    curl_easy_setopt(handle_, CURLOPT_PREREQDATA, &try_count_);
    CROSSFLOW_CHECK(curl_multi_add_handle(multi_, handle_) == CURLM_OK);
  }
  CurlTransfer(const CurlTransfer&) = delete;
  CurlTransfer& operator=(const CurlTransfer&) = delete;
  ~CurlTransfer() {
    curl_multi_remove_handle(multi_, handle_);
    curl_easy_cleanup(handle_);
    curl_slist_free_all(headers_);
  }

  [[nodiscard]] CURL* get_handle() const { return handle_; }

  Result<CurlResponse> take_response(CURLcode code) {
    curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &response_.status);
    if (code != CURLE_OK && (request_.needs_response_body || response_.status < 200))
      return make_error(ErrorCode::Unavailable, "{} failed: {}", describe_request(request_), curl_easy_strerror(code));
    // libcurl reports a connection that closes inside the header as a success without a body.
    if (request_.needs_response_body && !is_header_complete_)
      return make_error(ErrorCode::Unavailable, "{} failed: the response header is truncated",
                        describe_request(request_));
    curl_off_t content_length = 0;
    curl_off_t retry_after_s = 0;
    curl_easy_getinfo(handle_, CURLINFO_RETRY_AFTER, &retry_after_s);
    response_.retry_after = std::chrono::seconds(retry_after_s);
    curl_easy_getinfo(handle_, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &content_length);
    response_.content_length = std::max<curl_off_t>(content_length, 0);
    response_.sha256_header = get_header("x-amz-checksum-sha256");
    response_.entity_tag = get_header("ETag");
    response_.modification_time_s =
        std::max<std::time_t>(curl_getdate(get_header("Last-Modified").c_str(), nullptr), 0);
    response_.has_request_id = !get_header("x-amz-request-id").empty();
    response_.is_delete_marker = get_header("x-amz-delete-marker") == "true";
    response_.latency = TimePoint::clock::now() - start_time_;
    response_.was_repeated = try_count_ > 1;
    return std::move(response_);
  }

 private:
  static std::size_t read_body(char* output, std::size_t size, std::size_t count, void* context) {
    auto& cursor = static_cast<CurlTransfer*>(context)->body_;
    const std::size_t byte_count = std::min(size * count, cursor.get_remaining_bytes());
    cursor.gather_bytes({reinterpret_cast<std::uint8_t*>(output), byte_count});
    return byte_count;
  }

  static int rewind_body(void* context, curl_off_t offset, int origin) {
    auto& transfer = *static_cast<CurlTransfer*>(context);
    transfer.body_ = BufferCursor(transfer.request_.body);
    return offset == 0 && origin == SEEK_SET ? CURL_SEEKFUNC_OK : CURL_SEEKFUNC_FAIL;
  }

  static std::size_t track_header_line(char* input, std::size_t size, std::size_t count, void* context) {
    const std::string_view line(input, size * count);
    static_cast<CurlTransfer*>(context)->is_header_complete_ = line == "\r\n" || line == "\n";
    return line.size();
  }

  static std::size_t append_response(char* input, std::size_t size, std::size_t count, void* context) {
    auto& transfer = *static_cast<CurlTransfer*>(context);
    const std::string& body = transfer.response_.body.append(input, size * count);
    return transfer.request_.needs_response_body && body.size() <= kMaxResponseBytes ? size * count : 0;
  }

  static int check_deadline(void* context, curl_off_t /*response_bytes*/, curl_off_t received_bytes,
                            curl_off_t /*request_bytes*/, curl_off_t sent_bytes) {
    auto& transfer = *static_cast<CurlTransfer*>(context);
    const TimePoint now = TimePoint::clock::now();
    const curl_off_t byte_count = received_bytes + sent_bytes;
    if (std::exchange(transfer.moved_bytes_, byte_count) != byte_count) transfer.progress_time_ = now;
    if (transfer.request_.stop_token.stop_requested()) return 1;
    const std::chrono::seconds extension(byte_count / kMinBytesPerSecond);
    return now > std::min(transfer.progress_time_, transfer.start_time_ + extension) + transfer.request_.stall_timeout
               ? 1
               : 0;
  }

  std::string get_header(const char* name) {
    curl_header* header = nullptr;
    return curl_easy_header(handle_, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value : "";
  }

  CURLM* const multi_;
  CURL* const handle_ = curl_easy_init();
  const CurlRequest& request_;
  const TimePoint start_time_ = TimePoint::clock::now();
  TimePoint progress_time_ = start_time_;
  curl_off_t moved_bytes_ = 0;
  BufferCursor<ByteView> body_;
  curl_slist* headers_ = nullptr;
  int try_count_ = 0;
  bool is_header_complete_ = false;
  CurlResponse response_;
};

}  // namespace

std::string get_url_host(const std::string& url) {
  const std::unique_ptr<CURLU, void (*)(CURLU*)> parsed(curl_url(), curl_url_cleanup);
  char* host = nullptr;
  if ((!url.starts_with("http://") && !url.starts_with("https://")) ||
      curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK ||
      curl_url_get(parsed.get(), CURLUPART_HOST, &host, 0) != CURLUE_OK) {
    return {};
  }
  return std::unique_ptr<char, void (*)(void*)>(host, curl_free).get();
}

std::string describe_request(const CurlRequest& request) {
  std::string url = request.url.substr(0, request.url.find_first_of("?#"));
  const std::size_t host_offset = std::min(url.find("://") + 3, url.size());
  const std::size_t path_offset = std::min(url.find('/', host_offset), url.size());
  if (request.is_path_secret) url.resize(path_offset);
  if (const std::size_t offset = url.rfind('@', path_offset); offset != std::string::npos)
    url.erase(host_offset, offset + 1 - host_offset);
  return request.method + " " + url;
}

std::string percent_encode(std::string_view text) {
  if (text.empty()) return {};
  const std::unique_ptr<char, void (*)(void*)> encoded(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return encoded.get();
}

std::vector<Result<CurlResponse>> CurlPool::perform_requests(std::span<const CurlRequest> requests) {
  static const CURLcode kInitializationCode = curl_global_init(CURL_GLOBAL_DEFAULT);
  std::unique_lock lock(mutex_);
  std::vector<ConnectionSet>& idle_sets = idle_sets_[requests.size() > 1];
  if (idle_sets.empty()) idle_sets.emplace_back(curl_multi_init(), curl_multi_cleanup);
  const ConnectionSet multi = std::move(idle_sets.back());
  idle_sets.pop_back();
  const std::uint64_t initial_timeout_count = timeout_count_;
  lock.unlock();
  CROSSFLOW_CHECK(kInitializationCode == CURLE_OK && multi);
  curl_multi_setopt(multi.get(), CURLMOPT_MAXCONNECTS, static_cast<long>(kMaxConcurrentRequestCount));

  std::vector<Result<CurlResponse>> responses(requests.size());
  std::map<std::size_t, CurlTransfer> transfers;  // By index in `requests`.
  const auto may_start_request = [&] {
    return transfers.empty() ||
           (transfers.size() < kMaxConcurrentRequestCount && request_count_ < kMaxSharedRequestCount);
  };
  for (std::size_t next_index = 0; next_index < requests.size() || !transfers.empty();) {
    for (; next_index < requests.size() && may_start_request(); ++next_index, ++request_count_)
      transfers.try_emplace(next_index, multi.get(), requests[next_index], ca_bundle_path_);
    int count = 0;
    curl_multi_poll(multi.get(), nullptr, 0, kMaxPollMilliseconds, nullptr);  // Does not wait if a transfer is new.
    curl_multi_perform(multi.get(), &count);
    while (const CURLMsg* message = curl_multi_info_read(multi.get(), &count)) {
      const auto position = std::ranges::find(transfers, message->easy_handle,
                                              [](const auto& entry) { return entry.second.get_handle(); });
      const CURLcode code =
          message->data.result == CURLE_ABORTED_BY_CALLBACK ? CURLE_OPERATION_TIMEDOUT : message->data.result;
      const Result<CurlResponse>& response = responses[position->first] = position->second.take_response(code);
      if (code == CURLE_OPERATION_TIMEDOUT) close_idle_connections();
      // The requests that have not started would each wait for the same timeout.
      while (code == CURLE_OPERATION_TIMEDOUT && next_index < requests.size()) responses[next_index++] = response;
      transfers.erase(position);
      --request_count_;
    }
  }
  lock.lock();
  if (timeout_count_ == initial_timeout_count) idle_sets.push_back(multi);
  return responses;
}

void CurlPool::close_idle_connections() {
  const std::lock_guard lock(mutex_);
  ++timeout_count_;
  for (auto& [serves_batches, sets] : idle_sets_) sets.clear();
}

}  // namespace crossflow
