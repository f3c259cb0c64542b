#include "client/http_client.hpp"

#include <curl/curl.h>

#include <system_error>

#include "api/api_json.hpp"
#include "client/descriptor_request.hpp"

namespace crossflow {
namespace {

/// A body up to this size goes with its header. A larger one waits until the node has reserved space for it.
constexpr std::uint64_t kMaxImmediateBodyBytes = 64 << 10;
constexpr long kUploadBufferBytes = 128 << 10;
/// After the deadline, a request continues only while it makes progress at least this often.
constexpr Duration kOverdueStallTimeout = 2s;

struct Upload {
  ContentReader& reader;
  std::optional<std::uint64_t> size;
  std::uint64_t offset = 0;
  std::optional<Error> error;

  Result<std::size_t> read_bytes(MutableByteView buffer) {
    if (size) buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), *size - offset));
    if (buffer.empty()) return 0;
    ASSIGN_OR_RETURN(const std::size_t count, reader.read_bytes(buffer));
    if (count == 0 && size)
      return make_error(ErrorCode::InvalidArgument, "the contents end after {} of {} bytes", offset, *size);
    offset += count;
    return count;
  }
};

std::size_t read_upload(char* buffer, std::size_t /*item_size*/, std::size_t size, void* context) {
  Upload& upload = *static_cast<Upload*>(context);
  const Result<std::size_t> count = upload.read_bytes({reinterpret_cast<std::uint8_t*>(buffer), size});
  if (!count) upload.error = count.error();
  return count.value_or(CURL_READFUNC_ABORT);
}

std::size_t append_response(char* bytes, std::size_t /*item_size*/, std::size_t size, void* context) {
  static_cast<std::string*>(context)->append(bytes, size);
  return size;
}

struct StallDetector {
  Duration timeout;
  TimePoint deadline;
  TimePoint progress_time = TimePoint::clock::now();
  curl_off_t total_bytes = 0;
  bool is_overdue = false;
};

int detect_stall(void* context, curl_off_t /*download_size*/, curl_off_t downloaded, curl_off_t /*upload_size*/,
                 curl_off_t uploaded) {
  StallDetector& detector = *static_cast<StallDetector*>(context);
  const TimePoint now = TimePoint::clock::now();
  if (std::exchange(detector.total_bytes, downloaded + uploaded) != downloaded + uploaded) detector.progress_time = now;
  detector.is_overdue = now - kOverdueStallTimeout > std::max(detector.deadline, detector.progress_time);
  return detector.is_overdue || now - detector.progress_time > detector.timeout ? 1 : 0;
}

}  // namespace

HttpClient::HttpClient(std::string socket_path, Duration timeout, OptionalTime deadline)
    : socket_path_(std::move(socket_path)),
      timeout_(timeout),
      deadline_(deadline.value_or(TimePoint::max())),
      handle_(nullptr, curl_easy_cleanup) {
  static const CURLcode kInitializationCode = curl_global_init(CURL_GLOBAL_DEFAULT);
  handle_.reset(curl_easy_init());
  CROSSFLOW_CHECK(kInitializationCode == CURLE_OK && handle_);
}

Result<std::string> HttpClient::send_get(const std::string& target, Duration wait_time) {
  curl_easy_reset(handle_.get());
  return perform_request(target, wait_time, "Expect:");
}

Result<std::string> HttpClient::send_post(const std::string& target, std::string_view body) {
  curl_easy_reset(handle_.get());
  curl_easy_setopt(handle_.get(), CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  curl_easy_setopt(handle_.get(), CURLOPT_POSTFIELDS, body.empty() ? "" : body.data());
  return perform_request(target, 0s, "Expect:");
}

Result<std::string> HttpClient::stream_post(const std::string& target, ContentReader& body,
                                            std::optional<std::uint64_t> size) {
  Upload upload{body, size};
  if (size && *size <= kMaxImmediateBodyBytes) {
    Bytes bytes(*size);
    while (upload.offset < *size) RETURN_IF_ERROR(upload.read_bytes(std::span(bytes).subspan(upload.offset)));
    return send_post(target, as_string_view(bytes));
  }
  CURL* handle = handle_.get();
  curl_easy_reset(handle);
  curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, "POST");
  curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, size ? static_cast<curl_off_t>(*size) : curl_off_t{-1});
  curl_easy_setopt(handle, CURLOPT_READFUNCTION, read_upload);
  curl_easy_setopt(handle, CURLOPT_READDATA, &upload);
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kUploadBufferBytes);
  curl_easy_setopt(handle, CURLOPT_EXPECT_100_TIMEOUT_MS, static_cast<long>(2 * timeout_ / 1ms));
  Result<std::string> response = perform_request(target, 0s, "Expect: 100-continue");
  if (upload.error) return tl::make_unexpected(*upload.error);
  return response;
}

Result<std::string> HttpClient::post_file(const std::string& target, const AttachedFile& file) {
  if (has_stalled_after_deadline_)
    return make_error(ErrorCode::Unavailable, "the node at {} did not answer: timeout", socket_path_);
  StallDetector detector{timeout_, deadline_};
  Result<std::string> response = post_descriptor(socket_path_, target, file, [&](std::uint64_t offset) {
    return detect_stall(&detector, 0, 0, 0, static_cast<curl_off_t>(offset)) != 0;
  });
  has_stalled_after_deadline_ = detector.is_overdue;
  return response;
}

Result<std::string> HttpClient::perform_request(const std::string& target, Duration wait_time,
                                                const char* expect_header) {
  CURL* handle = handle_.get();
  std::string response;
  StallDetector detector{timeout_ + wait_time, deadline_};
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(curl_slist_append(nullptr, expect_header), "Content-Type: application/octet-stream"),
      curl_slist_free_all);
  curl_easy_setopt(handle, CURLOPT_UNIX_SOCKET_PATH, socket_path_.c_str());
  curl_easy_setopt(handle, CURLOPT_URL, ("http://localhost" + target).c_str());
  curl_easy_setopt(handle, CURLOPT_PATH_AS_IS, 1L);
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, detect_stall);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &detector);

  const CURLcode code = has_stalled_after_deadline_ ? CURLE_ABORTED_BY_CALLBACK : curl_easy_perform(handle);
  // A failed read of the upload aborts with the same code.
  has_stalled_after_deadline_ |= detector.is_overdue;
  if (code == CURLE_COULDNT_CONNECT) {
    long error_number = 0;
    curl_easy_getinfo(handle, CURLINFO_OS_ERRNO, &error_number);
    return make_error(ErrorCode::Unavailable, "cannot connect to a node at {}: {}", socket_path_,
                      std::generic_category().message(static_cast<int>(error_number)));
  }
  if (code == CURLE_COULDNT_RESOLVE_HOST) {
    return make_error(ErrorCode::InvalidArgument, "the socket path {} is too long", socket_path_);
  }
  if (code != CURLE_OK) {
    return make_error(ErrorCode::Unavailable, "the node at {} did not answer: {}", socket_path_,
                      code == CURLE_ABORTED_BY_CALLBACK ? "timeout" : curl_easy_strerror(code));
  }
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  if (status / 100 != 2) return tl::make_unexpected(decode_error(response));
  return response;
}

}  // namespace crossflow
