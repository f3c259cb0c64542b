// The operator's CA, in memory. KeyDirectory keeps one in files.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/crypto/authority_chain.hpp"
#include "base/crypto/certificate_subject.hpp"
#include "base/crypto/x509_credentials.hpp"

namespace crossflow {

class CertificateAuthority {
 public:
  static CertificateAuthority create();
  /// `certificate_pem` is the text of ca.crt, and `private_key_pem` the key of its current CA.
  static Result<CertificateAuthority> parse(std::string_view certificate_pem, std::string_view private_key_pem);

  /// Generates a key and its certificate. The caller keeps the IDs unique. Fails if check_subject_name() does.
  [[nodiscard]] Result<PemCredentials> issue_credentials(const CertificateSubject& subject) const;
  /// Returns the PEM certificate for a key that its holder has generated, then those of the first CA's successors.
  [[nodiscard]] Result<std::string> issue_certificate(const CertificateSubject& subject,
                                                      std::string_view public_key_pem) const;

  /// Returns operator credentials with kRevocationSignerId, which exist only in memory.
  [[nodiscard]] Result<std::unique_ptr<Credentials>> issue_revocation_signer() const;
  /// Returns the PEM key and certificate of a new CA, which this one has signed, and the installation keys.
  [[nodiscard]] std::string create_successor() const;
  [[nodiscard]] Bytes sign_change(ByteView message) const;
  [[nodiscard]] const AuthorityChain& get_chain() const;

  /// Returns the lines that follow the private key of `subject` in its file, if any (installation_key.hpp).
  [[nodiscard]] std::string get_key_suffix(const CertificateSubject& subject) const;
  [[nodiscard]] std::string get_certificate_pem() const;
  [[nodiscard]] std::string get_private_key_pem() const;

 private:
  struct State;
  explicit CertificateAuthority(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

}  // namespace crossflow
