// The operator's CA, in memory. KeyDirectory keeps one in files.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/crypto/certificate_subject.hpp"
#include "base/crypto/x509_credentials.hpp"

namespace crossflow {

class CertificateAuthority {
 public:
  static CertificateAuthority create();
  static Result<CertificateAuthority> parse(std::string_view certificate_pem, std::string_view private_key_pem);

  /// Generates a key and its certificate. The caller keeps the IDs unique. Fails if check_subject_name() does.
  [[nodiscard]] Result<PemCredentials> issue_credentials(const CertificateSubject& subject) const;
  /// Returns the PEM certificate for a key that its holder has generated.
  [[nodiscard]] Result<std::string> issue_certificate(const CertificateSubject& subject,
                                                      std::string_view public_key_pem) const;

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
