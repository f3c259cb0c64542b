// A ground station: passes data and requests from its antennas to the ground nodes. It has no durable state.
#pragma once

#include "base/core/port_map.hpp"
#include "mesh/forwarding/station_forwarder.hpp"
#include "node/common/mesh_node.hpp"
#include "node/ground/backhaul_meter.hpp"
#include "node/ground/delay_meter.hpp"
#include "node/ground/ground_directory.hpp"
#include "node/ground/ground_weights.hpp"
#include "node/ground/path_sum_estimator.hpp"
#include "node/ground/station_reporter.hpp"

namespace crossflow {

class StationNode final : public MeshNode {
 public:
  static Result<std::unique_ptr<StationNode>> open(const NodeSettings& settings, const NodeEnvironment& environment,
                                                   TimePoint now);

  [[nodiscard]] OptionalTime get_wake_time() const override;
  void add_port(const PortSettings& port, TimePoint now) override;
  GroundAddresses list_ground_addresses(TimePoint now) override { return directory_.list_addresses(now); }
  [[nodiscard]] NodeStatistics get_statistics() const override;

 private:
  /// A session with a ground node.
  struct Backhaul {
    DelayMeter delay_meter;
    Duration delay{};
    std::uint64_t released_symbols = 0;
    double release_rate = 0;  ///< A moving average, in symbols per second.
    TimePoint progress_time;  ///< When released_symbols last grew.
    bool is_lagging = false;  ///< The ground node or its path holds up its queue, and not the station's uplink.
    // From the ground node's report.
    bool has_no_store = false;
    bool is_leaving = false;
    bool is_store_bound = false;
    bool is_demoted = false;
    std::map<NodeId, bool> peers;  ///< True if it takes detours for that peer.
  };

  StationNode(const NodeSettings& settings, const NodeEnvironment& environment, TimePoint now);

  void poll_role(TimePoint now) override;
  void handle_routed_message(RoutedMessage message, TimePoint now) override;
  void on_session_change(PortIndex port, const NodeIdentity* peer, TimePoint now) override;
  void on_message(PortIndex port, MessageChannel channel, ByteView message, TimePoint now) override;
  bool handle_backhaul_message(PortIndex port, ByteView message, TimePoint now) override;
  void route_tunnel_request(RoutedMessage request, TimePoint now) override;
  void on_batch(RelayedBatch entry, TimePoint now) override;
  Rate get_ground_capacity() override { return meter_.get_capacity(get_backhaul_capacity()); }
  [[nodiscard]] std::optional<PortIndex> select_ground_port() const override { return selector_.select_port({}); }
  [[nodiscard]] PathSumEstimator::Paths measure_paths() const;
  [[nodiscard]] Rate get_backhaul_capacity() const { return path_sum_.get_capacity(measure_paths()); }
  [[nodiscard]] bool has_no_store() const override;
  [[nodiscard]] bool needs_bypass(PortIndex port, const Backhaul& backhaul, TimePoint now) const;
  [[nodiscard]] bool may_bypass_another_node() const;
  void update_path_states(TimePoint now);
  [[nodiscard]] std::optional<PortIndex> select_detour_port(NodeId owner) const;
  void update_path_sum(TimePoint now);
  void update_weights(TimePoint now);
  void send_weights(const ReturnRoute& route, TimePoint now);

  GroundSelector selector_;
  PortMap<Backhaul> backhauls_;
  std::map<NodeId, BypassTimer> bypass_timers_;  ///< They outlast a session, which a slow node often loses.
  StationForwarder forwarder_;
  StationReporter reporter_;
  std::uint32_t tunnel_request_count_ = 0;
  BackhaulMeter meter_;
  PathSumEstimator path_sum_;
  ByteCount delivered_bytes_ = 0;
  std::vector<PortSettings> port_settings_;
  SymbolFormat symbol_format_;
  std::size_t relay_buffer_symbols_;
  GroundDirectory directory_;
  GroundWeights weights_;
  TimePoint next_weight_update_time_;
  std::map<PortIndex, TimePoint> weight_reply_times_;  ///< The earliest time of each uplink's next one.
};

}  // namespace crossflow
