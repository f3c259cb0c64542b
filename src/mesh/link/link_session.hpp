// Everything that a link keeps for one authenticated peer, from the handshake to the failure of the link.
#pragma once

#include <limits>

#include "base/crypto/handshake.hpp"
#include "mesh/link/arrival_recorder.hpp"
#include "mesh/link/backhaul_group.hpp"
#include "mesh/link/capacity_estimator.hpp"
#include "mesh/link/delay_estimator.hpp"
#include "mesh/link/feedback_scheduler.hpp"
#include "mesh/link/handoff_receiver.hpp"
#include "mesh/link/handoff_sender.hpp"
#include "mesh/link/in_flight_limit.hpp"
#include "mesh/link/liveness_monitor.hpp"
#include "mesh/link/message_multiplexer.hpp"
#include "mesh/link/pacer.hpp"
#include "mesh/link/packet_opener.hpp"
#include "mesh/link/path_mtu_monitor.hpp"
#include "mesh/link/planned_end.hpp"
#include "mesh/link/session.hpp"

namespace crossflow {

/// A session with feedback.
class LinkSession final : public Session {
 public:
  LinkSession(const LinkSettings& settings, Role role, SessionKeys keys, const LinkPlan& plan, LinkObserver& observer,
              LinkStatus& status, LinkCounters& counters, TimePoint now);

  void set_plan(const LinkPlan& plan, TimePoint now) override;
  void set_standby(bool is_standby, TimePoint now) override;
  bool handle_data_packet(ByteView datagram, TimePoint arrival, TimePoint now) override;
  bool handle_control_packet(ByteView datagram, TimePoint arrival, TimePoint now) override;
  void deliver_received_rows(TimePoint now) override;
  void request_probe() override;
  void withdraw_handoffs(TimePoint now) override {
    if (handoff_sender_->get_unconfirmed_symbols() == 0) return;
    reset_handoffs(handoff_epoch_ + 1, now);
    update_schedule(now);
  }
  void poll_transmit(TimePoint now, DatagramSink& sink) override;
  void flush_batches(TimePoint now) override;

  void send_batch(SymbolBatch batch, TimePoint now) override;
  void set_receive_limit(std::size_t symbols) override;
  void set_send_limit(std::size_t symbols) override { send_limit_ = symbols; }
  void release_symbols(std::size_t count, TimePoint now) override;
  bool send_message(MessageChannel channel, ByteView message) override;

  [[nodiscard]] ByteCount get_queued_message_bytes(MessageChannel channel) const override {
    return messages_.get_queued_bytes(channel);
  }
  [[nodiscard]] bool is_responsive() const override { return liveness_.has_progress() && !is_overdue(); }
  [[nodiscard]] bool is_overdue() const override { return liveness_.is_overdue(); }
  [[nodiscard]] bool has_ended(TimePoint now) const override;

  [[nodiscard]] SharedKey get_receive_key() const override { return opener_.get_current_key(); }
  std::size_t handle_decrypted_packets(const DecryptedPackets& decrypted, TimePoint now) override;

 private:
  std::size_t accept_run(const IncomingRun& run, std::span<Symbol> symbols, TimePoint arrival, TimePoint now);
  void reset_handoffs(std::uint32_t epoch, TimePoint now);
  void handle_feedback(const Feedback& feedback, bool is_current_epoch, TimePoint arrival, TimePoint now);
  void update_estimates(const Feedback& feedback, TimePoint arrival, TimePoint now);
  void update_black_hole_status();
  void update_congestion(const LossSample& sample, const SentPacket& previous, Duration peer_delay, TimePoint now);
  [[nodiscard]] CongestionController& get_controller() const { return *path_->controller; }
  void apply_estimates();
  void update_schedule(TimePoint now);

  /// Returns the size of the datagram, and its departure time by the pacer's model.
  std::pair<std::size_t, TimePoint> seal_control_packet(const ControlPacket& packet, TimePoint now, DatagramSink& sink);
  [[nodiscard]] bool needs_packet_train(TimePoint now) const;
  void send_packet_train(TimePoint now, DatagramSink& sink);
  void send_data_packets(TimePoint now, DatagramSink& sink);
  void send_control_packets(bool is_probe, TimePoint now, DatagramSink& sink);
  std::uint32_t send_control_packet(bool is_probe, std::uint32_t skipped_handoffs, TimePoint now, DatagramSink& sink);

  [[nodiscard]] bool has_early_release() const { return (status_.features & kEarlyReleaseFeature) != 0; }
  [[nodiscard]] ProactiveRepair get_proactive_repair() const;
  [[nodiscard]] std::size_t get_sendable_packets(TimePoint now) const;
  [[nodiscard]] bool needs_policer_test(TimePoint now) const;
  [[nodiscard]] bool must_reset_handoffs() const;
  [[nodiscard]] bool can_send_fragment(TimePoint now) const;

  LinkSettings settings_;
  LinkObserver& observer_;
  LinkStatus& status_;
  LinkCounters& counters_;

  bool carries_data_;  // False in the direction from a station to a satellite.
  bool is_backhaul_;

  PacketOpener opener_;
  ArrivalRecorder arrivals_;
  FeedbackScheduler feedback_scheduler_;
  std::optional<HandoffReceiver> handoff_receiver_;  // Always set; replaced in each epoch.

  PacketSealer sealer_;
  AdaptiveQueueTarget queue_target_;
  Pacer pacer_;          // All packets.
  Pacer control_pacer_;  // All control packets. Messages wait for this one, and not for pacer_.
  SentPacketLog sent_packets_;
  std::optional<HandoffSender> handoff_sender_;  // Always set; replaced in each epoch.
  LivenessMonitor liveness_;
  PlannedEnd planned_end_;
  DelayEstimator delay_;
  CapacityEstimator capacity_;
  BackhaulGroup* group_;  // Null unless the link has joined LinkSettings::backhaul_group.
  std::shared_ptr<BackhaulGroup::Path> path_;
  InFlightLimit in_flight_limit_;
  OptionalTime long_queue_start_;
  bool is_congested_ = false;  // The controller or a policer allows less than capacity_.
  PathMtuMonitor path_mtu_;
  unsigned train_count_ = 0;
  TimePoint policer_test_time_ = TimePoint::min();
  TimePoint measurement_time_;  // Of the last rate sample or packet train.
  TimePoint padded_probe_time_;
  TimePoint repetition_time_;  // When a probe last repeated the oldest message fragments.
  Rate receive_rate_;
  ByteCount peer_feedback_bytes_ = 0;
  Duration round_time_{};                     // From the start of a round of a handoff to its feedback.
  std::uint64_t feedback_packet_number_ = 0;  // Of the peer's packet with the newest feedback.
  std::uint64_t outage_packet_number_ = 0;    // Of the last packet that was sent while feedback was overdue.
  std::size_t receive_limit_ = 0;
  std::size_t send_limit_ = std::numeric_limits<std::size_t>::max();

  std::uint32_t handoff_epoch_ = 0;
  /// The peer's packets from this number on belong to handoff_epoch_. The maximum until the peer has confirmed it.
  std::uint64_t peer_epoch_start_number_ = 0;
  std::uint64_t earlier_data_packet_count_ = 0;  // Sent in earlier epochs.

  MessageMultiplexer messages_;
};

}  // namespace crossflow
