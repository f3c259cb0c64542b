// Divides a node's relay buffer between the credit of its ports and its own unconfirmed handoffs.
#pragma once

#include <vector>

#include "mesh/forwarding/relay_queue.hpp"

namespace crossflow {

/// Returns the credit that a receiver keeps offering, and that its sender uses only for express data, while
/// `queued_symbols` of their link wait in the receiver. That queue would otherwise block the data that may overtake it.
constexpr std::size_t get_express_credit(std::size_t queued_symbols) { return queued_symbols / 4; }

/// Every port keeps a reserve, so a link whose direction reverses can always start. The rest follows each account's
/// recent rate times the time for which it holds a symbol, so a source can use most of the buffer for sending, and a
/// long link gets more than a short one. Credit that is withdrawn from one port goes to another only several round
/// trips later and once the peer has learned of that, because it may already have used the credit. An idle peer on a
/// silent link loses it one rebalancing later.
class CreditPool {
 public:
  /// While the traffic needs more than `capacity_symbols`, the capacity grows up to `max_port_symbols` for each port.
  CreditPool(std::size_t port_count, std::size_t capacity_symbols, std::size_t max_port_symbols = 0);

  void add_port();
  /// Starts a session whose peer may send data.
  void open_session(PortIndex port);
  /// The session's queued symbols stay charged to the pool until they are removed.
  void close_session(PortIndex port);
  /// Closes the session, and opens it again if it was open.
  void reset_session(PortIndex port);

  /// The hold times are those of LinkStatus. The peer knows every limit that was offered before `confirmed_send_time`.
  void set_link_timing(PortIndex port, Duration send_hold_time, Duration receive_hold_time,
                       TimePoint confirmed_send_time);
  void set_silent(PortIndex port, bool is_silent) { accounts_[port].is_silent = is_silent; }

  CreditSource add_received(PortIndex port, std::size_t symbol_count);
  void add_returned(std::size_t symbol_count);
  /// Returns true if `source` is a live session, to which the caller must then release the credit. That port's
  /// limit may have fallen, and must be applied together with the release.
  bool remove_queued(const std::optional<CreditSource>& source, std::size_t symbol_count);

  void add_sent(PortIndex port, std::size_t symbol_count);
  /// Reports the symbols that the links hold for handoffs in progress.
  void set_unconfirmed(std::size_t symbol_count);
  /// Reports how many of those belong to links without feedback. They do not count against the other links' limit.
  void set_blocked(std::size_t symbol_count) { blocked_symbols_ = symbol_count; }

  /// Recomputes the limits if that is due. Returns true if it did.
  bool rebalance_credit(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  [[nodiscard]] std::size_t get_limit(PortIndex port) const { return accounts_[port].limit; }
  [[nodiscard]] std::size_t get_queued_symbols() const;
  [[nodiscard]] std::size_t get_free_send_symbols() const;
  /// Returns the capacity at which the recent traffic would not wait for memory.
  [[nodiscard]] std::size_t get_required_symbols() const { return static_cast<std::size_t>(required_symbols_); }

 private:
  static constexpr double kInitialHoldSeconds = 0.05;

  struct Account {
    bool is_open = false;
    std::uint64_t session_number = 0;
    std::size_t limit = 0;
    std::size_t reserve_symbols = 0;
    std::size_t held_symbols = 0;
    double recent_symbols = 0;
    double recent_symbol_seconds = 0;  ///< recent_symbols, each weighted by its hold time.
    double send_hold_seconds = kInitialHoldSeconds;
    double receive_hold_seconds = kInitialHoldSeconds;
    TimePoint confirmed_send_time = TimePoint::max();
    TimePoint withdrawal_period_start = TimePoint::min();
    /// The highest limits that the peer was offered in the current and the previous withdrawal period.
    std::size_t peak_limit = 0;
    std::size_t previous_peak_limit = 0;
    bool is_silent = false;

    void add_symbols(std::size_t symbol_count, double hold_seconds);
    [[nodiscard]] std::size_t get_committed_symbols() const;
  };

  void divide_port_reserves();
  /// Symbols that leave a queue stay in the buffer until a link confirms them. If there is no room for their
  /// replacements too, this lowers the limit, so that their release gives the peer no new credit.
  void withhold_credit(Account& account, std::size_t symbol_count);
  void record_offered_limits(TimePoint now);
  Account& get_send_account() { return accounts_.back(); }
  [[nodiscard]] std::size_t get_committed_symbols() const;

  std::vector<Account> accounts_;  ///< One for each port, then one for sending.
  std::size_t drain_reserve_symbols_;
  std::size_t min_capacity_symbols_;  ///< These two exclude the drain reserve.
  std::size_t capacity_symbols_ = min_capacity_symbols_;
  std::size_t max_port_symbols_;
  std::size_t blocked_symbols_ = 0;
  std::size_t sessionless_symbols_ = 0;  ///< Queued, and charged to no account: returned, or of an ended session.
  bool needs_rebalancing_ = false;
  TimePoint next_rebalance_time_;
  double required_symbols_ = 0;
};

}  // namespace crossflow
