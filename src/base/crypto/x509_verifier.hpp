// Checks certificates and signatures against the operator's CA. Internal to this module.
#pragma once

#include <map>
#include <mutex>

#include "base/crypto/authority_chain.hpp"
#include "base/crypto/certificate_subject.hpp"
#include "base/crypto/openssl_objects.hpp"

namespace crossflow {

/// Keeps a handshake flight within its piece limit.
inline constexpr std::size_t kMaxCertificateBytes = 2048;

Result<OpensslPointer<X509>> parse_certificate_der(ByteView certificate);
/// The name is the common name, the role is the organizational unit, and the ID is the serial number.
Result<CertificateSubject> read_certificate_subject(const X509& certificate);
/// Signs the SHA-256 of 64 spaces, a label for `purpose`, a zero byte, and `message`.
Bytes sign_message(EVP_PKEY& private_key, SignaturePurpose purpose, ByteView message);
bool is_signature_valid(EVP_PKEY& public_key, SignaturePurpose purpose, ByteView message, ByteView signature);

/// Thread-safe. Knows nothing of roles and revocations.
class X509Verifier {
 public:
  explicit X509Verifier(AuthorityChain chain);

  [[nodiscard]] const AuthorityChain& get_chain() const { return chain_; }
  Result<CertificateSubject> verify_signature(SignaturePurpose purpose, ByteView message, ByteView signature,
                                              ByteView certificate) const;

  struct Signer {
    CertificateSubject subject;
    std::shared_ptr<EVP_PKEY> public_key;
    std::size_t issuer_index = 0;
  };

  /// Verifies a DER certificate. Ignores validity periods: a satellite with a wrong clock could otherwise never be
  /// reached to correct it.
  Result<Signer> get_signer(ByteView certificate) const;
  [[nodiscard]] bool is_retired(ByteView certificate) const;

 private:
  Result<std::size_t> find_issuer(X509& certificate) const;

  const AuthorityChain chain_;
  std::vector<OpensslPointer<X509_STORE>> stores_;  // One for each CA.
  mutable std::mutex mutex_;
  mutable std::map<std::string, Signer, std::less<>> signer_cache_;  // Keyed by DER certificate.
};

}  // namespace crossflow
