// Orders the policy changes of all ground nodes through the catalog.
#pragma once

#include "fleet/documents/policy_replica.hpp"
#include "fleet/operations/command_log.hpp"

namespace crossflow {

/// One reader's position in the log, each of whose entries has all documents. Calls block, and must not overlap.
class PolicyLog {
 public:
  /// Returns the log's documents, or none if it has not changed since the last call.
  Result<std::vector<Bytes>> read_documents(RecordStore& store);

  struct Decision {
    Result<> acceptance;           ///< The reason for a refusal.
    std::vector<Bytes> documents;  ///< Those that the log has afterwards.
  };
  /// Appends `documents`, unless PolicyReplica::publish_documents() refuses them after `replica` has merged the log, or
  /// a revocation among them would remove a setting that is in effect. A setting that a revocation has voided without
  /// the log stays in it until its field is changed.
  static Result<Decision> append_documents(RecordStore& store, PolicyReplica replica, std::span<const Bytes> documents,
                                           std::uint64_t nonce);

 private:
  CommandLog log_{"commands/policy.1"};
};

}  // namespace crossflow
