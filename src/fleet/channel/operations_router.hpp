// Carries announcements, telemetry and commands between the ground nodes and every other node (docs/operations.md).
#pragma once

#include <boost/container/flat_set.hpp>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/core/port_map.hpp"
#include "base/core/random.hpp"
#include "fleet/channel/fleet_transport.hpp"

namespace crossflow {

/// Contiguous, because a ground node compares the set of each station for each message.
using NodeIdSet = boost::container::flat_set<NodeId>;

namespace fleet {
class Message;
class OperationsEnvelope;
}  // namespace fleet

/// The values are part of the wire format. A relay forwards topics that it does not know.
enum class OperationsTopic : std::uint8_t {
  Route,         ///< Empty. It only gives the ground nodes a current route.
  RouteRequest,  ///< The names, each between two spaces, of the satellites that must send a Route.
  Summary,
  Details,
  Search,
  SearchAnswer,
  Command,
  CommandReply,
  ChunkRequest,
  Chunk,
  GroundPeers,  ///< From a station to its ground nodes, whose IDs are the envelope's served_ground_ids.
  Acceptances,
  AcceptanceConfirmation,
  AnnouncementRequest  ///< The name of the node that must announce itself again.
};

/// The path on which a message reached a ground node. It leads back to the node until one of its links ends.
struct NodeRoute {
  std::string node_name;
  std::uint32_t instance = 0;  ///< Random for each start of the node.
  std::vector<PortIndex> arrival_ports;
};

struct OperationsMessage {
  OperationsTopic topic = OperationsTopic::Route;
  std::string payload;
  NodeRoute route;
  /// In the local clock. Each hop adds its delay to the message's age, so the clocks of the nodes need not agree.
  TimePoint creation_time;
  Duration receive_delay{};  ///< How long the message has waited in this node's socket.
  /// On a ground node: all that the message's station has sent it to. Empty for a copy that a ground node has relayed.
  NodeIdSet receiver_ids;
};

/// Receives every message for its node, and ignores the topics of other endpoints.
class OperationsEndpoint {
 public:
  virtual ~OperationsEndpoint() = default;
  virtual void handle_message(const OperationsMessage& message, TimePoint now) = 0;
  /// Sees each message of send_to_ground() that this node sends or relays, and each one of send_to_node() that
  /// arrives. It may change the payload, and must not call the router.
  virtual void handle_transit(OperationsMessage& /*message*/, TimePoint /*now*/) {}
  virtual void poll(TimePoint /*now*/) {}
  [[nodiscard]] virtual OptionalTime get_wake_time() const { return std::nullopt; }
};

/// Runs on the node's thread. Any message can be lost, and its sender repeats it if necessary.
class OperationsRouter {
 public:
  /// Limit on the part of any link's capacity that periodic messages use, with their framing.
  static constexpr double kPeriodicFraction = 0.0009;

  /// Ends routing loops.
  static constexpr int kMaxHopCount = 200;

  /// `transport` must outlive the router.
  OperationsRouter(NodeIdentity identity, FleetTransport& transport, std::uint64_t seed);

  /// `endpoint` must exist during every later poll().
  void add_endpoint(OperationsEndpoint& endpoint) { endpoints_.push_back(&endpoint); }
  /// `handler` runs for each AnnouncementRequest with this node's name.
  void set_announcement_handler(std::function<void(TimePoint)> handler) { announcement_handler_ = std::move(handler); }

  /// For a satellite: its next hop, or nullopt without a path.
  void set_port_to_ground(std::optional<PortIndex> port);
  /// These two do not call the transport. `peer_role` is nullopt at the end of a session.
  void handle_session_change(PortIndex port, std::optional<Role> peer_role);
  void handle_envelope(PortIndex port, const fleet::OperationsEnvelope& encoded);
  /// Call it after the start of a session with a ground node.
  void set_ground_peer_id(PortIndex port, NodeId id);
  /// Applies to the following envelopes.
  void set_receive_delay(Duration delay) { receive_delay_ = delay; }
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  /// Sends a snapshot to all ground nodes. Wherever it has to wait, the next one of the same node and topic replaces
  /// it, so a thin link lowers the frequency of snapshots without any feedback to their sources.
  void send_periodic(OperationsTopic topic, std::string payload, TimePoint now);
  /// Sends to all ground nodes at once. Returns false without a path.
  bool send_to_ground(OperationsTopic topic, std::string payload, TimePoint now);
  /// Sends a message that has no envelope one hop toward the ground nodes, also over links without OperationsLink.
  void forward_to_ground(const fleet::Message& message, std::optional<PortIndex> arrival_port, TimePoint now);
  /// Retraces `route`. A Chunk is dropped at a busy link, so that uploads do not delay other messages.
  void send_to_node(OperationsTopic topic, std::string payload, NodeRoute route, TimePoint now);
  /// For a ground node: floods all satellites. Returns false without a station.
  bool send_to_all(OperationsTopic topic, std::string payload, TimePoint now);

