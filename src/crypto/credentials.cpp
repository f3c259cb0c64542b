#include "crypto/credentials.hpp"

namespace crossflow {

void SignatureVerifier::set_revoked(std::set<NodeId> revoked_ids) {
  const std::lock_guard lock(revoked_mutex_);
  revoked_ids_ = std::move(revoked_ids);
}

bool SignatureVerifier::is_revoked(NodeId id) const {
  const std::lock_guard lock(revoked_mutex_);
  return revoked_ids_.contains(id);
}

}  // namespace crossflow
