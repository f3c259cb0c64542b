#include "operations/policy_log.hpp"

#include "operations/command_log.hpp"
#include "wire/protobuf_bytes.hpp"

namespace crossflow {

Result<std::vector<Bytes>> log_policy_documents(StoreBackend& backend, PolicyReplica replica,
                                                std::span<const Bytes> documents, std::uint64_t nonce) {
  CommandLog log("commands/policy.1");
  std::vector<Bytes> earlier_documents;
  for (std::optional<operations::LogEntry> entry;;) {
    ASSIGN_OR_RETURN(const LogUpdate update, log.exchange_entries(backend, entry));
    if (entry && update.has_appended) return earlier_documents;
    for (const operations::LogEntry& earlier : update.entries) {
      if (!earlier.is_snapshot()) continue;
      ASSIGN_OR_RETURN(earlier_documents, decode_document_list(as_byte_view(earlier.policy_documents())));
    }
    // The signer of a document may have been revoked since.
    for (const Bytes& document : earlier_documents) std::ignore = replica.merge_document(document);
    PolicyReplica changed = replica;
    if (!changed.publish_documents(documents)) return earlier_documents;
    entry.emplace().set_nonce(nonce);
    entry->set_is_snapshot(true);
    entry->set_policy_documents(to_field(changed.encode_documents()));
  }
}

}  // namespace crossflow
