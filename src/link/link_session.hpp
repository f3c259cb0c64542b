// Everything that a link keeps for one authenticated peer, from the handshake to the failure of the link.
#pragma once

#include "crypto/handshake.hpp"
#include "link/arrival_recorder.hpp"
#include "link/capacity_estimator.hpp"
#include "link/delay_estimator.hpp"
#include "link/feedback_scheduler.hpp"
#include "link/handoff_receiver.hpp"
#include "link/handoff_sender.hpp"
#include "link/liveness_monitor.hpp"
#include "link/message_channel.hpp"
#include "link/pacer.hpp"
#include "link/planned_end.hpp"
#include "link/replay_window.hpp"

namespace crossflow {

/// The members that Link also has follow Link's contracts. Each keeps `status` and `counters` current.
class LinkSession {
 public:
  LinkSession(const LinkSettings& settings, SessionKeys keys, const LinkPlan& plan, LinkObserver& observer,
              LinkStatus& status, LinkCounters& counters, TimePoint now);
  LinkSession(const LinkSession&) = delete;
  LinkSession& operator=(const LinkSession&) = delete;

  void set_plan(const LinkPlan& plan, TimePoint now);
  /// Each returns false if the packet is malformed, not authentic or replayed.
  bool handle_data_packet(ByteView datagram, TimePoint arrival, TimePoint now);
  bool handle_control_packet(ByteView datagram, TimePoint arrival, TimePoint now);
  void deliver_received_rows(TimePoint now);
  /// Checks soon whether the peer still answers.
  void request_probe();
  void poll_transmit(TimePoint now, DatagramSink& sink);
  /// Passes all rows that the session holds to the observer. Destroy the session afterwards.
  void flush_batches(TimePoint now);

  void send_batch(SymbolBatch batch, TimePoint now);
  void set_receive_limit(std::size_t symbols);
  void release_symbols(std::size_t count, TimePoint now);
  bool send_message(MessageChannel channel, ByteView message);

  [[nodiscard]] TimePoint get_wake_time() const { return wake_time_; }
  [[nodiscard]] TimePoint get_ready_time() const { return ready_time_; }
  [[nodiscard]] ByteCount get_queued_message_bytes(MessageChannel channel) const;
  [[nodiscard]] bool is_responsive() const { return liveness_.is_responsive(); }
  [[nodiscard]] bool has_ended(TimePoint now) const;

 private:
  std::optional<std::uint32_t> open_packet(ByteView datagram, std::uint8_t* plaintext);
  Symbol take_receive_buffer();
  void handle_feedback(const Feedback& feedback, TimePoint arrival, TimePoint now);
  void update_estimates(const Feedback& feedback, TimePoint arrival, TimePoint now);
  void apply_estimates();
  void update_schedule(TimePoint now);

  void send_data_packets(TimePoint now, DatagramSink& sink);
  void send_control_packet(bool is_probe, TimePoint now, DatagramSink& sink);
  std::size_t add_fragments(ControlPacket& packet, std::size_t free_bytes);

  [[nodiscard]] ProactiveRepair get_proactive_repair() const;
  [[nodiscard]] std::size_t get_sendable_packets() const;
  [[nodiscard]] bool has_fragment() const;
  [[nodiscard]] bool can_send_fragment(TimePoint now) const;

  TimePoint wake_time_;
  TimePoint ready_time_;
  LinkSettings settings_;
  LinkObserver& observer_;
  LinkStatus& status_;
  LinkCounters& counters_;

  std::unique_ptr<PacketCipher> receive_cipher_;
  std::array<Symbol, kPrefetchDistance> receive_buffers_;
  std::size_t receive_buffer_count_ = 0;  // Total for the session.
  ArrivalRecorder arrivals_;
  FeedbackScheduler feedback_scheduler_;
  HandoffReceiver handoff_receiver_;
  ReplayWindow replay_window_;

  PacketSealer sealer_;
  Pacer pacer_;          // All packets.
  Pacer message_pacer_;  // Limits the share of messages, which do not wait for pacer_.
  SentPacketLog sent_packets_;
  HandoffSender handoff_sender_;
  LivenessMonitor liveness_;
  PlannedEnd planned_end_;
  DelayEstimator delay_;
  CapacityEstimator capacity_;
  Duration peer_feedback_interval_{};
  std::uint32_t feedback_packet_number_ = 0;  // Of the peer's packet with the newest feedback.
  std::uint32_t outage_packet_number_ = 0;    // Of the last packet that was sent while the link was silent.
  bool has_proactive_repair_;

  std::array<MessageSender, kMessageChannelCount> message_senders_;
  std::array<MessageReceiver, kMessageChannelCount> message_receivers_;
  std::size_t first_channel_index_ = 0;  // Rotates, so that no channel starves another.
};

}  // namespace crossflow
