// A ground node: decodes what the stations send, releases files to the delivery store and signs receipts.
#pragma once

#include "ground/acceptances/acceptance_recorder.hpp"
#include "mesh/control/usage_exchange.hpp"
#include "mesh/forwarding/relay_queue.hpp"
#include "mesh/forwarding/routed_message.hpp"
#include "node/common/node.hpp"
#include "node/ground/ground_peers.hpp"
#include "node/ground/membership.hpp"
#include "node/ground/store_supervisor.hpp"
#include "node/ground/stream_key_agent.hpp"
#include "transfer/ground/receiver.hpp"

namespace crossflow {

class GroundNode final : public Node {
 public:
  /// Touches no store. `observer`, which may be null, must outlive the node.
  static Result<std::unique_ptr<GroundNode>> open(const NodeSettings& settings, const NodeEnvironment& environment,
                                                  const GroundStores& stores, ReceiverObserver* observer,
                                                  TimePoint now);

  [[nodiscard]] OptionalTime get_wake_time() const override;
  void add_port(const PortSettings& port, TimePoint now) override;
  void set_wall_clock(WallClock wall_clock, TimePoint now) override;
  GroundAddresses list_ground_addresses(TimePoint now) override { return peers_.get_directory().list_addresses(now); }
  bool drain_work(TimePoint now) override;
  [[nodiscard]] NodeStatistics get_statistics() const override;
  [[nodiscard]] GroundDirectory& get_directory() { return peers_.get_directory(); }
  [[nodiscard]] StoreSupervisor& get_store_supervisor() { return supervisor_; }

 private:
  struct WithheldCredit {
    std::optional<CreditSource> source;
    std::size_t symbol_count;
  };

  /// What a station sends before it has said which stores it knows. Link credit bounds the batches.
  struct EarlyInput {
    std::vector<RelayedBatch> batches;
    std::vector<RoutedMessage> requests;
  };

  GroundNode(const NodeSettings& settings, const NodeEnvironment& environment, const GroundStores& stores,
             ReceiverObserver* observer, TimePoint now);

  void poll_role(TimePoint now) override;
  void set_policy(const std::shared_ptr<const FleetPolicy>& policy) override { receiver_.set_policy(policy); }
  void handle_routed_message(RoutedMessage message, TimePoint now) override;
  bool handle_backhaul_message(PortIndex port, ByteView message, TimePoint now) override;
  void route_tunnel_request(RoutedMessage request, TimePoint now) override;
  void on_message(PortIndex port, MessageChannel channel, ByteView message, TimePoint now) override;
  void on_batch(RelayedBatch entry, TimePoint now) override;
  void decode_batch(RelayedBatch entry, TimePoint now);
  void on_session_change(PortIndex port, const NodeIdentity* peer, TimePoint now) override;
  void admit_early_inputs(TimePoint now);
  void announce_store_state(TimePoint now);
  void report_state(StoreState store_state, TimePoint now);
  void announce_write_load(TimePoint now);
  [[nodiscard]] bool has_ground_peer(PortIndex port) const;
  /// Returns the port toward the owner, or nullopt if this node must handle the message.
  [[nodiscard]] std::optional<PortIndex> find_next_port(PortIndex arrival_port, GroundAddress address) const;

  StoreSupervisor supervisor_;
  std::map<PortIndex, EarlyInput> early_inputs_;
  Receiver receiver_;
  StreamKeyAgent key_agent_;
  std::vector<StoreState> announced_states_;  ///< By port.
  std::vector<WithheldCredit> withheld_credits_;
  UsageAggregator usage_aggregator_;
  WallClock wall_clock_;
  std::optional<AcceptanceRecorder> acceptance_recorder_;
  TimePoint next_write_load_time_;
  std::uint64_t received_symbol_hops_ = 0;
  GroundPeers peers_;
  Membership membership_;
  std::uint64_t reported_symbol_count_ = 0;  ///< Of the received ones, at the last report.
  TimePoint next_report_time_;
  TimePoint store_bound_end_time_ = TimePoint::min();
  OptionalTime store_loss_time_;  ///< Since when no store has been usable.
};

}  // namespace crossflow
