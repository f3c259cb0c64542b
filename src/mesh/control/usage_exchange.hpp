// Groups of satellites that no crosslinks connect tell one another, through the ground, how much of each tenant's
// bargaining power they use. A tenant would otherwise have its whole weight in each group.
#pragma once

#include <map>
#include <set>

#include "mesh/control/control_inputs.hpp"

namespace crossflow {

namespace control {
class Message;
}  // namespace control

class ControlChannels;
class NeighborTable;

/// Passes the requests of `message` toward the ground, recording their route, and its replies back along theirs.
/// Leaves in `message` only the replies for this node. `reply_times` has when each narrow link may carry its next
/// reply.
void relay_usage(PortIndex arrival_port, std::optional<PortIndex> ground_port, const NeighborTable& neighbors,
                 ControlChannels& channels, control::Message& message, std::map<PortIndex, TimePoint>& reply_times,
                 TimePoint now);

/// The same for a ground node, whose station at `arrival_port` may not reach the node that aggregates the usage.
/// Requests then go to `owner_port`, which leads to it. Returns the messages to send, with their ports.
std::vector<std::pair<PortIndex, Bytes>> relay_ground_usage(PortIndex arrival_port, std::optional<PortIndex> owner_port,
                                                            std::size_t port_count, ByteView part);

/// A ground node's soft state: the latest request of each group.
class UsageAggregator {
 public:
  /// Takes a station's control message. Returns the answer, or nullopt if it has no request.
  std::optional<Bytes> handle_message(ByteView part, TimePoint now);

 private:
  struct Entry {
    std::set<MemberId> members;
    UsageMap usage;
    TimePoint expiry_time;
  };

  std::vector<Entry> groups_;
};

}  // namespace crossflow
