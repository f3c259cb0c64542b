// A node's own link state, filtered so that fades and estimation noise cause no control traffic.
#pragma once

#include <vector>

#include "bargaining/link_law.hpp"
#include "control/control_outbox.hpp"

namespace crossflow {

struct ControlNeighbor {
  NodeId id = 0;
  bool has_session = false;  ///< With a satellite or a station. Ground nodes take no part in control.
  bool is_station = false;
  bool is_one_way = false;
  bool is_in_domain = false;
  bool is_usable = false;  ///< As the link states it now.
  bool is_active = false;  ///< Both ends use the link, apart from short fades.
  LinkCapacity capacity;   ///< Positive while active. That of a downlink is limited by the station's backhaul.

  [[nodiscard]] bool is_active_crosslink() const { return is_active && !is_station; }
};

class NeighborTable {
 public:
  explicit NeighborTable(const ControlSettings& settings);

  void reset_session(PortIndex port);
  /// Makes the next poll repeat this node's state on `port`.
  void reset_sent_state(PortIndex port) { sessions_[port].sent = {}; }
  void handle_message(PortIndex port, const control::Message& message);
  /// Reads the links and advertises their changes.
  void poll(ControlInputs& inputs, ControlOutbox& outbox, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return wake_time_; }

  /// Indexed by port.
  [[nodiscard]] std::span<const ControlNeighbor> get_neighbors() const { return neighbors_; }
  /// The longest time for a message to a neighbor and its answer, without loss.
  [[nodiscard]] Duration get_max_round_trip() const { return max_round_trip_; }

 private:
  struct SentState {
    bool has_domain = false;
    std::optional<BytesPerSecond> capacity;
    std::optional<double> backhaul_ratio;
  };
  struct Session {
    BytesPerSecond capacity = 0;
    BytesPerSecond peer_capacity = 0;
    std::optional<double> backhaul_ratio;
    bool is_in_domain = false;
    OptionalTime fade_deadline;
    SentState sent;
  };

  void update_capacity(Session& session, const NeighborLink& link, TimePoint now);
  void advertise_link(PortIndex port, ControlOutbox& outbox);
  void advertise_backhaul(BytesPerSecond ground_capacity, ControlOutbox& outbox);

  const ControlSettings& settings_;
  std::vector<Session> sessions_;
  std::vector<ControlNeighbor> neighbors_;
  Duration max_round_trip_{};
  OptionalTime wake_time_;
};

}  // namespace crossflow
