// Sends handoffs under the peer's credit, and repairs each one until the peer reports its full rank.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "link/packet_sealer.hpp"
#include "link/proactive_repair.hpp"
#include "wire/control_packet.hpp"
#include "wire/handoff_report.hpp"

namespace crossflow {

/// A handoff is sent in rounds: first its rows, then after each report the remaining deficit. No state is kept for
/// single packets.
class HandoffSender {
 public:
  HandoffSender(const LinkSettings& settings, PacketSealer& sealer, LinkCounters& counters);

  /// `batch` has at most get_credit_symbols() rows.
  void add_batch(SymbolBatch batch, const ProactiveRepair& proactive);
  /// `data_packet_count` is the number of data packets up to the highest packet that `feedback` reports.
  void handle_feedback(const Feedback& feedback, std::uint32_t data_packet_count, const ProactiveRepair& proactive);
  /// Sends `packet_count` packets, at most get_queued_packets(): repairs, then express handoffs, then the others.
  void send_packets(std::size_t packet_count, TimePoint now, DatagramSink& sink);
  /// Removes the rows that the peer has not confirmed. Call at the end of the session.
  std::vector<SymbolBatch> take_unconfirmed_batches();

  [[nodiscard]] std::size_t get_queued_packets() const { return queued_packets_; }
  [[nodiscard]] std::size_t get_unconfirmed_symbols() const { return unconfirmed_symbols_; }
  [[nodiscard]] std::size_t get_outstanding_symbols() const { return added_symbols_ - settled_symbols_; }
  [[nodiscard]] std::size_t get_credit_symbols() const;
  /// True once the peer has reported a handoff as incomplete that this end has already discarded as confirmed.
  [[nodiscard]] bool has_diverged() const { return has_diverged_; }

 private:
  /// Mixtures are computed in groups, so that the rows are read once for several of them.
  static constexpr std::size_t kMixtureGroupSize = 12;

  struct Handoff {
    SymbolBatch batch;
    // Bit i of these masks is the i-th row of the batch.
    std::uint64_t queued_originals = 0;
    std::uint64_t confirmed_originals = 0;
    std::uint32_t last_packet_number = 0;
    std::uint16_t next_mixture_index = 0;
    std::uint8_t symbol_count = 0;
    std::uint8_t queued_packets = 0;     // The originals, then mixtures.
    std::uint8_t proactive_packets = 0;  // At the end of the current round.
    bool is_repairing = false;
    bool is_confirmed = false;
  };
  enum QueueIndex : std::uint8_t { kRepairQueue, kExpressQueue, kBulkQueue, kQueueCount };

  void start_round(std::uint32_t id, Handoff& handoff, std::size_t deficit, const ProactiveRepair& proactive);
  void confirm_handoff(Handoff& handoff);
  void remove_confirmed_handoffs();
  void send_round_packets(Handoff& handoff, DataHeader& header, std::size_t packet_count, TimePoint now,
                          DatagramSink& sink);
  void send_mixtures(Handoff& handoff, DataHeader& header, std::size_t packet_count, TimePoint now, DatagramSink& sink);
  void send_symbol(Handoff& handoff, DataHeader& header, std::uint8_t* symbol, TimePoint now, DatagramSink& sink);

  PacketSealer& sealer_;
  LinkCounters& counters_;
  std::size_t symbol_bytes_;
  bool has_payload_;
  CodingMode coding_;
  bool has_diverged_ = false;

  std::uint32_t first_id_ = 0;  // Of handoffs_.front().
  std::uint32_t next_id_ = 0;
  std::size_t queued_packets_ = 0;
  std::size_t unconfirmed_symbols_ = 0;
  std::size_t added_symbols_ = 0;
  std::size_t settled_symbols_ = 0;  // Released by the peer, or lost without repair.
  std::size_t peer_limit_ = 0;
  std::deque<Handoff> handoffs_;
  std::array<std::deque<std::uint32_t>, kQueueCount> send_queues_;  // Handoff IDs.
  /// Allocated on first use and reused, because a new Symbol is not in the cache.
  std::array<Symbol, kMixtureGroupSize> mixture_buffers_;
};

}  // namespace crossflow
