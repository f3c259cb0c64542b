#include "storage/store/s3_client.hpp"

#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cstdlib>
#include <pugixml.hpp>
#include <thread>

#include "storage/file_system/buffer_cursor.hpp"
#include "storage/naming/names.hpp"

namespace crossflow {
namespace {

constexpr int kMaxTryCount = 4;
constexpr std::size_t kChecksumCharacterCount = 44;
constexpr long kConnectTimeoutSeconds = 5;
constexpr std::size_t kMaxResponseBytes = 64 << 20;
constexpr std::string_view kUnreservedCharacters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~";

std::optional<std::string> get_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return std::nullopt;
}

std::string encode_component(std::string_view text) {
  if (text.empty()) return {};
  const std::unique_ptr<char, void (*)(void*)> encoded(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return encoded.get();
}

std::string encode_key(std::string_view key) {
  const std::size_t separator = key.find('/');
  if (separator == std::string_view::npos) return encode_component(key);
  return encode_component(key.substr(0, separator)) + "/" + encode_key(key.substr(separator + 1));
}

/// The store checks this hash, which protects the body between the ground node's memory and the store's.
Digest hash_body(std::span<const ByteView> body) {
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  Digest digest;
  CROSSFLOW_CHECK(EVP_DigestInit(context.get(), EVP_sha256()) == 1);
  for (const ByteView piece : body) CROSSFLOW_CHECK(EVP_DigestUpdate(context.get(), piece.data(), piece.size()) == 1);
  CROSSFLOW_CHECK(EVP_DigestFinal(context.get(), digest.data(), nullptr) == 1);
  return digest;
}

std::size_t read_body(char* output, std::size_t size, std::size_t count, void* context) {
  auto& cursor = *static_cast<BufferCursor<ByteView>*>(context);
  const std::size_t byte_count = std::min(size * count, cursor.get_remaining_bytes());
  cursor.gather_bytes({reinterpret_cast<std::uint8_t*>(output), byte_count});
  return byte_count;
}

std::size_t append_response(char* input, std::size_t size, std::size_t count, void* context) {
  auto& body = *static_cast<std::string*>(context);
  body.append(input, size * count);
  return body.size() <= kMaxResponseBytes ? size * count : 0;
}

ErrorCode classify_failure(const S3Request& request, long status, std::string_view s3_code) {
  // A 404 for a missing bucket, or from a proxy, says nothing about the key.
  if (s3_code == "NoSuchKey" || s3_code == "NoSuchUpload" || (status == 404 && request.method == "HEAD")) {
    return ErrorCode::NotFound;
  }
  if (status == 412) return ErrorCode::AlreadyExists;
  if (status == 401 || status == 403) return ErrorCode::Unauthenticated;
  const bool is_transient = status == 200 || status == 408 || status == 409 || status == 429 ||
                            (status >= 500 && status != 501) || s3_code == "RequestTimeout";
  return is_transient ? ErrorCode::Unavailable : ErrorCode::Io;
}

Result<S3Response> check_response(const S3Request& request, const std::string& bucket, S3Response response) {
  const bool has_success_status = response.status / 100 == 2;
  // CompleteMultipartUpload sends its 200 before it knows the outcome.
  if (has_success_status && request.method != "POST") return response;
  pugi::xml_document document;
  const bool is_xml = document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node error = document.child("Error");
  if (has_success_status && is_xml && !error) return response;
  return make_error(classify_failure(request, response.status, error.child_value("Code")),
                    "{} {}{}/{} failed with HTTP {} {}: {}", request.method, kS3Scheme, bucket, request.key,
                    response.status, error.child_value("Code"), error.child_value("Message"));
}

}  // namespace

std::string encode_s3_checksum(const Digest& digest) {
  std::array<std::uint8_t, kChecksumCharacterCount + 1> text{};
  EVP_EncodeBlock(text.data(), digest.data(), sizeof(Digest));
  return std::string(as_string_view(ByteView(text).first(kChecksumCharacterCount)));
}

std::optional<Digest> parse_s3_checksum(std::string_view text) {
  std::array<std::uint8_t, sizeof(Digest) + 1> bytes{};  // The padding decodes to a zero.
  if (text.size() != kChecksumCharacterCount ||
      EVP_DecodeBlock(bytes.data(), as_byte_view(text).data(), kChecksumCharacterCount) != std::ssize(bytes))
    return std::nullopt;
  return *to_digest(ByteView(bytes).first(sizeof(Digest)));
}

std::string decode_listed_key(std::string key) {
  std::ranges::replace(key, '+', ' ');
  int size = 0;
  const std::unique_ptr<char, void (*)(void*)> decoded(curl_easy_unescape(nullptr, key.c_str(), 0, &size), curl_free);
  return {decoded.get(), static_cast<std::size_t>(size)};
}

Result<S3Settings> read_s3_settings(std::string_view url) {
  const std::string_view path = url.substr(kS3Scheme.size(), url.find_last_not_of('/') + 1 - kS3Scheme.size());
  S3Settings settings{.bucket = std::string(path.substr(0, path.find('/')))};
  if (!validate_file_name(path) || settings.bucket.find_first_not_of(kUnreservedCharacters) != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument, R"("{}" is not a store URL, expected s3://BUCKET[/PREFIX])", url);
  }
  if (path.size() > settings.bucket.size())
    settings.prefix = fmt::format("{}/", path.substr(settings.bucket.size() + 1));
  settings.endpoint_url = get_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  if (const auto& endpoint = settings.endpoint_url;
      endpoint && !endpoint->starts_with("https://") && !endpoint->starts_with("http://")) {
    return make_error(ErrorCode::InvalidArgument, R"(AWS_ENDPOINT_URL "{}" must start with https:// or http://)",
                      *endpoint);
  }
  if (const std::string endpoint = settings.endpoint_url.value_or("") + "/";
      endpoint.find("/" + settings.bucket + "/", endpoint.find("://") + 3) != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument, R"(AWS_ENDPOINT_URL "{}" must not include the bucket "{}")",
                      *settings.endpoint_url, settings.bucket);
  }
  settings.region = get_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}).value_or(settings.region);
  settings.access_key_id = get_variable({"AWS_ACCESS_KEY_ID"}).value_or("");
  settings.secret_access_key = get_variable({"AWS_SECRET_ACCESS_KEY"}).value_or("");
  if (settings.access_key_id.empty() || settings.secret_access_key.empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "{} needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", url);
  }
  settings.session_token = get_variable({"AWS_SESSION_TOKEN"});
  settings.ca_bundle_path = get_variable({"AWS_CA_BUNDLE"});
  return settings;
}

