// The key and certificate that a command has installed instead of the configured ones (docs/security.md).
#pragma once

#include "daemon/configuration/configuration.hpp"

namespace crossflow {

/// Returns `path`, with the suffix ".rotated" if it names one of `files`, which a rotation must not overwrite.
std::string select_rotated_key_path(const std::string& path, const CredentialFiles& files);

/// Returns the rotated credentials if they replace the configured certificate, and otherwise the configured ones. A
/// certificate that is installed by hand thus overrules every earlier rotation.
Result<std::unique_ptr<Credentials>> load_current_credentials(const NodeConfiguration& configuration);

/// Returns the text of the same credentials.
Result<PemCredentials> read_current_credentials(const NodeConfiguration& configuration);

/// Keeps the rotated key both in operations.rotated_key_file and in the state directory, so that either may be lost.
Result<> replicate_rotated_key(const NodeConfiguration& configuration);

/// Stores a new private key beside operations.rotated_key_file, and returns its public key in PEM.
Result<std::string> create_pending_key(const NodeConfiguration& configuration);

struct RotatedKey {
  std::unique_ptr<Credentials> credentials;
  PemCredentials pem;
  std::string file_contents;  ///< For operations.rotated_key_file.
};

/// Joins the pending key with its certificate. Stores nothing.
Result<RotatedKey> prepare_rotated_key(const NodeConfiguration& configuration, const std::string& certificate_pem);

}  // namespace crossflow