  [[nodiscard]] bool has_next_hop() const { return !next_hops_.empty(); }
  /// As has_next_hop(), but for envelopes.
  [[nodiscard]] bool has_path_to_ground() const { return !get_ports_to_ground().empty(); }
  /// Returns what periodic messages may use on the next hop.
  [[nodiscard]] Rate get_periodic_rate() const;
  [[nodiscard]] std::uint32_t get_instance() const { return instance_; }

 private:
  enum class Addressing : std::uint8_t { Periodic, ToGround, ToNode, ToAll };
  struct Envelope {
    Addressing addressing = Addressing::Periodic;
    OperationsMessage message;  // With ToAll, route.instance identifies the flood.
    std::optional<PortIndex> arrival_port;
    NodeIdSet served_ground_ids;
  };
  using SnapshotKey = std::pair<std::string, OperationsTopic>;
  struct Snapshot {
    Envelope envelope;
    std::uint64_t start_tag = 0;
    std::size_t size = 0;
  };

  [[nodiscard]] Envelope make_envelope(Addressing addressing, OperationsTopic topic, std::string payload,
                                       TimePoint now) const;
  [[nodiscard]] std::vector<PortIndex> get_ports_to_ground() const;
  [[nodiscard]] OptionalTime get_snapshot_time() const;
  void route_envelope(Envelope envelope, TimePoint now);
  void report_transit(OperationsMessage& message, TimePoint now);
  void deliver_message(const OperationsMessage& message, TimePoint now);
  void forward_to_node(Envelope envelope, TimePoint now);
  bool flood_envelope(const Envelope& envelope, TimePoint now);
  /// Skips the arrival port. Returns the number of copies that the links accepted.
  std::size_t send_envelope(const Envelope& envelope, std::span<const PortIndex> ports, TimePoint now);
  void announce_ground_peers(TimePoint now);
  /// For a ground node: returns the ground nodes of the station at `port`.
  [[nodiscard]] NodeIdSet get_ground_ids(PortIndex port) const;
  /// For a ground node: returns those that need no copy of a message from `arrival_port`. Of the ground nodes that
  /// receive it and share another station, the one with the lowest ID relays it through that station.
  [[nodiscard]] NodeIdSet get_served_ids(PortIndex arrival_port) const;
  /// For a ground node: passes `envelope` to the ground nodes that the station at `served_port` lacks. Returns the
  /// lowest capacity of the links that it has used.
  std::optional<Rate> relay_envelope(Envelope envelope, PortIndex served_port, TimePoint now);
  void enqueue_snapshot(Envelope envelope);
  void send_snapshots(TimePoint now);

  const NodeIdentity identity_;
  FleetTransport& transport_;
  Random random_;
  const std::uint32_t instance_;
  std::function<void(TimePoint)> announcement_handler_;
  std::vector<OperationsEndpoint*> endpoints_;
  std::map<PortIndex, Role> peer_roles_;
  std::vector<PortIndex> next_hops_;  // A satellite's one, a station's ground nodes, or a ground node's stations.
  std::vector<std::pair<Envelope, Duration>> received_;  // Since the last poll, each with its age.
  std::deque<std::uint32_t> recent_floods_;
  bool is_route_due_ = true;
  Duration receive_delay_{};
  PortMap<NodeId> ground_peer_ids_;
  std::set<PortIndex> announcement_ports_;  // Their ground nodes lack the current ground_peer_ids_.
  PortMap<NodeIdSet> station_ground_ids_;   // Of a ground node, for the stations that have others.

  // Self-clocked fair queueing gives each node and topic the same number of bytes.
  std::map<SnapshotKey, Snapshot> snapshots_;
  std::set<std::pair<std::uint64_t, SnapshotKey>> finish_tags_;
  std::uint64_t virtual_time_ = 0;
  std::size_t snapshot_bytes_ = 0;
  ByteCount last_snapshot_bytes_ = 0;
  TimePoint last_snapshot_time_;
};

}  // namespace crossflow
