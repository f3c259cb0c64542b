// Each node describes itself to the ground nodes, which thereby know the fleet's terminals and domains, and notice a
// key that two processes use at once.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "fleet/channel/operations_router.hpp"

namespace crossflow {

namespace fleet {
class NodeAnnouncement;
}

struct RegistryEntry {
  NodeId id = 0;
  std::string name;
  std::size_t port_count = 0;
  std::string domain;  ///< Empty unless the node is a satellite.
  bool is_duplicated = false;

  bool operator==(const RegistryEntry&) const = default;
};

/// Runs on the node's thread. Announcements are soft state: a lost one is replaced by the next.
class NodeRegistry {
 public:
  static constexpr Duration kMaxInterval = 60s;

  /// `router` must outlive this object.
  NodeRegistry(NodeIdentity identity, std::size_t port_count, std::string domain, OperationsRouter& router)
      : identity_(std::move(identity)), port_count_(port_count), domain_(std::move(domain)), router_(router) {
    router_.set_announcement_handler(std::bind_front(&NodeRegistry::handle_request, this));
  }

  void add_port() { ++port_count_; }
  /// `peer_role` is nullopt at the end of a session.
  void handle_session_change(std::optional<Role> peer_role);
  /// A clone has no route through its original, so the original reports it. `peer_id` is nullopt without a session.
  void set_neighbor_id(PortIndex port, std::optional<NodeId> peer_id);
  Result<> handle_announcement(PortIndex port, const fleet::NodeAnnouncement& announcement);
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  /// Ordered by ID. Only a ground node lists other nodes than itself.
  [[nodiscard]] std::vector<RegistryEntry> get_entries() const;

 private:
  struct Announcement {
    RegistryEntry entry;  // is_duplicated means that a neighbor has the same key.
    std::uint32_t instance = 0;
    Duration uptime{};
    std::uint32_t hop_count = 0;
    std::optional<PortIndex> arrival_port;
  };
  struct Process {
    TimePoint start_time;  // Late by the shortest delay of its announcements.
    Duration uptime{};     // The highest that it has announced.
    /// Two announcements have had about the same delay, which those that a stalled queue releases together cannot.
    bool is_confirmed = false;
    bool is_requested = false;                       // This node has asked for a further announcement.
    TimePoint announcement_time = TimePoint::min();  // Of the latest arrival.

    [[nodiscard]] TimePoint get_end_time() const { return start_time + uptime; }
    /// Returns whether delays can explain the times if this process ended before `other` started.
    [[nodiscard]] bool may_precede(const Process& other, Duration clock_error, bool assumes_confirmation = false) const;
  };
  struct Member {
    RegistryEntry entry;
    std::map<std::uint32_t, Process> processes;  // By instance.
    TimePoint announcement_time;
    TimePoint duplicate_end_time = TimePoint::min();  // When the latest evidence of two processes expires.
  };

  [[nodiscard]] RegistryEntry make_own_entry() const;
  void handle_request(TimePoint now);
  void send_announcement(const Announcement& announcement, TimePoint now);
  void record_announcement(const Announcement& announcement, TimePoint now);

  const NodeIdentity identity_;
  std::size_t port_count_;
  const std::string domain_;
  OperationsRouter& router_;

  std::set<PortIndex> cloned_neighbor_ports_;
  std::vector<Announcement> received_;  // Since the last poll.
  std::map<NodeId, Member> members_;
  OptionalTime start_time_;
  TimePoint poll_time_;
  OptionalTime send_time_;  // nullopt if an announcement is due as soon as there is a next hop.
};

}  // namespace crossflow
