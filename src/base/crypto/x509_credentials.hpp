// Credentials from P-256 certificates of the operator's CA.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/crypto/credentials.hpp"

namespace crossflow {

struct PemCredentials {
  std::string ca_certificate;
  std::string certificate;
  std::string private_key;
};

struct CredentialFiles {
  std::filesystem::path ca_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

/// Fails unless the CA issued the certificate and the private key matches it. Applies the revocations in the CA's text
/// (revocation_list.hpp).
Result<std::unique_ptr<Credentials>> make_credentials(const PemCredentials& pem);
/// As make_credentials(). Also refuses a private key file that all users can access.
Result<std::unique_ptr<Credentials>> load_credentials(const CredentialFiles& files);
/// For programs that check receipts and have no key. Applies no revocations, because earlier signatures stay valid.
std::unique_ptr<SignatureVerifier> make_signature_verifier(const AuthorityChain& chain);
/// Returns the subject and the form that Credentials::get_certificate() has. Does not verify the issuer.
Result<std::pair<NodeIdentity, Bytes>> load_peer_certificate(const std::filesystem::path& path);
/// Returns the subject of a result of Credentials::get_certificate(). Does not verify the issuer.
Result<NodeIdentity> read_certificate_identity(ByteView certificate);

}  // namespace crossflow
