#include "ground/s3/s3_client.hpp"

#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <numeric>
#include <pugixml.hpp>
#include <thread>

#include "base/core/backoff.hpp"
#include "base/core/timestamp.hpp"
#include "base/crypto/md5.hpp"
#include "base/crypto/sha256.hpp"
#include "ground/s3/aws_profile.hpp"
#include "ground/s3/s3_signature.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kChecksumCharacterCount = 44;
constexpr std::size_t kMd5Bytes = 16;

std::string encode_key(std::string_view key) {
  const std::size_t separator = key.find('/');
  if (separator == std::string_view::npos) return percent_encode(key);
  return percent_encode(key.substr(0, separator)) + "/" + encode_key(key.substr(separator + 1));
}

/// The store checks this hash, which protects the body between the ground node's memory and the store's.
Digest hash_body(std::span<const ByteView> body) {
  Sha256 hash;
  for (const ByteView piece : body) hash.update(piece);
  return hash.finish();
}

std::string encode_digest(ByteView digest) {
  std::array<std::uint8_t, kChecksumCharacterCount + 1> text{};
  const int size = EVP_EncodeBlock(text.data(), digest.data(), static_cast<int>(digest.size()));
  return std::string(as_string_view(ByteView(text).first(size)));
}

ErrorCode classify_failure(const S3Request& request, long status, std::string_view s3_code) {
  // A 404 for a missing bucket, or from a proxy, says nothing about the key.
  if (s3_code == "NoSuchKey" || s3_code == "NoSuchUpload") return ErrorCode::NotFound;
  if (status == 412) return ErrorCode::AlreadyExists;
  if (status == 409 && request.method == "POST" && s3_code == "ConditionalRequestConflict") return ErrorCode::Conflict;
  // An expired token has status 400, and the response to HEAD has no body that could name it.
  if (status == 401 || status == 403 || s3_code == "ExpiredToken" || s3_code == "InvalidToken" ||
      s3_code == "TokenRefreshRequired" || (status == 400 && request.method == "HEAD"))
    return ErrorCode::Unauthenticated;
  const bool is_transient = status == 200 || status == 408 || status == 409 || status == 429 ||
                            (status >= 500 && status != 501) || s3_code == "RequestTimeout";
  return is_transient ? ErrorCode::Unavailable : ErrorCode::Io;
}

/// Returns whether a 2xx `response`, whose XML root is `root`, has the result of `request`. A gateway's page does not.
bool has_operation_result(const S3Request& request, const S3Response& response, pugi::xml_node root) {
  const bool has_upload_id = request.query.contains("uploadId");
  // A false success of AbortMultipartUpload leaves only unused parts, so an empty 200 is accepted for it.
  if (request.method == "DELETE") return response.status == 204 || (has_upload_id && response.body.empty());
  // No list confirms a part.
  if (request.method == "PUT" && has_upload_id && !response.body.empty() && !response.has_request_id) return false;
  if (request.method == "PUT" || request.query.empty()) return request.key.empty() || !response.entity_tag.empty();
  // rclone omits IsTruncated from a complete list of parts.
  if (request.method == "GET") return root.child("IsTruncated") || std::string_view(root.name()) == "ListPartsResult";
  if (request.query.contains("uploads")) return !root.child("UploadId").empty();
  return std::string_view(root.name()) == (has_upload_id ? "CompleteMultipartUploadResult" : "DeleteResult");
}

Result<S3Response> check_response(const S3Request& request, const std::string& bucket, S3Response response) {
  const bool has_success_status = response.status / 100 == 2;
  pugi::xml_document document;
  // CompleteMultipartUpload and lists can send their 200 before they know the outcome.
  const bool is_xml = (!has_success_status || !request.query.empty()) &&
                      document.load_buffer(response.body.data(), response.body.size());
  const pugi::xml_node error = document.child("Error");
  if (has_success_status && !error) {
    if (has_operation_result(request, response, is_xml ? document.document_element() : pugi::xml_node()))
      return response;
    return make_error(
        ErrorCode::Unavailable,
        "{} {}{}/{} got HTTP {} without an ETag or the operation's result, which is no reply of an S3 server",
        request.method, kS3Scheme, bucket, request.key, response.status);
  }
  return make_error(classify_failure(request, response.status, error.child_value("Code")),
                    "{} {}{}/{} failed with HTTP {} {}: {}", request.method, kS3Scheme, bucket, request.key,
                    response.status, error.child_value("Code"), error.child_value("Message"));
}

/// Servers differ in whether a list has the quotes of an ETag.
std::string remove_quotes(std::string entity_tag) {
  std::erase(entity_tag, '"');
  return entity_tag;
}

/// Returns whether the ETag of `reply` is the MD5 of the object that was written. That of a read proves
/// nothing, because a static page can have its own MD5 as its ETag.
bool has_content_entity_tag(const S3Request& request, const CurlResponse& reply) {
  if (request.method != "PUT") return false;
  Md5 md5;
  for (const ByteView piece : request.body) md5.update(piece);
  const Result<Bytes> digest = parse_hex(remove_quotes(reply.entity_tag));
  return digest && digest->size() == kMd5Bytes && encode_digest(*digest) == md5.finish_as_base64();
}

