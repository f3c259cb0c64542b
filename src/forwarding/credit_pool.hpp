// Divides a node's relay buffer between the credit of its ports and its own unconfirmed handoffs.
#pragma once

#include <vector>

#include "forwarding/relay_queue.hpp"

namespace crossflow {

/// Every port keeps a reserve, so a link whose direction reverses can always start. The rest follows recent traffic, so
/// a source can use most of the buffer for sending. Credit that is withdrawn from one port goes to another only one
/// rebalancing later, or at least 1 s later if the peer is sending, because it may already have used that credit.
class CreditPool {
 public:
  CreditPool(std::size_t port_count, std::size_t capacity_symbols);

  /// Starts a session whose peer may send data.
  void open_session(PortIndex port);
  /// The session's queued symbols stay charged to the pool until they are removed.
  void close_session(PortIndex port);

  CreditSource add_received(PortIndex port, std::size_t symbol_count);
  void add_returned(std::size_t symbol_count);
  /// Returns true if `source` is a live session, to which the caller must then release the credit.
  bool remove_queued(const std::optional<CreditSource>& source, std::size_t symbol_count);

  void add_sent(std::size_t symbol_count);
  /// Reports the symbols that the links hold for handoffs in progress.
  void set_unconfirmed(std::size_t symbol_count) { get_send_account().held_symbols = symbol_count; }

  /// Recomputes the limits if that is due. Returns true if it did.
  bool rebalance(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  [[nodiscard]] std::size_t get_limit(PortIndex port) const { return accounts_[port].limit; }
  [[nodiscard]] std::size_t get_queued_symbols() const;
  [[nodiscard]] std::size_t get_free_send_symbols() const;

 private:
  struct Account {
    bool is_open = false;
    std::uint64_t session_number = 0;
    std::size_t limit = 0;
    std::size_t reserve_symbols = 0;
    std::size_t held_symbols = 0;
    double recent_symbols = 0;
    /// The highest limits that the peer was offered in the current and the previous withdrawal period.
    std::size_t peak_limit = 0;
    std::size_t previous_peak_limit = 0;

    [[nodiscard]] std::size_t get_committed_symbols() const;
  };

  void record_offered_limits(TimePoint now);
  Account& get_send_account() { return accounts_.back(); }
  [[nodiscard]] std::size_t get_committed_symbols() const;

  std::vector<Account> accounts_;  ///< One for each port, then one for sending.
  std::size_t drain_reserve_symbols_;
  std::size_t capacity_symbols_;         ///< Without the drain reserve.
  std::size_t sessionless_symbols_ = 0;  ///< Queued, and charged to no account: returned, or of an ended session.
  bool needs_rebalancing_ = false;
  TimePoint next_rebalance_time_;
  TimePoint withdrawal_period_end_;
};

}  // namespace crossflow
