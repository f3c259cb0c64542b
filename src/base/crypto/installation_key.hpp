// The key for which a satellite of a new fleet encrypts its streams until it has learned the ground's rotating keys. It
// is a line after the PEM text of ca.crt, and of each ground node's private key. PEM readers ignore such lines.
// The revocation of a ground node appends a newer one.
#pragma once

#include <optional>

#include "base/crypto/stream_keys.hpp"

namespace crossflow {

struct InstallationKeys {
  std::optional<StreamPublicKey> newest_public_key;  ///< A CA of version 0.3.0 has none.
  StreamPrivateKeys private_keys;                    ///< Only the CA and the ground nodes have any.

  /// Also true if there is no public key.
  [[nodiscard]] bool has_newest_private_key() const {
    return !newest_public_key || private_keys.contains(*newest_public_key);
  }
  [[nodiscard]] std::string format_public_line() const;
  [[nodiscard]] std::string format_private_lines() const;
};

InstallationKeys generate_installation_key();
/// Returns the same key for the same CA key, so that an interrupted command can be repeated.
InstallationKeys derive_installation_key(std::string_view ca_private_key_pem);
/// Fails with InvalidArgument if a line is malformed, or if both files have lines and none of them match.
Result<InstallationKeys> parse_installation_keys(const std::string& ca_certificate_pem,
                                                 const std::string& private_key_pem);

}  // namespace crossflow
