// Collects and solves the handoffs of one session, and accounts for their credit.
#pragma once

#include <deque>

#include "coding/decoder.hpp"
#include "link/link_types.hpp"
#include "wire/control_packet.hpp"
#include "wire/packet.hpp"

namespace crossflow {

class HandoffReceiver {
 public:
  HandoffReceiver(const LinkSettings& settings, LinkObserver& observer, LinkCounters& counters);

  /// `symbol` is empty without payload. Returns true if a round has ended, so that the sender needs feedback.
  bool handle_packet(const DataHeader& header, Symbol symbol, TimePoint now);
  /// Sets the credit and handoff fields of `feedback`, which then refers to `report_buffer`.
  void fill_feedback(Feedback& feedback, MutableByteView report_buffer);
  /// Delivers the rows that have arrived of a CodingMode::EndToEnd handoff, whose last packet may be lost.
  void deliver_unrepaired_rows(TimePoint now);
  /// Delivers the originals of every incomplete handoff. Call at the end of the session.
  void deliver_partial_handoffs(TimePoint now);

  /// Returns true if the limit now differs so much from the advertised one that the sender needs feedback.
  bool set_limit(std::size_t symbols);
  void release_symbols(std::size_t count);

  [[nodiscard]] std::size_t get_receiving_symbols() const { return receiving_symbols_; }
  /// True once an authentic packet has contradicted this end's state, as after a bit flip in either node's memory.
  [[nodiscard]] bool has_diverged() const { return has_diverged_; }

 private:
  struct Handoff {
    std::optional<Decoder> decoder;  // Set from the first packet until completion.
    SymbolBatch batch;               // `symbols` are the decoder's slots.
    std::uint8_t symbol_count = 0;
    bool is_complete = false;
  };

  [[nodiscard]] bool contradicts_completed_handoff(const DataHeader& header) const;
  Handoff* find_or_open_handoff(const DataHeader& header);
  void complete_handoff(Handoff& handoff, TimePoint now);
  void add_unrepaired_row(const DataHeader& header, Symbol symbol, TimePoint now);
  bool reserve_credit(std::size_t symbol_count);
  void deliver_batch(SymbolBatch batch, TimePoint now);

  LinkObserver& observer_;
  LinkCounters& counters_;
  SymbolFormat format_;
  PortIndex port_;

  std::uint32_t first_id_ = 0;                  // Of handoffs_.front(); all earlier handoffs are complete.
  std::optional<std::uint32_t> open_round_id_;  // The handoff of the last packet, unless that packet ended a round.
  bool needs_original_masks_ = false;           // The sender retransmits rows, so a rank does not suffice.
  std::size_t receiving_symbols_ = 0;
  std::deque<Handoff> handoffs_;
  std::array<std::uint8_t, 32>
      recent_symbol_counts_{};  // Of the last handoffs before first_id_, by ID modulo the size.
  bool has_diverged_ = false;

  // Totals for the session: released <= delivered <= reserved <= granted.
  std::size_t released_symbols_ = 0;
  std::size_t delivered_symbols_ = 0;
  std::size_t reserved_symbols_ = 0;
  std::size_t granted_symbols_ = 0;
  std::size_t limit_ = 0;
  std::size_t advertised_limit_ = 0;

  std::uint32_t unrepaired_symbols_ = 0;
  SymbolBatch unrepaired_batch_;
};

}  // namespace crossflow
