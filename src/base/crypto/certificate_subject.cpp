#include "base/crypto/certificate_subject.hpp"

#include <algorithm>

#include "base/core/enum_names.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxNameLength = 64;  // X.509's limit for a common name.
constexpr std::string_view kOperatorRoleName = "operator";

bool is_ascii_alphanumeric(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9');
}

Result<NodeIdentity> check_not_revoked(const NodeIdentity& identity, const SignatureVerifier& verifier) {
  if (verifier.is_revoked(identity.id)) {
    return make_error(ErrorCode::Unauthenticated, "the certificate of {} (ID {}) is revoked", identity.name,
                      identity.id);
  }
  return identity;
}

}  // namespace

std::string_view get_role_name(const CertificateSubject& subject) {
  return subject.is_operator ? kOperatorRoleName : to_string(subject.identity.role);
}

Result<CertificateSubject> make_certificate_subject(NodeId id, std::string_view role_name, std::string_view name) {
  const std::string_view names[] = {to_string(Role::Satellite), to_string(Role::Station), to_string(Role::Ground),
                                    kOperatorRoleName};
  ASSIGN_OR_RETURN(const std::size_t index, find_name_index("role", names, role_name));
  const bool is_operator = names[index] == kOperatorRoleName;
  return CertificateSubject{{id, is_operator ? Role::Ground : static_cast<Role>(index), std::string(name)},
                            is_operator};
}

Result<> check_subject_name(std::string_view name) {
  const bool has_valid_characters = std::ranges::all_of(name, [](char character) {
    return is_ascii_alphanumeric(character) || character == '.' || character == '_' || character == '-';
  });
  if (name.empty() || name.size() > kMaxNameLength || !has_valid_characters || !is_ascii_alphanumeric(name.front())) {
    return make_error(ErrorCode::InvalidArgument,
                      "name {:?} must have 1 to {} ASCII letters, digits, '.', '_' or '-', and start with a letter or "
                      "digit",
                      name.substr(0, 2 * kMaxNameLength), kMaxNameLength);
  }
  return {};
}

Result<NodeIdentity> authorize_peer(const CertificateSubject& subject, const SignatureVerifier& verifier) {
  if (subject.is_operator) {
    return make_error(ErrorCode::Unauthenticated, "{} has an operator certificate, expected a node certificate",
                      subject.identity.name);
  }
  return check_not_revoked(subject.identity, verifier);
}

Result<NodeIdentity> authorize_signer(const CertificateSubject& subject, SignaturePurpose purpose,
                                      const SignatureVerifier& verifier) {
  const bool is_satellite = purpose == SignaturePurpose::CommandResult || purpose == SignaturePurpose::Acceptances;
  const Role node_role = is_satellite ? Role::Satellite : Role::Ground;
  const std::string_view expected_role =
      purpose == SignaturePurpose::FleetDocument ? kOperatorRoleName : to_string(node_role);
  if (get_role_name(subject) != expected_role) {
    return make_error(ErrorCode::Unauthenticated, "signer {} has role {}, expected {}", subject.identity.name,
                      get_role_name(subject), expected_role);
  }
  return check_not_revoked(subject.identity, verifier);
}

}  // namespace crossflow
