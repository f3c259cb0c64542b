#include "ground/s3/s3_signature.hpp"

#include <fmt/chrono.h>

#include <cctype>

#include "base/core/field_parser.hpp"
#include "base/crypto/hmac.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

/// The derivation takes four of a signature's five HMACs, and its result changes once a day.
Digest get_signing_key(const std::string& secret_access_key, const std::string& scope) {
  thread_local std::pair<std::string, std::string> cached_input;
  thread_local Digest key;
  if (cached_input.first == secret_access_key && cached_input.second == scope) return key;
  cached_input = {secret_access_key, scope};
  std::string_view fields = scope;
  key = compute_hmac(as_byte_view("AWS4" + secret_access_key), take_field(fields, '/'));
  while (!fields.empty()) key = compute_hmac(key, take_field(fields, '/'));
  return key;
}

}  // namespace

void sign_s3_request(CurlRequest& request, const Digest& body_hash, const AwsCredentials& credentials,
                     const std::string& region, WallTime now) {
  std::string_view query = std::string_view(request.url).substr(request.url.find("://") + 3);
  const std::string_view host = take_field(query, '/');
  const std::string_view path = take_field(query, '?');
  const std::string timestamp = fmt::format("{:%Y%m%dT%H%M%S}Z", fmt::gmtime(WallTime::clock::to_time_t(now)));
  request.headers.push_back(fmt::format("Host: {}", host));
  request.headers.push_back("x-amz-date: " + timestamp);
  request.headers.push_back("x-amz-content-sha256: " + to_hex(body_hash));
  if (!credentials.session_token.empty())
    request.headers.push_back("x-amz-security-token: " + credentials.session_token);

  std::map<std::string, std::string_view> sorted_headers;
  for (std::string_view header : request.headers) {
    std::string name(take_field(header, ':'));
    for (char& character : name) character = static_cast<char>(std::tolower(character));
    sorted_headers[name] = header.substr(1);
  }
  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : sorted_headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += (header_names.empty() ? "" : ";") + name;
  }
  const std::string canonical_request = fmt::format("{}\n/{}\n{}\n{}\n{}\n{}", request.method, path, query,
                                                    header_lines, header_names, to_hex(body_hash));
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", timestamp.substr(0, timestamp.find('T')), region);
  const std::string statement = fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                                            to_hex(compute_sha256(as_byte_view(canonical_request))));
  const Digest signature = compute_hmac(get_signing_key(credentials.secret_access_key, scope), statement);
  request.headers.push_back(
      fmt::format("Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                  credentials.access_key_id, scope, header_names, to_hex(signature)));
}

}  // namespace crossflow
