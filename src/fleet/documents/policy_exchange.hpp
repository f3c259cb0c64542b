// Keeps a PolicyReplica equal to those of the neighbors.
#pragma once

#include <set>

#include "base/core/port_map.hpp"
#include "fleet/channel/fleet_transport.hpp"
#include "fleet/documents/policy_replica.hpp"

namespace crossflow {

namespace fleet {
class DocumentList;
class PolicyInventory;
}  // namespace fleet

/// A new document is flooded at once. A new session starts with the hash of each replica, which usually ends the
/// exchange. A node whose hash differs answers with its document IDs, and receives the documents that it lacks.
class PolicyExchange {
 public:
  PolicyExchange(PolicyReplica& replica, FleetTransport& transport) : replica_(replica), transport_(transport) {}

  void handle_session_change(PortIndex port, bool is_up);
  void handle_hash(PortIndex port, std::uint64_t hash);
  void handle_inventory(PortIndex port, const fleet::PolicyInventory& inventory);
  /// Merges the valid documents, and returns the error of the last invalid one.
  Result<> handle_documents(PortIndex port, const fleet::DocumentList& list);
  void send_messages(TimePoint now);

 private:
  struct Neighbor {
    bool needs_hash = true;
    bool needs_inventory = false;
    std::uint64_t next_sequence_number = 0;  // The neighbor may lack the documents from here on.
    std::set<std::uint64_t> known_ids;       // Documents among those that it is known to have.
  };

  void send_summaries(PortIndex port, Neighbor& neighbor, TimePoint now);
  void send_documents(PortIndex port, Neighbor& neighbor, TimePoint now);

  PolicyReplica& replica_;
  FleetTransport& transport_;
  PortMap<Neighbor> neighbors_;  // The ports that have a session.
};

}  // namespace crossflow
