// What a certificate states about its holder, and what that permits.
#pragma once

#include <string_view>

#include "base/crypto/credentials.hpp"

namespace crossflow {

/// The ID of the operator certificates that sign revocations. The CA issues one for each revocation and never stores
/// its key, so a stolen operator key can revoke nothing, and revocations cannot cancel one another.
inline constexpr NodeId kRevocationSignerId = 0xffff'ffff;

struct CertificateSubject {
  NodeIdentity identity;
  /// An operator signs fleet documents and is not a node. Its `identity.role` is Role::Ground.
  bool is_operator = false;

  bool operator==(const CertificateSubject&) const = default;
};

/// Returns "operator" or the name of the node's role.
std::string_view get_role_name(const CertificateSubject& subject);
/// The inverse of get_role_name(). Ignores the letter case of `role_name`.
Result<CertificateSubject> make_certificate_subject(NodeId id, std::string_view role_name, std::string_view name);
/// A name has 1 to 64 ASCII letters, digits, '.', '_' or '-', and starts with a letter or digit.
Result<> check_subject_name(std::string_view name);

/// The rules for a subject whose certificate the CA issued. `verifier` supplies the revocations.
Result<NodeIdentity> authorize_peer(const CertificateSubject& subject, const SignatureVerifier& verifier);
Result<NodeIdentity> authorize_signer(const CertificateSubject& subject, SignaturePurpose purpose,
                                      const SignatureVerifier& verifier);

}  // namespace crossflow
