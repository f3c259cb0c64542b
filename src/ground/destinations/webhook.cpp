#include "ground/destinations/webhook.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "base/core/timestamp.hpp"
#include "base/crypto/hmac.hpp"
#include "base/crypto/sha256.hpp"
#include "base/text/text_file.hpp"
#include "ground/s3/aws_profile.hpp"
#include "ground/s3/s3_client.hpp"

namespace crossflow {
namespace {

constexpr int kMinSecretBytes = 24;
constexpr int kMaxSecretBytes = 64;
constexpr std::size_t kMinWrappedLineLength = 60;
constexpr std::chrono::seconds kTimeout = 15s;
constexpr std::chrono::seconds kMaxPause = 1h;

Result<std::vector<Bytes>> read_secrets(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  std::istringstream lines(text);
  std::vector<std::string> encodings;
  bool is_wrapped = false;
  for (std::string line; lines >> line; is_wrapped = line.size() >= kMinWrappedLineLength) {
    // Encoders wrap a long secret. Its last line is then shorter than any secret.
    if (!is_wrapped || line.starts_with("whsec_") || std::ssize(line) >= kMinSecretBytes * 4 / 3)
      encodings.emplace_back();
    encodings.back() += line.substr(line.starts_with("whsec_") ? 6 : 0);
  }
  if (encodings.empty()) encodings.emplace_back();
  std::vector<Bytes> secrets;
  for (const std::string& encoding : encodings) {
    Bytes& secret = secrets.emplace_back(encoding.size());
    const auto size = EVP_DecodeBlock(secret.data(), as_byte_view(encoding).data(), static_cast<int>(encoding.size())) -
                      std::ranges::count(encoding, '=');
    if (size < kMinSecretBytes || size > kMaxSecretBytes || encoding.find('=') < encoding.find_last_not_of('=')) {
      return make_error(ErrorCode::InvalidArgument,
                        "{} must hold {} to {} bytes in Base64 on each line, as 'openssl rand -base64 32' prints", path,
                        kMinSecretBytes, kMaxSecretBytes);
    }
    secret.resize(size);
  }
  return secrets;
}

/// Returns how long the receiver asks for no further request.
std::chrono::seconds get_requested_pause(const CurlResponse& response) {
  if (response.status == 410) return kMaxPause;
  const bool is_overloaded = response.status == 429 || response.status == 502 || response.status == 504;
  return std::clamp(response.retry_after, is_overloaded ? 5s : 0s, kMaxPause);
}

}  // namespace

Webhook::Webhook(std::string url, std::vector<Bytes> secrets)
    : url_(std::move(url)), secrets_(std::move(secrets)), pool_(get_variable({"SSL_CERT_FILE"})) {}

Result<std::unique_ptr<Webhook>> Webhook::open(const std::string& url, const std::string& secret_path) {
  if (get_url_host(url).empty())
    return make_error(ErrorCode::InvalidArgument, "--webhook is not valid, expected an https:// or http:// URL");
  ASSIGN_OR_RETURN(auto secrets, read_secrets(secret_path));
  return std::make_unique<Webhook>(url, std::move(secrets));
}

Result<> Webhook::wait_for_admission(const std::string& id) {
  std::unique_lock lock(mutex_);
  for (TimePoint now = TimePoint::clock::now(); !throttle_.admit_event(id, now); now = TimePoint::clock::now()) {
    if (!wait_end_time_) wait_end_time_ = now + max_wait_;
    const TimePoint end_time = throttle_.get_pause_end_time();
    if (end_time <= now || end_time > *wait_end_time_) return tl::make_unexpected(outage_error_);
    lock.unlock();
    std::this_thread::sleep_until(end_time);
    lock.lock();
  }
  return {};
}

Result<> Webhook::send_event(std::string_view type, std::string_view subject, WallTime time, std::string_view data) {
  event_slots_.acquire();
  Result<> result = post_event(type, subject, time, data);
  event_slots_.release();
  return result;
}

Result<> Webhook::post_event(std::string_view type, std::string_view subject, WallTime time, std::string_view data) {
  const std::string id = "msg_" + to_hex(compute_sha256(as_byte_view(fmt::format("{} {}", type, subject))));
  RETURN_IF_ERROR(wait_for_admission(id));
  const TimePoint start_time = TimePoint::clock::now();
  const std::time_t seconds = WallTime::clock::to_time_t(WallTime::clock::now());
  const std::string text =
      fmt::format(R"({{"type":"{}","timestamp":"{}","data":{}}})", type, format_timestamp(time), data);
  std::string signatures;
  for (const Bytes& secret : secrets_)
    signatures += " v1," + encode_s3_checksum(compute_hmac(secret, fmt::format("{}.{}.{}", id, seconds, text)));
  const ByteView body[] = {as_byte_view(text)};
  const CurlRequest request{
      .method = "POST",
      .url = url_,
      .headers = {"Content-Type: application/json", "webhook-id: " + id, fmt::format("webhook-timestamp: {}", seconds),
                  "webhook-signature:" + signatures},
      .body = body,
      .stall_timeout = kTimeout,
      .needs_response_body = false,
      .is_path_secret = true};
  const Result<CurlResponse> response = pool_.perform_requests({&request, 1})[0];
  const bool is_accepted = response && response->status / 100 == 2;
  const TimePoint now = TimePoint::clock::now();
  const std::lock_guard lock(mutex_);
  if (response) {
    throttle_.record_response(id, is_accepted ? 0s : get_requested_pause(*response), now);
  } else {
    throttle_.record_missing_response(id, std::min<Duration>(now - start_time, kTimeout), now);
  }
  if (is_accepted) return {};
  outage_error_ = response
                      ? Error{ErrorCode::Unavailable, fmt::format("the webhook answered HTTP {}", response->status)}
                      : response.error();
  return tl::make_unexpected(outage_error_);
}

}  // namespace crossflow
