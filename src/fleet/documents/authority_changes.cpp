#include "fleet/documents/authority_changes.hpp"

#include "base/crypto/sha256.hpp"
#include "base/crypto/x509_credentials.hpp"
#include "fleet/channel/fleet_messages.hpp"
#include "fleet/documents/signed_document.hpp"

namespace crossflow {
namespace {

constexpr int kHashesPerDocument = 110;  // They fit kMaxPolicyDocumentBytes.

Bytes sign_change(const AuthoritySigner& signer, std::uint32_t index, fleet::AuthorityChange change) {
  change.set_index(index);
  fleet::DocumentBody body;
  *body.mutable_authority_change() = std::move(change);
  fleet::SignedDocument document;
  document.set_body(body.SerializeAsString());
  document.set_signature(to_field(signer(as_byte_view(document.body()))));
  return encode_protobuf(document);
}

}  // namespace

bool AuthorityChanges::is_obsolete(const fleet::AuthorityChange& change) const {
  return !change.has_staged_certificate() && change.index() < get_verifier().get_authorities()->retired_count;
}

Result<> AuthorityChanges::merge_change(const fleet::SignedDocument& document, const fleet::AuthorityChange& change) {
  const std::shared_ptr<const AuthorityChain> previous = get_verifier().get_authorities();
  const std::uint32_t index = change.index();
  if (!previous || index == 0 || change.step_case() == fleet::AuthorityChange::STEP_NOT_SET || is_obsolete(change))
    return make_error(ErrorCode::InvalidArgument, "the change for CA number {} is unknown or obsolete", index);
  AuthorityChain chain = *previous;
  const auto verify_signer = [&](std::size_t signer_index) {
    return chain.verify_change(signer_index, as_byte_view(document.body()), as_byte_view(document.signature()));
  };
  if (change.has_staged_certificate()) {
    const ByteView certificate = as_byte_view(change.staged_certificate());
    if (index == chain.certificates.size()) RETURN_IF_ERROR(chain.add_successor(certificate));
    if (!verify_signer(index)) RETURN_IF_ERROR(verify_signer(index - 1));
    if (index == chain.certificates.size() || !std::ranges::equal(chain.certificates[index], certificate) ||
        !staged_indices_.insert(index).second) {
      return make_error(ErrorCode::Conflict, "the CA already has another successor; this node's newest CA is {:016x}",
                        chain.get_status().newest_id);
    }
  } else {
    RETURN_IF_ERROR(verify_signer(index));
    chain.current_index = std::max(chain.current_index, index);
    if (change.has_retirement()) RETURN_IF_ERROR(merge_retirement(change, chain));
  }
  if (chain == *previous) return {};
  verifier_ = make_signature_verifier(chain);
  ++version_;
  return {};
}

Result<> AuthorityChanges::merge_retirement(const fleet::AuthorityChange& change, AuthorityChain& chain) {
  std::set<Digest>& list = partial_lists_[{change.index(), change.retirement().list_hash()}];
  for (const std::string& field : change.retirement().kept_hashes()) {
    ASSIGN_OR_RETURN(const Digest hash, to_digest(as_byte_view(field)));
    list.insert(hash);
  }
  if (list.size() < change.retirement().list_size()) return {};
  // The lists of one CA add up, so that a repeated retirement can keep a certificate that the first has omitted.
  if (std::exchange(chain.retired_count, change.index()) < change.index()) chain.kept_hashes.clear();
  chain.kept_hashes.insert(list.begin(), list.end());
  partial_lists_.erase({change.index(), change.retirement().list_hash()});
  return {};
}

Bytes sign_staging(const AuthoritySigner& signer, std::uint32_t index, ByteView certificate) {
  fleet::AuthorityChange change;
  change.set_staged_certificate(to_field(certificate));
  return sign_change(signer, index, change);
}

Bytes sign_switch(const AuthoritySigner& signer, std::uint32_t index) {
  fleet::AuthorityChange change;
  change.set_is_switch(true);
  return sign_change(signer, index, change);
}

std::vector<Bytes> sign_retirement(const AuthoritySigner& signer, std::uint32_t index,
                                   const std::set<Digest>& kept_hashes) {
  Sha256 list_hash;
  for (const Digest& hash : kept_hashes) list_hash.update(hash);
  fleet::AuthorityChange change;
  fleet::AuthorityChange::Retirement& part = *change.mutable_retirement();
  part.set_list_hash(compute_short_hash(list_hash.finish()));
  part.set_list_size(static_cast<std::uint32_t>(kept_hashes.size()));
  std::vector<Bytes> documents;
  for (const Digest& hash : kept_hashes) {
    part.add_kept_hashes(to_field(hash));
    if (part.kept_hashes_size() < kHashesPerDocument && hash != *kept_hashes.rbegin()) continue;
    documents.push_back(sign_change(signer, index, change));
    part.clear_kept_hashes();
  }
  return documents;
}

}  // namespace crossflow
