#include "base/crypto/installation_key.hpp"

#include <algorithm>
#include <sstream>

#include "base/crypto/key_update.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kLabel = "Installation-Key:";

template <typename Key>
Result<std::vector<Key>> list_keys(const std::string& pem) {
  std::vector<Key> keys;
  std::istringstream words(pem);
  for (std::string word; words >> word;) {
    if (word != kLabel) continue;
    words >> word;
    const Result<Digest> key = parse_hex(word).and_then(to_digest);
    if (!key) return make_error(ErrorCode::InvalidArgument, "'{}' must be followed by 64 hexadecimal digits", kLabel);
    keys.push_back({*key});
  }
  return keys;
}

std::string format_line(ByteView key) { return fmt::format("{} {}\n", kLabel, to_hex(key)); }

}  // namespace

std::string InstallationKeys::format_public_line() const {
  return newest_public_key ? format_line(*newest_public_key) : "";
}

std::string InstallationKeys::format_private_lines() const {
  std::string lines;
  // The newest comes last.
  for (const auto& [public_key, private_key] : private_keys)
    lines.insert(public_key == newest_public_key ? lines.size() : 0, format_line(private_key));
  return lines;
}

InstallationKeys generate_installation_key() {
  StreamPrivateKey private_key{};
  fill_secure_random(private_key);
  const StreamPublicKey public_key = derive_public_key(private_key);
  return {public_key, {{public_key, private_key}}};
}

InstallationKeys derive_installation_key(std::string_view ca_private_key_pem) {
  StreamPrivateKey private_key{};
  const std::string_view pem = ca_private_key_pem.substr(0, ca_private_key_pem.find(kLabel));
  expand_label(compute_sha256(as_byte_view(pem)), "installation key", private_key);
  const StreamPublicKey public_key = derive_public_key(private_key);
  return {public_key, {{public_key, private_key}}};
}

Result<InstallationKeys> parse_installation_keys(const std::string& ca_certificate_pem,
                                                 const std::string& private_key_pem) {
  ASSIGN_OR_RETURN(const auto public_keys, list_keys<StreamPublicKey>(ca_certificate_pem));
  ASSIGN_OR_RETURN(const auto private_keys, list_keys<StreamPrivateKey>(private_key_pem));
  InstallationKeys keys;
  for (const StreamPrivateKey& key : private_keys) keys.private_keys[derive_public_key(key)] = key;
  if (public_keys.empty()) return keys;
  keys.newest_public_key = public_keys.back();
  if (!encapsulate_stream_secret({}, public_keys.back()))
    return make_error(ErrorCode::InvalidArgument, "the CA file's '{}' is no valid X25519 key", kLabel);
  const auto has_private_key = [&](const StreamPublicKey& key) { return keys.private_keys.contains(key); };
  if (!private_keys.empty() && std::ranges::none_of(public_keys, has_private_key))
    return make_error(ErrorCode::InvalidArgument, "the '{}' lines of the CA file and the key do not match", kLabel);
  return keys;
}

}  // namespace crossflow