Result<S3Response> S3Client::send_request(const S3Request& request) {
  if (const std::lock_guard lock(mutex_); std::chrono::steady_clock::now() < outage_end_time_) {
    return tl::make_unexpected(outage_error_);
  }
  const Digest body_hash = request.body_sha256 ? *request.body_sha256 : hash_body(request.body);
  Duration delay = settings_.retry_delay;
  for (int try_count = 1;; ++try_count, delay *= 2) {
    Result<S3Response> response = perform_request(request, body_hash);
    if (!response && try_count == kMaxTryCount) {
      const std::lock_guard lock(mutex_);
      outage_end_time_ = std::chrono::steady_clock::now() + delay;
      outage_error_ = response.error();
    }
    if (response) response = check_response(request, settings_.bucket, std::move(*response));
    if (response) return response;
    ErrorCode& code = response.error().code;
    if (code == ErrorCode::NotFound || code == ErrorCode::AlreadyExists) return response;
    if (code != ErrorCode::Unavailable || try_count == kMaxTryCount) {
      if (try_count > 1) code = ErrorCode::Unavailable;  // An earlier try may still take effect.
      return response;
    }
    std::this_thread::sleep_for(delay);
  }
}

/// libcurl 7.88 signs the URL as it is, so it must be canonical: encoded, sorted, and with '=' after every name.
std::string S3Client::make_url(const S3Request& request) const {
  std::string url = settings_.endpoint_url.value_or(fmt::format("https://s3.{}.amazonaws.com", settings_.region));
  url =
      fmt::format("{}/{}/{}", url.substr(0, url.find_last_not_of('/') + 1), settings_.bucket, encode_key(request.key));
  for (char separator = '?'; const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode_component(value));
  }
  return url;
}

S3Client::Connection S3Client::acquire_connection() {
  static const CURLcode kInitializationCode = curl_global_init(CURL_GLOBAL_DEFAULT);
  const std::lock_guard lock(mutex_);
  if (idle_connections_.empty()) idle_connections_.emplace_back(curl_easy_init(), curl_easy_cleanup);
  Connection connection = std::move(idle_connections_.back());
  idle_connections_.pop_back();
  CROSSFLOW_CHECK(kInitializationCode == CURLE_OK && connection);
  return connection;
}

Result<S3Response> S3Client::perform_request(const S3Request& request, const Digest& body_hash) {
  const std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(
      curl_slist_append(nullptr, ("x-amz-content-sha256: " + to_hex(body_hash)).c_str()), curl_slist_free_all);
  const auto add_header = [&](const std::string& header) { curl_slist_append(headers.get(), header.c_str()); };
  for (const std::string& header : request.headers) add_header(header);
  if (request.method == "PUT" && request.has_checksum_header)
    add_header("x-amz-checksum-sha256: " + encode_s3_checksum(body_hash));
  if (settings_.session_token) add_header("x-amz-security-token: " + *settings_.session_token);

  Connection connection = acquire_connection();
  CURL* handle = connection.get();
  const std::string url = make_url(request);
  S3Response response;
  BufferCursor body(request.body);
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_NOBODY, request.method == "HEAD" ? 1L : 0L);
  if (request.method == "PUT" || request.method == "POST") {
    // Unlike CURLOPT_UPLOAD, this sends a small body without waiting for "100 Continue".
    curl_easy_setopt(handle, CURLOPT_POST, 1L);
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.get_remaining_bytes()));
    curl_easy_setopt(handle, CURLOPT_READFUNCTION, read_body);
    curl_easy_setopt(handle, CURLOPT_READDATA, &body);
    add_header("Content-Type: application/octet-stream");
  }
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", settings_.region).c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, settings_.access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, settings_.secret_access_key.c_str());
  if (settings_.ca_bundle_path) curl_easy_setopt(handle, CURLOPT_CAINFO, settings_.ca_bundle_path->c_str());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, static_cast<long>(request.stall_timeout.count()));
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);

  const CURLcode code = curl_easy_perform(handle);
  if (code != CURLE_OK) {
    return make_error(ErrorCode::Unavailable, "{} {} failed: {}", request.method, url, curl_easy_strerror(code));
  }
  curl_off_t content_length = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  curl_easy_getinfo(handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &content_length);
  response.content_length = std::max<curl_off_t>(content_length, 0);
  if (curl_header* header = nullptr;
      curl_easy_header(handle, "x-amz-checksum-sha256", 0, CURLH_HEADER, -1, &header) == CURLHE_OK)
    response.sha256_header = header->value;
  curl_easy_reset(handle);
  const std::lock_guard lock(mutex_);
  idle_connections_.push_back(std::move(connection));
  return response;
}

}  // namespace crossflow
