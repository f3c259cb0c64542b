#include "releases/webhook.hpp"

#include <openssl/evp.h>

#include <algorithm>

#include "base/timestamp.hpp"
#include "crypto/sha256.hpp"
#include "storage/file_system/file_system.hpp"
#include "storage/s3/aws_profile.hpp"
#include "storage/s3/s3_client.hpp"
#include "storage/s3/s3_signature.hpp"

namespace crossflow {
namespace {

constexpr int kMinSecretBytes = 24;
constexpr int kMaxSecretBytes = 64;
constexpr std::chrono::seconds kTimeout = 15s;
/// An outage lasts this many times as long as the request that found it.
constexpr int kOutageFactor = 4;

}  // namespace

Webhook::Webhook(std::string url, Bytes secret)
    : url_(std::move(url)), secret_(std::move(secret)), pool_(get_variable({"SSL_CERT_FILE"})) {}

Result<std::unique_ptr<Webhook>> Webhook::open(const std::string& url, const std::string& secret_path) {
  if (get_url_host(url).empty())
    return make_error(ErrorCode::InvalidArgument, "--webhook is {:?}, expected an https:// or http:// URL", url);
  ASSIGN_OR_RETURN(const Bytes bytes, read_whole_file(get_posix_file_system(), secret_path));
  std::string text(as_string_view(bytes));
  std::erase_if(text, [](unsigned char character) { return character <= ' '; });
  for (const std::string_view prefix : {"\xEF\xBB\xBF", "whsec_"}) {
    if (text.starts_with(prefix)) text.erase(0, prefix.size());
  }
  Bytes secret(text.size());
  const auto size = EVP_DecodeBlock(secret.data(), as_byte_view(text).data(), static_cast<int>(text.size())) -
                    std::ranges::count(text, '=');
  if (size < kMinSecretBytes || size > kMaxSecretBytes) {
    return make_error(ErrorCode::InvalidArgument,
                      "{} must hold {} to {} bytes in Base64, as 'openssl rand -base64 32' prints", secret_path,
                      kMinSecretBytes, kMaxSecretBytes);
  }
  secret.resize(size);
  return std::make_unique<Webhook>(url, std::move(secret));
}

Result<> Webhook::send_event(std::string_view type, std::string_view subject, WallTime time, std::string_view data) {
  const TimePoint start_time = TimePoint::clock::now();
  if (const std::lock_guard lock(mutex_); start_time < outage_end_time_) return tl::make_unexpected(outage_error_);
  const std::string id = "msg_" + to_hex(compute_sha256(as_byte_view(fmt::format("{} {}", type, subject))));
  const std::time_t seconds = WallTime::clock::to_time_t(WallTime::clock::now());
  const std::string text =
      fmt::format(R"({{"type":"{}","timestamp":"{}","data":{}}})", type, format_timestamp(time), data);
  const Digest signature = compute_hmac(secret_, fmt::format("{}.{}.{}", id, seconds, text));
  const ByteView body[] = {as_byte_view(text)};
  const CurlRequest request{
      .method = "POST",
      .url = url_,
      .headers = {"Content-Type: application/json", "webhook-id: " + id, fmt::format("webhook-timestamp: {}", seconds),
                  "webhook-signature: v1," + encode_s3_checksum(signature)},
      .body = body,
      .stall_timeout = kTimeout};
  const Result<CurlResponse> response = pool_.perform_requests({&request, 1})[0];
  if (response && response->status / 100 == 2) return {};
  if (response) return make_error(ErrorCode::Unavailable, "the webhook answered HTTP {}", response->status);
  const std::lock_guard lock(mutex_);
  outage_end_time_ =
      start_time + (1 + kOutageFactor) * std::min<Duration>(TimePoint::clock::now() - start_time, kTimeout);
  outage_error_ = response.error();
  return tl::make_unexpected(outage_error_);
}

}  // namespace crossflow