/// Returns whether the first object of `list` has `key` and `entity_tag`.
bool is_object_listed(const CurlResponse& list, const std::string& key, const std::string& entity_tag) {
  pugi::xml_document document;
  if (list.status != 200 || !document.load_buffer(list.body.data(), list.body.size())) return false;
  const pugi::xml_node object = document.document_element().child("Contents");
  std::string listed_key = object.child_value("Key");
  if (std::string_view(document.document_element().child_value("EncodingType")) == "url")
    listed_key = decode_listed_key(std::move(listed_key));
  return listed_key == key && remove_quotes(object.child_value("ETag")) == remove_quotes(entity_tag);
}

}  // namespace

std::string encode_s3_checksum(const Digest& digest) { return encode_digest(digest); }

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

Result<S3Response> S3Client::send_request(const S3Request& request) {
  return std::move(send_requests({&request, 1})[0]);
}

std::vector<Result<S3Response>> S3Client::send_requests(std::span<const S3Request> requests) {
  Result<AwsCredentials> credentials = settings_.credentials->get_credentials(WallTime::clock::now());
  if (const std::lock_guard lock(mutex_); TimePoint::clock::now() < outage_end_time_)
    credentials = tl::make_unexpected(outage_error_);
  if (!credentials) return {requests.size(), Result<S3Response>(tl::make_unexpected(credentials.error()))};

  std::vector<Result<S3Response>> responses(requests.size());
  std::vector<std::size_t> pending_indices(requests.size());
  std::iota(pending_indices.begin(), pending_indices.end(), 0);
  Backoff backoff(settings_.retry_delay, /*max_delay=*/1s);
  for (int try_count = 1; !pending_indices.empty(); ++try_count) {
    const Duration delay = backoff.take_delay();
    const std::string access_key_id = credentials->access_key_id;
    std::vector<CurlRequest> signed_requests;
    const auto expected_duration = std::chrono::ceil<std::chrono::seconds>(3 * get_peak_latency());
    for (const std::size_t index : pending_indices) {
      std::chrono::seconds& timeout =
          signed_requests.emplace_back(make_signed_request(requests[index], *credentials)).stall_timeout;
      if (try_count == 1) timeout = std::min(timeout, std::max(requests[index].first_stall_timeout, expected_duration));
    }
    std::vector<Result<CurlResponse>> replies = pool_.perform_requests(signed_requests);
    const std::set<std::size_t> unconfirmed_indices =
        find_unconfirmed_replies(requests, pending_indices, replies, *credentials);
    for (std::size_t reply_index = 0; const std::size_t index : std::exchange(pending_indices, {})) {
      Result<CurlResponse>& reply = replies[reply_index++];
      if (!reply && try_count == settings_.max_try_count) {
        const std::lock_guard lock(mutex_);
        outage_end_time_ = TimePoint::clock::now() + delay;
        outage_error_ = reply.error();
      }
      if (reply) record_latency(reply->latency);
      const bool was_repeated = try_count > 1 || (reply && reply->was_repeated);
      responses[index] = reply.and_then([&](CurlResponse& response) -> Result<S3Response> {
        response.was_repeated = was_repeated;
        if (unconfirmed_indices.contains(index)) {
          return make_error(
              ErrorCode::Unavailable,
              "{} {}{}/{} got HTTP {} without x-amz-request-id, and no list confirms it, so it may be a gateway's page",
              requests[index].method, kS3Scheme, settings_.bucket, requests[index].key, response.status);
        }
        if (requests[index].method == "HEAD" && response.status == 404) {
          Error error = fetch_absence_error(requests[index].key, *credentials);
          if (response.is_delete_marker) error.message += kDeleteMarkerSuffix;
          return tl::make_unexpected(std::move(error));
        }
        return check_response(requests[index], settings_.bucket, std::move(response));
      });
      if (responses[index]) continue;
      ErrorCode& code = responses[index].error().code;
      if (code == ErrorCode::NotFound || code == ErrorCode::AlreadyExists || code == ErrorCode::Conflict) continue;
      if (code == ErrorCode::Unauthenticated) {
        settings_.credentials->request_renewal();
        credentials = settings_.credentials->get_credentials(WallTime::clock::now()).value_or(*credentials);
      }
      const bool is_renewed = code == ErrorCode::Unauthenticated && credentials->access_key_id != access_key_id;
      if ((code == ErrorCode::Unavailable || is_renewed) && try_count < settings_.max_try_count &&
          !requests[index].stop_token.stop_requested())
        pending_indices.push_back(index);
      const bool is_write = requests[index].method != "GET" && requests[index].method != "HEAD";
      // An earlier try may still take effect.
      if (try_count > 1 || (was_repeated && is_write)) code = ErrorCode::Unavailable;
    }
    if (!pending_indices.empty()) std::this_thread::sleep_for(delay);
  }
  return responses;
}

