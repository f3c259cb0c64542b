#include "fleet/documents/policy_exchange.hpp"

#include "fleet/channel/fleet_messages.hpp"

namespace crossflow {
namespace {

/// Above the bytes that a plan transfer queues, so that a document never waits for that queue to drain.
constexpr std::size_t kMaxQueuedBytes = 32 << 10;
constexpr std::size_t kDocumentBatchBytes = 8 << 10;

}  // namespace

void PolicyExchange::handle_session_change(PortIndex port, bool is_up) {
  neighbors_.erase(port);
  if (is_up)
    neighbors_[port] = {.needs_hash = replica_.get_hash() != 0,
                        .next_sequence_number = replica_.get_next_sequence_number()};
}

void PolicyExchange::handle_hash(PortIndex port, std::uint64_t hash) {
  if (hash != replica_.get_hash()) neighbors_.at(port).needs_inventory = true;
}

void PolicyExchange::handle_inventory(PortIndex port, const fleet::PolicyInventory& inventory) {
  Neighbor& neighbor = neighbors_.at(port);
  neighbor.next_sequence_number = 0;
  neighbor.known_ids = {inventory.document_ids().begin(), inventory.document_ids().end()};
}

Result<> PolicyExchange::handle_documents(PortIndex port, const fleet::DocumentList& list) {
  Result<> result;
  std::set<std::uint64_t>& known_ids = neighbors_.at(port).known_ids;
  for (const std::string& document : list.documents()) {
    const std::size_t document_count = replica_.get_documents().size();
    const std::size_t revocation_count = replica_.get_revocations().size();
    const std::uint64_t authority_version = replica_.get_authority_changes().get_version();
    const Result<bool> is_new = replica_.merge_document(as_byte_view(document));
    // This node may have refused documents of a new CA, and those of a retired one may have displaced others.
    if (replica_.get_authority_changes().get_version() != authority_version) neighbors_.at(port).needs_inventory = true;
    // The settings that a revocation has removed may have displaced others, which the neighbor must send again.
    if (replica_.get_revocations().size() > revocation_count && replica_.get_documents().size() <= document_count)
      neighbors_.at(port).needs_inventory = true;
    if (!is_new) {
      result = tl::make_unexpected(is_new.error());
    } else if (*is_new && known_ids.size() < kMaxPolicyDocumentCount) {
      known_ids.insert(replica_.get_documents().rbegin()->second.id);
    }
  }
  return result;
}

void PolicyExchange::send_messages(TimePoint now) {
  for (auto& [port, neighbor] : neighbors_) {
    send_documents(port, neighbor, now);
    send_summaries(port, neighbor, now);
  }
}

void PolicyExchange::send_summaries(PortIndex port, Neighbor& neighbor, TimePoint now) {
  if (neighbor.needs_hash) {
    fleet::Message message;
    message.set_policy_hash(replica_.get_hash());
    neighbor.needs_hash = !transport_.send_fleet_message(port, encode_protobuf(message), now);
  }
  if (neighbor.needs_inventory && transport_.get_queued_fleet_bytes(port) < kMaxQueuedBytes) {
    fleet::Message message;
    auto& ids = *message.mutable_policy_inventory()->mutable_document_ids();
    for (const auto& [sequence_number, document] : replica_.get_documents()) ids.Add(document.id);
    // The message stays under 64 KiB. An omitted ID costs only a duplicate document.
    ids.Truncate(std::min<int>(ids.size(), kMaxPolicyDocumentCount));
    neighbor.needs_inventory = !transport_.send_fleet_message(port, encode_protobuf(message), now);
  }
}

void PolicyExchange::send_documents(PortIndex port, Neighbor& neighbor, TimePoint now) {
  const auto& documents = replica_.get_documents();
  while (neighbor.next_sequence_number < replica_.get_next_sequence_number() &&
         transport_.get_queued_fleet_bytes(port) < kMaxQueuedBytes) {
    fleet::Message message;
    std::size_t batch_bytes = 0;
    auto entry = documents.lower_bound(neighbor.next_sequence_number);
    for (; entry != documents.end() && batch_bytes < kDocumentBatchBytes; ++entry) {
      if (neighbor.known_ids.contains(entry->second.id)) continue;
      *message.mutable_policy_documents()->add_documents() = as_string_view(entry->second.bytes);
      batch_bytes += entry->second.bytes.size();
    }
    if (batch_bytes > 0 && !transport_.send_fleet_message(port, encode_protobuf(message), now)) return;
    neighbor.next_sequence_number = entry == documents.end() ? replica_.get_next_sequence_number() : entry->first;
    if (entry == documents.end()) neighbor.known_ids.clear();
  }
}

}  // namespace crossflow
