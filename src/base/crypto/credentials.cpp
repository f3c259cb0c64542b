#include "base/crypto/credentials.hpp"

namespace crossflow {

void SignatureVerifier::add_revoked(NodeId id) {
  const std::lock_guard lock(revoked_mutex_);
  revoked_ids_.insert(id);
}

bool SignatureVerifier::is_revoked(NodeId id) const {
  const std::lock_guard lock(revoked_mutex_);
  return revoked_ids_.contains(id);
}

}  // namespace crossflow
