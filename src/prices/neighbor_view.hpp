// The node's NeighborTable, with what only prices need: each peer's ID and domain, and capacities as on the wire.
#pragma once

#include <utility>
#include <vector>

#include "control/neighbor_table.hpp"
#include "prices/control_outbox.hpp"
#include "prices/link_law.hpp"

namespace crossflow::prices {

struct PriceNeighbor {
  NodeId id = 0;
  bool has_session = false;
  bool is_station = false;
  bool is_in_domain = false;
  bool is_usable = false;  ///< As the link states it now.
  bool is_active = false;  ///< Both ends use the link, apart from short fades.
  LinkCapacity capacity;   ///< Positive while active.

  [[nodiscard]] bool is_active_crosslink() const { return is_active && !is_station; }
};

class NeighborView {
 public:
  NeighborView(const ControlSettings& settings, const NeighborTable& table)
      : settings_(settings), table_(table), sessions_(settings.port_count), neighbors_(settings.port_count) {}

  void reset_session(PortIndex port) {
    sessions_[port] = {};
    neighbors_[port] = {};
  }
  /// Makes the next advertise_domain() repeat the domain on `port`.
  void reset_sent_state(PortIndex port) { sessions_[port].has_sent_domain = false; }
  void handle_message(PortIndex port, const proto::Message& message);
  /// Reads the table. Returns whether a link's capacity, usability or activity has changed.
  bool update_neighbors(PriceInputs& inputs);
  void advertise_domain(ControlOutbox& outbox);

  /// Indexed by port.
  [[nodiscard]] std::span<const PriceNeighbor> get_neighbors() const { return neighbors_; }
  [[nodiscard]] Duration get_max_round_trip() const { return table_.get_max_round_trip(); }

 private:
  struct Session {
    std::pair<BytesPerSecond, BytesPerSecond> table_capacities;  ///< Outward and inward, before rounding.
    bool has_sent_domain = false;
  };

  const ControlSettings& settings_;
  const NeighborTable& table_;
  std::vector<Session> sessions_;
  std::vector<PriceNeighbor> neighbors_;
};

}  // namespace crossflow::prices
