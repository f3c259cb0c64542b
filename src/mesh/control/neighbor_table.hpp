// A node's own link state, filtered so that fades and estimation noise cause no control traffic.
#pragma once

#include <span>
#include <vector>

#include "mesh/control/backhaul_divider.hpp"
#include "mesh/control/control_channels.hpp"

namespace crossflow {

/// The distance of a station without a store in the uplink routes. It exceeds that of every other station, so queries
/// go there only as a last resort.
inline constexpr unsigned kStorelessDistance = 64;

struct ControlNeighbor {
  std::optional<MemberId> member;  ///< Set once a satellite has introduced itself.
  bool has_session = false;        ///< With a satellite or a station. Ground nodes take no part in control.
  bool is_ground_node = false;
  bool is_station = false;
  bool is_one_way = false;
  bool has_backhaul_ratio = false;  ///< The peer is a station that exchanges messages.
  bool is_active = false;           ///< Both ends use the link, apart from short fades.
  bool has_no_store = false;        ///< A station whose link works. It is active only while no other is reachable.
  bool has_fades = false;           ///< The link has recently recovered from an outage.
  BytesPerSecond capacity = 0;      ///< Outward, and positive while active. A station's backhaul limits its downlinks.
  BytesPerSecond peer_capacity = 0;
  Duration delay{};  ///< One way, without queueing.
  OptionalTime planned_end;

  [[nodiscard]] bool is_active_crosslink() const { return is_active && !is_station; }
};

class NeighborTable {
 public:
  NeighborTable(const ControlSettings& settings, MemberId member, ControlChannels& channels);

  void add_port() {
    sessions_.emplace_back();
    neighbors_.emplace_back();
  }
  void reset_session(PortIndex port);
  void handle_message(PortIndex port, const control::Message& message);
  /// Reads the links and advertises their changes. `reaches_store` is true if a station with a store is reachable.
  void poll(ControlInputs& inputs, bool reaches_store, TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return wake_time_; }

  /// Indexed by port.
  [[nodiscard]] std::span<const ControlNeighbor> get_neighbors() const { return neighbors_; }
  /// The longest time for a message to a neighbor and its answer, without loss.
  [[nodiscard]] Duration get_max_round_trip() const { return max_round_trip_; }
  [[nodiscard]] Duration get_max_reaction_time() const { return max_reaction_time_; }

 private:
  struct Session {
    std::optional<MemberId> member;
    BytesPerSecond capacity = 0;
    BytesPerSecond peer_capacity = 0;
    std::optional<double> backhaul_ratio;
    TimePoint capacity_match_time;  ///< When `capacity` was last within kLastingCapacityTolerance of the estimate.
    OptionalTime fade_deadline;
    bool has_been_usable = false;
    std::array<TimePoint, 2> recovery_times{TimePoint::min(), TimePoint::min()};  ///< Of the last two outages.
    std::optional<BytesPerSecond> sent_capacity;
    BackhaulUser backhaul_user;  ///< On a station.
    std::optional<double> sent_backhaul_ratio;
    bool has_no_store = false;  ///< As received by a satellite, or as sent by a station.
  };

  void update_capacity(Session& session, const NeighborLink& link, TimePoint now);
  void advertise_link(PortIndex port);
  void advertise_backhaul(BytesPerSecond ground_capacity, bool has_no_store, TimePoint now);

  const ControlSettings& settings_;
  MemberId member_;
  ControlChannels& channels_;
  std::vector<Session> sessions_;
  std::vector<ControlNeighbor> neighbors_;
  Duration max_round_trip_{};
  Duration max_reaction_time_{};  ///< Of the backhaul claims.
  OptionalTime wake_time_;
  OptionalTime division_time_;  ///< When the backhaul was last divided.
};

}  // namespace crossflow
