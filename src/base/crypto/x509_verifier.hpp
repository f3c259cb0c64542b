// Checks certificates and signatures against the operator's CA. Internal to this module.
#pragma once

#include <map>
#include <mutex>

#include "base/crypto/certificate_subject.hpp"
#include "base/crypto/openssl_objects.hpp"

namespace crossflow {

/// Keeps a handshake flight within its piece limit.
inline constexpr std::size_t kMaxCertificateBytes = 2048;

Result<OpensslPointer<X509>> parse_certificate_der(ByteView certificate);
/// The name is the common name, the role is the organizational unit, and the ID is the serial number.
Result<CertificateSubject> read_certificate_subject(const X509& certificate);
/// Returns the digest that is signed: the SHA-256 of 64 spaces, a label for `purpose`, a zero byte, and `message`.
Digest compute_signed_digest(SignaturePurpose purpose, ByteView message);

/// Thread-safe. Knows nothing of roles and revocations.
class X509Verifier {
 public:
  explicit X509Verifier(X509& ca_certificate);

  /// Ignores validity periods: a satellite with a wrong clock could otherwise never be reached to correct it.
  Result<CertificateSubject> verify_certificate(X509& certificate) const;
  Result<CertificateSubject> verify_signature(SignaturePurpose purpose, ByteView message, ByteView signature,
                                              ByteView certificate) const;

  struct Signer {
    CertificateSubject subject;
    std::shared_ptr<EVP_PKEY> public_key;
  };

  /// Verifies a DER certificate.
  Result<Signer> get_signer(ByteView certificate) const;

 private:
  OpensslPointer<X509_STORE> store_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, Signer, std::less<>> signer_cache_;  // Keyed by DER certificate.
};

}  // namespace crossflow
