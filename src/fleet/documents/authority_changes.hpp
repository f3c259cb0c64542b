// The documents that replace the CA: stage, switch and retire (journal/authority-replacement.md).
#pragma once

#include <functional>
#include <map>

#include "base/crypto/authority_chain.hpp"

namespace crossflow {

namespace fleet {
class AuthorityChange;
class SignedDocument;
}  // namespace fleet

/// Derives the trusted CAs from the configured ones and the changes. A CA has one successor: the first that is staged.
class AuthorityChanges {
 public:
  /// `verifier` must outlive this object and its copies.
  explicit AuthorityChanges(const SignatureVerifier& verifier) : configured_verifier_(&verifier) {}

  /// `change` is the content of `document`. Fails if the step is not authentic, or if its CA is not staged.
  Result<> merge_change(const fleet::SignedDocument& document, const fleet::AuthorityChange& change);
  /// True if a later retirement has made `change` needless.
  [[nodiscard]] bool is_obsolete(const fleet::AuthorityChange& change) const;

  /// Once a change is merged, the result knows no revocations.
  [[nodiscard]] const SignatureVerifier& get_verifier() const { return verifier_ ? *verifier_ : *configured_verifier_; }
  /// Increases whenever the verifier's CAs change.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }

 private:
  Result<> merge_retirement(const fleet::AuthorityChange& change, AuthorityChain& chain);

  const SignatureVerifier* configured_verifier_;
  std::shared_ptr<const SignatureVerifier> verifier_;
  std::uint64_t version_ = 0;
  std::set<std::uint32_t> staged_indices_;
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::set<Digest>> partial_lists_;  // By CA index and list hash.
};

/// Signs with a CA's key for SignaturePurpose::AuthorityChange.
using AuthoritySigner = std::function<Bytes(ByteView message)>;

/// In these, `index` is that of the new CA, which signs them. Its predecessor can also sign the first.
Bytes sign_staging(const AuthoritySigner& signer, std::uint32_t index, ByteView certificate);
Bytes sign_switch(const AuthoritySigner& signer, std::uint32_t index);
/// A node retires the earlier CAs once it has all of these documents. `kept_hashes` is not empty.
std::vector<Bytes> sign_retirement(const AuthoritySigner& signer, std::uint32_t index,
                                   const std::set<Digest>& kept_hashes);

}  // namespace crossflow
