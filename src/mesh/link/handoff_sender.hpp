// Sends handoffs under the peer's credit, and repairs each one until the peer reports its full rank.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "base/coding/recoder.hpp"
#include "base/wire/control_packet.hpp"
#include "base/wire/handoff_report.hpp"
#include "mesh/link/handoff_queue.hpp"
#include "mesh/link/packet_sealer.hpp"
#include "mesh/link/repair_scheme.hpp"

namespace crossflow {

/// A handoff is sent in rounds: first its symbols, then after each report the remaining deficit. No state is kept for
/// single packets. With early release, a round frees the rows that a report's mask has confirmed, and mixes only the
/// others (journal/early-release.md).
class HandoffSender {
 public:
  HandoffSender(const LinkSettings& settings, PacketSealer& sealer, LinkCounters& counters);
  HandoffSender(const HandoffSender&) = delete;
  HandoffSender& operator=(const HandoffSender&) = delete;
  ~HandoffSender();

  /// `batch` has at most get_credit_symbols() symbols.
  void add_batch(SymbolBatch batch, const ProactiveRepair& proactive);
  /// `data_packet_count` is the number of data packets up to the highest packet that `feedback` reports.
  void handle_feedback(const Feedback& feedback, std::uint64_t data_packet_count, const ProactiveRepair& proactive);
  /// Requires kEarlyReleaseFeature.
  void enable_early_release() { has_early_release_ = true; }
  /// Sends `packet_count` packets, at most get_queued_packets(): repairs, then express handoffs, then the others.
  /// Returns their total size.
  ByteCount send_packets(std::size_t packet_count, TimePoint now, DatagramSink& sink);
  /// Removes the symbols that the peer has not confirmed. Call at the end of the session.
  std::vector<SymbolBatch> take_unconfirmed_batches();

  [[nodiscard]] std::size_t get_queued_packets() const { return queued_packets_; }
  [[nodiscard]] std::size_t get_unconfirmed_symbols() const { return unconfirmed_symbols_; }
  [[nodiscard]] std::size_t get_outstanding_symbols() const { return added_symbols_ - settled_symbols_; }
  [[nodiscard]] std::size_t get_credit_symbols() const;
  /// True once the peer has reported symbols as missing that this end has already discarded as confirmed.
  [[nodiscard]] bool has_diverged() const { return has_diverged_; }

 private:
  struct Handoff {
    // Bit i of these three masks is symbol i of the first round.
    std::uint64_t queued_mask = 0;
    std::uint64_t unconfirmed_mask = 0;
    std::uint64_t held_mask = 0;  // Those that `batch` still has.
    std::uint64_t row_mask = 0;   // Of the first round.
    std::uint64_t last_packet_number = 0;
    PacketOffload::Ticket ticket = 0;     // Of the last deferred packet.
    std::uint8_t next_mixture_index = 0;  // Wraps: 256 mixtures have far more than the rank of any handoff.
    std::uint8_t symbol_count = 0;
    std::uint8_t queued_packets = 0;     // Those of queued_mask, then mixtures.
    std::uint8_t proactive_packets = 0;  // At the end of the current round.
    bool is_repairing = false;
    bool is_confirmed = false;
    SymbolBatch batch;
  };
  /// The state of one call of send_packets().
  struct Burst {
    DatagramSink& sink;
    PacketOffload* offload;  // If null, packets are mixed and encrypted at once.
    TimePoint now;
    DataHeader header;
    ByteCount byte_count = 0;
  };
  enum QueueIndex : std::uint8_t { kRepairQueue, kExpressQueue, kBulkQueue, kQueueCount };

  [[nodiscard]] bool expects_reports() const { return report_request_ != ReportRequest::None; }
  void start_round(std::uint64_t id, Handoff& handoff, std::size_t missing_rank, const ProactiveRepair& proactive);
  void wait_for_deferred_packets(const Handoff& handoff) const;
  void release_confirmed_rows(Handoff& handoff);
  void confirm_handoff(Handoff& handoff);
  void remove_confirmed_handoffs();
  void send_round_packets(Handoff& handoff, std::size_t packet_count, Burst& burst);
  void send_mixtures(Handoff& handoff, std::size_t packet_count, Burst& burst);
  void send_run(Handoff& handoff, std::span<const Symbol> inputs, Burst& burst);

  PacketSealer& sealer_;
  LinkCounters& counters_;
  const RepairScheme& scheme_;
  ReportRequest report_request_;
  std::size_t symbol_bytes_;
  std::size_t stored_bytes_;
  bool has_early_release_ = false;
  bool has_diverged_ = false;

  std::uint64_t first_id_ = 0;  // Of handoffs_.front().
  std::uint64_t next_id_ = 0;
  std::uint64_t express_end_id_ = 0;  // No handoff from this ID on is express.
  std::size_t queued_packets_ = 0;
  std::size_t unconfirmed_symbols_ = 0;
  std::size_t added_symbols_ = 0;
  std::size_t settled_symbols_ = 0;  // Released by the peer, or lost without repair.
  std::size_t peer_limit_ = 0;
  HandoffQueue<Handoff> handoffs_;
  std::array<std::deque<std::uint64_t>, kQueueCount> send_queues_;  // Handoff IDs.
  MixtureBuffers mixture_buffers_;
  PacketOffload* offload_ = nullptr;  // Set once a packet has been deferred.
};

}  // namespace crossflow
