// What the control plane needs of its node.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/core/bytes.hpp"
#include "mesh/allocation/round_output.hpp"

namespace crossflow {

/// Lets a simulator that scales all rates down scale the summaries on the links too.
class SummaryCodec {
 public:
  virtual ~SummaryCodec() = default;
  virtual std::string encode_summary(std::string summary) = 0;
  /// Any node's codec inverts encode_summary().
  virtual std::string decode_summary(const std::string& encoded) = 0;
};

struct ControlSettings {
  NodeId id = 0;
  Role role = Role::Satellite;
  std::string domain;  ///< Satellites only.
  std::size_t port_count = 0;
  bool has_allocation = true;     ///< If false, the node only finds hop distances.
  Duration round_period = 200ms;  ///< The minimum. A larger or slower fleet has longer rounds.
  Duration poll_interval = 1ms;
  std::uint32_t solver_version = kSolverVersion;
  SummaryCodec* summary_codec = nullptr;  ///< If null, announcements carry the serialized summaries.
};

struct ControlCounters {
  std::uint64_t sent_messages = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_messages = 0;
  std::uint64_t malformed_messages = 0;
  std::uint64_t coordinated_rounds = 0;  ///< Rounds that this node solved as a coordinator.
  std::uint64_t incomplete_rounds =
      0;  ///< Those of them that lacked a summary, or whose input differed from another coordinator's.
  std::uint64_t applied_plans = 0;    ///< Allocations that this node received.
  std::uint64_t fallback_rounds = 0;  ///< Rounds whose allocation came late by half a period or more, or never.
  std::uint64_t coordinator_changes = 0;
};

struct NeighborLink {
  NodeId peer = 0;
  Role peer_role = Role::Satellite;
  Rate capacity;  ///< Outward, net of loss and framing.
  Duration round_trip{};
  bool is_usable = false;   ///< Neither silent nor draining.
  bool is_one_way = false;  ///< A downlink without an uplink. Its station may never send a message.
  OptionalTime planned_end;
};

/// Implemented by the node. No function may call the Controller.
class ControlInputs {
 public:
  using RoundCallback = std::function<void(std::shared_ptr<const RoundOutput>)>;

  virtual ~ControlInputs() = default;

  /// Returns nullopt while the port has no session.
  virtual std::optional<NeighborLink> get_link(PortIndex port) = 0;
  /// Reliable and ordered within a session. Returns false if the channel's queue is full.
  virtual bool send_message(PortIndex port, Bytes message, TimePoint now) = 0;
  /// Returns the rate at which the ground takes a station's data, or 0 while no ground node answers.
  virtual Rate get_ground_capacity() { return {}; }
  /// True if none of the ground nodes that a station reaches has a usable store.
  [[nodiscard]] virtual bool has_no_store() const { return false; }
  /// Returns a station's port to the ground node that all stations select if they can reach it.
  [[nodiscard]] virtual std::optional<PortIndex> select_ground_port() const { return std::nullopt; }

  // Satellites only.

  [[nodiscard]] virtual bool has_waiting_data() const { return false; }
  /// True if a file that needs a grant has arrived since the last sample_load().
  [[nodiscard]] virtual bool has_new_demand() const { return false; }
  [[nodiscard]] virtual WallClock get_wall_clock() const { return {}; }
  /// Returns the flows and the queue, net of every grant so far, and restarts the measurements of both.
  /// `links` has an upper limit for the capacity of each link that does not take its quota.
  virtual SatelliteState sample_load(TimePoint /*now*/) { return {}; }
  virtual void apply_allocation(ScheduledAllocation /*allocation*/, TimePoint /*now*/) {}
  /// Passes solve_round(*input) to `callback` on the node's thread, at once or later.
  virtual void start_round(std::shared_ptr<const RoundInput> /*input*/, RoundCallback /*callback*/) {}
};

}  // namespace crossflow
