// The key for which a satellite of a new fleet encrypts its streams until it has learned the ground's rotating keys. It
// is a line after the PEM text of ca.crt, and of each ground node's private key. PEM readers ignore such lines.
#pragma once

#include <optional>

#include "base/crypto/stream_keys.hpp"

namespace crossflow {

struct InstallationKey {
  std::optional<StreamPublicKey> public_key;    ///< A CA of version 0.3.0 has none.
  std::optional<StreamPrivateKey> private_key;  ///< Only a ground node has it.
};

/// Returns one line, with its newline. `key` is the public or the private key.
std::string format_installation_key(ByteView key);
/// Fails with InvalidArgument if a line is malformed, or if the two keys do not match.
Result<InstallationKey> parse_installation_key(const std::string& ca_certificate_pem,
                                               const std::string& private_key_pem);

}  // namespace crossflow
