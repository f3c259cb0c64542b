#include "base/crypto/installation_key.hpp"

#include <sstream>

namespace crossflow {
namespace {

constexpr std::string_view kLabel = "Installation-Key:";

template <typename Key>
Result<std::optional<Key>> find_key(const std::string& pem) {
  std::istringstream words(pem);
  for (std::string word; words >> word;) {
    if (word != kLabel) continue;
    words >> word;
    if (const Result<Digest> key = parse_hex(word).and_then(to_digest)) return Key{*key};
    return make_error(ErrorCode::InvalidArgument, "'{}' must be followed by 64 hexadecimal digits", kLabel);
  }
  return std::nullopt;
}

}  // namespace

std::string format_installation_key(ByteView key) { return fmt::format("{} {}\n", kLabel, to_hex(key)); }

Result<InstallationKey> parse_installation_key(const std::string& ca_certificate_pem,
                                               const std::string& private_key_pem) {
  InstallationKey key;
  ASSIGN_OR_RETURN(key.public_key, find_key<StreamPublicKey>(ca_certificate_pem));
  ASSIGN_OR_RETURN(key.private_key, find_key<StreamPrivateKey>(private_key_pem));
  if (key.public_key && !encapsulate_stream_secret({}, *key.public_key))
    return make_error(ErrorCode::InvalidArgument, "the CA file's '{}' is no valid X25519 key", kLabel);
  if (key.public_key && key.private_key && derive_public_key(*key.private_key) != *key.public_key)
    return make_error(ErrorCode::InvalidArgument, "the '{}' lines of the CA file and the key do not match", kLabel);
  return key;
}

}  // namespace crossflow
