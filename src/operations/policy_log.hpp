// Orders the policy changes of all ground nodes through the delivery store.
#pragma once

#include "fleet_documents/policy_replica.hpp"

namespace crossflow {

class StoreBackend;

/// Blocks. Appends `documents` to the log, unless PolicyReplica::publish_documents() refuses them after `replica` has
/// merged the log. Returns the log's earlier documents. A node that merges those first reaches the same decision.
Result<std::vector<Bytes>> log_policy_documents(StoreBackend& backend, PolicyReplica replica,
                                                std::span<const Bytes> documents, std::uint64_t nonce);

}  // namespace crossflow
