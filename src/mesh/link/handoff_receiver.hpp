// Passes on each symbol that raises the rank of its handoff, and accounts for the credit of one session.
#pragma once

#include "base/coding/decoder.hpp"
#include "base/wire/control_packet.hpp"
#include "mesh/link/handoff_queue.hpp"
#include "mesh/link/link_types.hpp"
#include "mesh/link/packet_offload.hpp"

namespace crossflow {

/// Tracks coefficients only. It solves nothing, and holds symbols only to join consecutive packets into a batch.
class HandoffReceiver {
 public:
  HandoffReceiver(const LinkSettings& settings, LinkObserver& observer, LinkCounters& counters);

  /// Takes the run's `symbols`. Returns true if a round has ended, so that the sender needs feedback.
  bool handle_run(const IncomingRun& run, std::span<Symbol> symbols, TimePoint now);
  /// Delivers the symbols that have arrived. Call it when no further packet is pending, and at the end of the session.
  void deliver_received_rows(TimePoint now);
  /// Sets the credit and handoff fields of `feedback`, which then refers to `report_buffer`. The reports start after
  /// feedback.skipped_handoffs. Returns the value of that field which continues them, or 0 if they are complete.
  /// With `reports_new_masks`, the first report after each change of a handoff has its mask, for an early release.
  std::uint32_t fill_feedback(Feedback& feedback, bool reports_new_masks, MutableByteView report_buffer);

  /// Returns true if the limit now differs so much from the advertised one that the sender needs feedback.
  bool set_limit(std::size_t symbols);
  void release_symbols(std::size_t count);

  [[nodiscard]] std::size_t get_receiving_symbols() const { return batch_.symbols.size(); }
  /// True once an authentic packet has contradicted this end's state, as after a bit flip in either node's memory.
  [[nodiscard]] bool has_diverged() const { return has_diverged_; }

 private:
  struct Handoff {
    std::optional<Decoder> decoder;  // Set from the first packet until completion.
    std::uint64_t row_mask = 0;
    std::uint8_t symbol_count = 0;
    bool is_complete = false;
    bool has_new_mask = false;  // An original has arrived since the last report.
  };

  bool handle_packets(const IncomingRun& run, std::span<Symbol> symbols, TimePoint now);
  [[nodiscard]] bool contradicts_completed_handoff(std::uint64_t id, std::size_t symbol_count) const;
  Handoff* find_or_open_handoff(std::uint64_t id, const DataHeader& header);
  void complete_handoff(Handoff& handoff);
  bool reserve_credit(std::size_t symbol_count);
  [[nodiscard]] bool can_join_batch(const DataHeader& header, std::uint64_t row_mask) const;
  void accept_symbols(const IncomingRun& run, std::span<Symbol> symbols, TimePoint now);
  void check_conservation() const;

  LinkObserver& observer_;
  LinkCounters& counters_;
  PortIndex port_;

  std::uint64_t first_id_ = 0;                  // Of handoffs_.front(); all earlier handoffs are complete.
  std::optional<std::uint64_t> open_round_id_;  // The handoff of the last packet, unless that packet ended a round.
  bool needs_masks_ = false;                    // The sender retransmits symbols, so a rank does not suffice.
  bool has_diverged_ = false;
  HandoffQueue<Handoff> handoffs_;
  /// Of the last handoffs before first_id_, by ID modulo the size.
  std::array<std::uint8_t, 32> recent_symbol_counts_{};
  SymbolBatch batch_;  // Accepted, and not yet delivered.

  // Totals for the session. See check_conservation().
  std::size_t released_symbols_ = 0;
  std::size_t delivered_symbols_ = 0;
  std::size_t reserved_symbols_ = 0;
  std::size_t granted_symbols_ = 0;
  std::size_t unrepaired_symbols_ = 0;

  std::size_t awaited_symbols_ = 0;  // The sum of the deficits of the open handoffs.
  std::size_t limit_ = 0;
  std::size_t advertised_limit_ = 0;
};

}  // namespace crossflow
