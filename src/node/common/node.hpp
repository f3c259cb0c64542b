// What a driver (the daemon or the simulator) sees of a satellite, a station or a ground node.
#pragma once

#include <memory>
#include <string>

#include "base/wire/datagram_sink.hpp"
#include "node/common/baselines.hpp"
#include "node/common/node_settings.hpp"
#include "node/common/port_observer.hpp"

namespace crossflow {

class ControlTimer;
class Credentials;
class Executor;
class FileSystem;
class FleetAgent;
class Link;
class PortSet;
class RoundExecutor;
struct NodeStatistics;
struct RoutedMessage;

/// The referenced objects must outlive the node.
struct NodeEnvironment {
  Credentials& credentials;
  Executor& executor;
  FileSystem& file_system;
  std::string state_directory;  ///< Holds fleet/, stream-keys/, a satellite's spool/ and a ground node's scratch/.
  std::uint64_t seed = 0;       ///< Must differ at each start.
  WallClock wall_clock;
  ControlTimer* control_timer = nullptr;    ///< Optional.
  RoundExecutor* round_executor = nullptr;  ///< If null, rounds are solved on the node's thread.
  std::uint64_t memory_limit_bytes = UINT64_MAX;
  const Baselines* baselines = nullptr;  ///< Required if the settings select a baseline.
};

inline std::string get_stream_key_directory(const NodeEnvironment& environment) {
  return environment.state_directory + "/stream-keys";
}

/// Performs no I/O, and runs on one thread; `now` must not decrease. A driver delivers all pending datagrams, job
/// completions and client calls, calls poll() once, and sleeps until get_wake_time() or the next input.
class Node : protected PortObserver {
 public:
  ~Node() override;

  /// `port` must be an index into NodeSettings::ports, and `arrival` is the receive timestamp.
  void handle_datagram(PortIndex port, ByteView datagram, TimePoint arrival, TimePoint now);
  /// For a driver that decrypts data packets itself.
  [[nodiscard]] Link& get_link(PortIndex port);
  void poll(TimePoint now, DatagramSink& sink);
  /// Valid after poll(). It may be at or before the time of that poll.
  [[nodiscard]] virtual OptionalTime get_wake_time() const;
  /// True if the driver may delay timers and datagrams by up to StepCoalescer::kMaxInterval.
  [[nodiscard]] bool tolerates_late_steps() const;
  virtual void set_wall_clock(WallClock wall_clock, TimePoint now);
  /// Replaces NodeSettings::contacts. Has no effect once a signed plan applies.
  void set_configured_contacts(std::vector<PlannedContact> contacts, TimePoint now);
  /// Appends to NodeSettings::ports. Only a station or a ground node supports it.
  virtual void add_port(const PortSettings& port, TimePoint now);
  /// Returns the addresses that the node should have ports for.
  virtual GroundAddresses list_ground_addresses(TimePoint /*now*/) { return {}; }
  /// Call it in each step before an orderly stop. Returns true once the other nodes have taken over this node's work.
  virtual bool drain_work(TimePoint /*now*/) { return true; }

  /// See node/common/node_statistics.hpp.
  [[nodiscard]] virtual NodeStatistics get_statistics() const;
  /// Poll the node after each non-const call.
  [[nodiscard]] FleetAgent& get_fleet_agent() { return *fleet_agent_; }

 protected:
  Node(const NodeSettings& settings, const NodeEnvironment& environment, TimePoint now);

  /// Runs the logic of the node's role. The links transmit afterwards.
  virtual void poll_role(TimePoint now) = 0;
  /// Receives each request, and each reply at the end of its route.
  virtual void handle_routed_message(RoutedMessage message, TimePoint now) = 0;
  /// Sends a tunnel request on toward the station that hears its terminal.
  virtual void route_tunnel_request(RoutedMessage request, TimePoint now) = 0;
  /// Returns false if the node does not know the kind of the message.
  virtual bool handle_backhaul_message(PortIndex /*port*/, ByteView /*message*/, TimePoint /*now*/) { return false; }
  /// Receives the tenant policy whenever a fleet document has changed it.
  virtual void set_policy(const std::shared_ptr<const FleetPolicy>& /*policy*/) {}
  void on_session_change(PortIndex port, const NodeIdentity* peer, TimePoint now) override;
  void on_message(PortIndex port, MessageChannel channel, ByteView message, TimePoint now) override;

  /// These drop the message if its port has no session or a full queue; the source then asks again.
  void send_routed_message(std::optional<PortIndex> port, const RoutedMessage& message, TimePoint now);
  void forward_reply(RoutedMessage reply, TimePoint now);

  [[nodiscard]] NodeId get_id() const;
  [[nodiscard]] PortSet& get_ports() const { return *ports_; }

 private:
  void poll_fleet_agent(TimePoint now, DatagramSink& sink);

  std::unique_ptr<PortSet> ports_;
  std::unique_ptr<FleetAgent> fleet_agent_;
  std::uint64_t dropped_message_count_ = 0;
  std::uint64_t unknown_message_count_ = 0;
};

}  // namespace crossflow
