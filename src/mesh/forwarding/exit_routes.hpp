// A path-vector protocol toward the nearest downlinks, from which a source selects paths that share no relay.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/core/bytes.hpp"
#include "base/core/identity.hpp"
#include "base/core/units.hpp"

namespace crossflow {

/// A satellite keeps its best route to each of this many downlinks.
inline constexpr std::size_t kExitSlotCount = 3;
inline constexpr std::size_t kMaxExitRouteHops = 16;

/// A usable crosslink, or a usable downlink to a working station.
struct ExitLink {
  NodeId peer = 0;
  Duration delay{};
  Rate rate;
  bool is_downlink = false;
};

struct ExitRoute {
  PortIndex port = 0;
  std::uint8_t peer_slot = 0;  ///< Where the peer keeps the rest of the route.
  std::vector<NodeId> nodes;   ///< From the peer to the station.
  Duration delay{};
  Rate rate;  ///< Of the slowest link.

  bool operator==(const ExitRoute&) const = default;
};

/// A packet names a slot of the node that receives it, and that node replaces it with its route's `peer_slot`. Relays
/// therefore keep nothing for a source. The routes are advisory: a wrong one costs protection, never data.
class ExitRoutes {
 public:
  /// Routes are ranked by the time in which they deliver `typical_bytes`.
  ExitRoutes(NodeId id, std::size_t port_count, ByteCount typical_bytes);

  /// Ignores a small change of the delay or the rate, so that noise causes no messages.
  void set_link(PortIndex port, const std::optional<ExitLink>& link);
  void reset_session(PortIndex port);
  /// A malformed message counts as an empty table.
  void handle_message(PortIndex port, ByteView message);
  /// Applies the changes since the last call.
  void update_routes();
  [[nodiscard]] bool has_changes() const { return has_changes_; }

  /// Returns the table if the peer on `port` lacks it. Call record_sent() once the link has accepted it.
  [[nodiscard]] std::optional<Bytes> make_message(PortIndex port) const;
  void record_sent(PortIndex port) { ports_[port].has_table = true; }

  /// Returns null for an unused or invalid slot.
  [[nodiscard]] const ExitRoute* find_route(std::size_t slot) const;
  /// Returns routes of which no two share a satellite. The fastest is first, and those that share a station are last.
  [[nodiscard]] const std::vector<ExitRoute>& get_disjoint_routes() const { return disjoint_routes_; }

 private:
  struct Port {
    std::optional<ExitLink> link;
    std::vector<ExitRoute> peer_routes;  ///< Without the link to the peer.
    bool has_table = false;
  };

  /// Returns every loop-free route through a neighbor, fastest first.
  [[nodiscard]] std::vector<ExitRoute> list_candidates() const;
  void assign_slots(const std::vector<ExitRoute>& candidates);
  void select_disjoint_routes(const std::vector<ExitRoute>& candidates);

  NodeId id_;
  ByteCount typical_bytes_;
  std::vector<Port> ports_;
  std::array<std::optional<ExitRoute>, kExitSlotCount> slots_;
  std::vector<ExitRoute> disjoint_routes_;
  bool has_changes_ = false;
};

}  // namespace crossflow
