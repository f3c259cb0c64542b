#include "fleet/authority/certificate_authority.hpp"

#include <openssl/x509v3.h>

#include "base/crypto/installation_key.hpp"
#include "base/crypto/key_generation.hpp"
#include "base/crypto/openssl_objects.hpp"
#include "base/crypto/secure_random.hpp"
#include "base/crypto/x509_verifier.hpp"

namespace crossflow {
namespace {

constexpr const char* kNoExpirationTime = "99991231235959Z";  // RFC 5280, section 4.1.2.5.
constexpr std::uint64_t kAuthoritySerialNumber = 1ULL << 32;  // Above every NodeId.

void add_name_entry(X509& certificate, int attribute, std::string_view text) {
  CROSSFLOW_CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), attribute, MBSTRING_ASC,
                                             as_byte_view(text).data(), static_cast<int>(text.size()), -1, 0) == 1);
}

void add_extension(X509& certificate, int type, const char* value) {
  const auto extension = own_object(X509V3_EXT_conf_nid(nullptr, nullptr, type, value));
  CROSSFLOW_CHECK(X509_add_ext(&certificate, extension.get(), -1) == 1);
}

OpensslPointer<X509> make_unsigned_certificate(std::uint64_t serial_number, std::string_view name, EVP_PKEY& key) {
  auto certificate = own_object(X509_new());
  CROSSFLOW_CHECK(X509_set_version(certificate.get(), X509_VERSION_3) == 1);
  CROSSFLOW_CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), serial_number) == 1);
  CROSSFLOW_CHECK(X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0) != nullptr);
  CROSSFLOW_CHECK(ASN1_TIME_set_string(X509_getm_notAfter(certificate.get()), kNoExpirationTime) == 1);
  CROSSFLOW_CHECK(X509_set_pubkey(certificate.get(), &key) == 1);
  add_name_entry(*certificate, NID_commonName, name);
  return certificate;
}

void sign_certificate(X509& certificate, const X509& issuer, EVP_PKEY& issuer_key) {
  CROSSFLOW_CHECK(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1);
  CROSSFLOW_CHECK(X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0);
}

OpensslPointer<X509> make_unsigned_authority(EVP_PKEY& key) {
  std::array<std::uint8_t, 4> name_suffix;  // Lets an operator tell two CAs apart.
  fill_secure_random(name_suffix);
  auto certificate = make_unsigned_certificate(kAuthoritySerialNumber, "Crossflow CA " + to_hex(name_suffix), key);
  add_extension(*certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*certificate, NID_key_usage, "critical,keyCertSign");
  return certificate;
}

}  // namespace

struct CertificateAuthority::State {
  AuthorityChain chain;
  OpensslPointer<X509> certificate;  // That of the current CA.
  OpensslPointer<EVP_PKEY> private_key;
  InstallationKeys installation_keys;
};

CertificateAuthority CertificateAuthority::create() {
  auto key = generate_key();
  auto certificate = make_unsigned_authority(*key);
  sign_certificate(*certificate, *certificate, *key);
  return CertificateAuthority(std::make_shared<State>(State{
      {{encode_certificate(*certificate)}}, std::move(certificate), std::move(key), generate_installation_key()}));
}

std::string CertificateAuthority::create_successor() const {
  const auto key = generate_key();
  const auto certificate = make_unsigned_authority(*key);
  sign_certificate(*certificate, *state_->certificate, *state_->private_key);
  return format_private_key_pem(*key) + format_certificate_pem(*certificate) +
         state_->installation_keys.format_private_lines();
}

Bytes CertificateAuthority::sign_change(ByteView message) const {
  return sign_message(*state_->private_key, SignaturePurpose::AuthorityChange, message);
}

const AuthorityChain& CertificateAuthority::get_chain() const { return state_->chain; }

Result<CertificateAuthority> CertificateAuthority::parse(std::string_view certificate_pem,
                                                         std::string_view private_key_pem) {
  ASSIGN_OR_RETURN(AuthorityChain chain, parse_authority_chain(std::string(certificate_pem)));
  ASSIGN_OR_RETURN(auto certificate, parse_certificate_der(chain.certificates[chain.current_index]));
  ASSIGN_OR_RETURN(auto key, parse_private_key_pem(private_key_pem));
  RETURN_IF_ERROR(check_key_pair(*certificate, *key));
  if (X509_check_ca(certificate.get()) == 0) {
    return make_error(ErrorCode::InvalidArgument, "the certificate is not a CA certificate");
  }
  ASSIGN_OR_RETURN(const InstallationKeys installation_keys,
                   parse_installation_keys(std::string(certificate_pem), std::string(private_key_pem)));
  if (installation_keys.newest_public_key ? !installation_keys.has_newest_private_key()
                                          : !installation_keys.private_keys.empty())
    return make_error(ErrorCode::InvalidArgument,
                      "one of the CA's two files lacks an 'Installation-Key:' line of the other; a ground node's "
                      "key also has the lines of the CA's key");
  return CertificateAuthority(
      std::make_shared<State>(State{std::move(chain), std::move(certificate), std::move(key), installation_keys}));
}

Result<PemCredentials> CertificateAuthority::issue_credentials(const CertificateSubject& subject) const {
  PemKeyPair key = generate_key_pair();
  ASSIGN_OR_RETURN(std::string certificate, issue_certificate(subject, key.public_key));
  return PemCredentials{get_certificate_pem(), std::move(certificate), key.private_key + get_key_suffix(subject)};
}

Result<std::string> CertificateAuthority::issue_certificate(const CertificateSubject& subject,
                                                            std::string_view public_key_pem) const {
  RETURN_IF_ERROR(check_subject_name(subject.identity.name));
  ASSIGN_OR_RETURN(const auto key, parse_public_key_pem(public_key_pem));
  const auto certificate = make_unsigned_certificate(subject.identity.id, subject.identity.name, *key);
  add_name_entry(*certificate, NID_organizationalUnitName, get_role_name(subject));
  add_extension(*certificate, NID_key_usage, "critical,digitalSignature");
  sign_certificate(*certificate, *state_->certificate, *state_->private_key);
  const std::vector<Bytes>& authorities = state_->chain.certificates;
  const AuthorityChain issuers{{authorities.begin(), authorities.begin() + state_->chain.current_index + 1}};
  return format_certificate_pem(*certificate) + issuers.format_additions({{authorities.front()}});
}

Result<std::unique_ptr<Credentials>> CertificateAuthority::issue_revocation_signer() const {
  return issue_credentials({{kRevocationSignerId, Role::Ground, "ca"}, /*is_operator=*/true})
      .and_then(make_credentials);
}

std::string CertificateAuthority::get_key_suffix(const CertificateSubject& subject) const {
  const bool is_ground_node = subject.identity.role == Role::Ground && !subject.is_operator;
  return is_ground_node ? state_->installation_keys.format_private_lines() : "";
}

std::string CertificateAuthority::get_certificate_pem() const {
  return state_->chain.format_additions({}) + state_->installation_keys.format_public_line();
}

std::string CertificateAuthority::get_private_key_pem() const {
  return format_private_key_pem(*state_->private_key) + state_->installation_keys.format_private_lines();
}

}  // namespace crossflow