Duration S3Client::get_peak_latency() {
  const std::lock_guard lock(mutex_);
  return TimePoint::clock::now() < peak_expiry_time_ ? peak_latency_ : Duration();
}

void S3Client::record_latency(Duration latency) {
  const TimePoint now = TimePoint::clock::now();
  const std::lock_guard lock(mutex_);
  if (latency < peak_latency_ && now < peak_expiry_time_) return;
  peak_latency_ = latency;
  peak_expiry_time_ = now + 1min;
}

std::set<std::size_t> S3Client::find_unconfirmed_replies(std::span<const S3Request> requests,
                                                         std::span<const std::size_t> request_indices,
                                                         std::span<const Result<CurlResponse>> replies,
                                                         const AwsCredentials& credentials) {
  std::set<std::size_t> unconfirmed_indices;
  std::vector<CurlRequest> list_requests;
  std::vector<std::size_t> listed_reply_indices;
  for (std::size_t reply_index = 0; reply_index < replies.size(); ++reply_index) {
    const Result<CurlResponse>& reply = replies[reply_index];
    const S3Request& request = requests[request_indices[reply_index]];
    if (!reply || reply->status / 100 != 2 || reply->has_request_id) continue;
    if (!request.key.empty() && request.query.empty() && request.method != "DELETE" &&
        !has_content_entity_tag(request, *reply)) {
      // A key precedes all others that start with it.
      list_requests.push_back(make_signed_request(
          {.method = "GET",
           .query = {{"list-type", "2"}, {"max-keys", "1"}, {"prefix", request.key}, {"encoding-type", "url"}}},
          credentials));
      listed_reply_indices.push_back(reply_index);
    }
  }
  if (list_requests.empty()) return unconfirmed_indices;
  const std::vector<Result<CurlResponse>> lists = pool_.perform_requests(list_requests);
  for (std::size_t list_index = 0; const std::size_t reply_index : listed_reply_indices) {
    const Result<CurlResponse>& list = lists[list_index++];
    const std::size_t index = request_indices[reply_index];
    if (!list || !is_object_listed(*list, requests[index].key, replies[reply_index]->entity_tag))
      unconfirmed_indices.insert(index);
  }
  return unconfirmed_indices;
}

Error S3Client::fetch_absence_error(const std::string& key, const AwsCredentials& credentials) {
  const S3Request request{.method = "GET", .key = key, .headers = {"Range: bytes=0-0"}};
  const CurlRequest signed_request = make_signed_request(request, credentials);
  Result<CurlResponse> reply = std::move(pool_.perform_requests({&signed_request, 1})[0]);
  if (!reply) return reply.error();
  if (reply->status / 100 == 2 || reply->status == 416)  // An empty object has no first byte.
    return make_error(ErrorCode::Unavailable, "HEAD of the existing object {} failed with HTTP 404", key).value();
  return check_response(request, settings_.bucket, std::move(*reply)).error();
}

std::vector<std::string> S3Client::make_protection_headers(bool is_permanent) const {
  std::vector<std::string> headers;
  if (settings_.kms_key_id) {
    headers.emplace_back("x-amz-server-side-encryption: aws:kms");
    headers.push_back("x-amz-server-side-encryption-aws-kms-key-id: " + *settings_.kms_key_id);
  }
  if (settings_.object_lock && is_permanent) {
    const auto end_time =
        std::chrono::ceil<std::chrono::seconds>(WallTime::clock::now()) + settings_.object_lock->duration;
    headers.push_back("x-amz-object-lock-mode: " + settings_.object_lock->mode);
    headers.push_back("x-amz-object-lock-retain-until-date: " + format_timestamp(end_time));
  }
  return headers;
}

std::string S3Client::make_url(const S3Request& request) const {
  std::string url = settings_.endpoint_url.value_or(get_default_endpoint("s3", settings_.region));
  url.resize(url.find_last_not_of('/') + 1);
  if (settings_.is_virtual_hosted) {
    url.insert(url.find("://") + 3, settings_.bucket + ".");
  } else {
    url += "/" + settings_.bucket;
  }
  url += "/" + encode_key(request.key);
  for (char separator = '?'; const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, percent_encode(value));
  }
  return url;
}

CurlRequest S3Client::make_signed_request(const S3Request& request, const AwsCredentials& credentials) const {
  CurlRequest signed_request{request.method, make_url(request), request.headers, request.body, request.stall_timeout};
  signed_request.stop_token = request.stop_token;
  const Digest body_hash = request.body_sha256 ? *request.body_sha256 : hash_body(request.body);
  if (request.method == "PUT" && request.has_checksum_header)
    signed_request.headers.push_back("x-amz-checksum-sha256: " + encode_s3_checksum(body_hash));
  if (request.method == "PUT" || request.method == "POST")
    signed_request.headers.emplace_back("Content-Type: application/octet-stream");
  sign_s3_request(signed_request, body_hash, credentials, settings_.region, WallTime::clock::now());
  return signed_request;
}

}  // namespace crossflow
