#include "mesh/forwarding/credit_pool.hpp"

#include <span>
#include <utility>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

/// Longer than a link's round trip.
constexpr Duration kRebalanceInterval = 100ms;
/// Longer than the handoffs that a peer has started need to arrive, in hold times of their link and at most in seconds.
constexpr double kWithdrawalHoldTimes = 4;
constexpr double kMaxWithdrawalSeconds = 1;
constexpr double kTrafficRetention = 0.7;
/// Queued symbols add to a port's weight up to this time at its recent rate, so a blocked queue earns no credit.
constexpr double kMaxWeightedQueueSeconds = 1;
/// The ports together keep an eighth of the buffer, and sending keeps a sixteenth.
constexpr std::size_t kPortReserveDivisor = 8;
constexpr std::size_t kSendReserveDivisor = 16;
/// This part belongs to no account, so that a buffer that returned symbols have filled can still start a handoff.
constexpr std::size_t kDrainReserveDivisor = 128;
/// What the reserves and the fluctuation of the traffic leave for its mean.
constexpr double kUsableFraction = 0.75;
/// A capacity that may grow is this multiple of the required one, which is measured on the traffic that it limits.
constexpr double kHeadroomRatio = 2;

}  // namespace

CreditPool::CreditPool(std::size_t port_count, std::size_t capacity_symbols, std::size_t max_port_symbols)
    : accounts_(port_count),
      drain_reserve_symbols_(std::max<std::size_t>(1, capacity_symbols / kDrainReserveDivisor)),
      min_capacity_symbols_(std::max(subtract_saturating(capacity_symbols, drain_reserve_symbols_), port_count + 1)),
      max_port_symbols_(max_port_symbols) {
  const std::size_t send_reserve = std::max<std::size_t>(1, capacity_symbols_ / kSendReserveDivisor);
  accounts_.push_back({.is_open = true, .limit = send_reserve, .reserve_symbols = send_reserve});
  divide_port_reserves();
}

void CreditPool::add_port() {
  accounts_.insert(accounts_.end() - 1, Account());
  min_capacity_symbols_ = std::max(min_capacity_symbols_, accounts_.size());
  capacity_symbols_ = std::max(capacity_symbols_, min_capacity_symbols_);
  divide_port_reserves();
}

void CreditPool::divide_port_reserves() {
  const std::size_t port_count = accounts_.size() - 1;
  for (Account& account : std::span(accounts_).first(port_count))
    account.reserve_symbols = std::max<std::size_t>(1, min_capacity_symbols_ / kPortReserveDivisor / port_count);
}

void CreditPool::open_session(PortIndex port) {
  accounts_[port].is_open = true;
  needs_rebalancing_ = true;
}

void CreditPool::close_session(PortIndex port) {
  Account& account = accounts_[port];
  sessionless_symbols_ += account.held_symbols;
  account = {.session_number = account.session_number + 1, .reserve_symbols = account.reserve_symbols};
  needs_rebalancing_ = true;
}

void CreditPool::reset_session(PortIndex port) {
  const bool was_open = accounts_[port].is_open;
  close_session(port);
  if (was_open) open_session(port);
}

void CreditPool::set_link_timing(PortIndex port, Duration send_hold_time, Duration receive_hold_time,
                                 TimePoint confirmed_send_time) {
  accounts_[port].send_hold_seconds = to_seconds(send_hold_time);
  accounts_[port].receive_hold_seconds = to_seconds(receive_hold_time);
  accounts_[port].confirmed_send_time = confirmed_send_time;
}

CreditSource CreditPool::add_received(PortIndex port, std::size_t symbol_count) {
  Account& account = accounts_[port];
  needs_rebalancing_ = true;
  account.add_symbols(symbol_count, account.receive_hold_seconds);
  return {port, account.session_number};
}

void CreditPool::add_returned(std::size_t symbol_count) {
  sessionless_symbols_ += symbol_count;
  needs_rebalancing_ = true;
}

bool CreditPool::remove_queued(const std::optional<CreditSource>& source, std::size_t symbol_count) {
  needs_rebalancing_ = true;
  const bool is_live = source && accounts_[source->port].session_number == source->session_number;
  std::size_t& charged_symbols = is_live ? accounts_[source->port].held_symbols : sessionless_symbols_;
  CROSSFLOW_CHECK(symbol_count <= charged_symbols);  // Credit returns once, and to the account that was charged.
  charged_symbols -= symbol_count;
  if (is_live && sessionless_symbols_ > 0) withhold_credit(accounts_[source->port], symbol_count);
  return is_live;
}

void CreditPool::withhold_credit(Account& account, std::size_t symbol_count) {
  const Account& sending = get_send_account();
  const std::size_t port_symbols = get_committed_symbols() - sending.get_committed_symbols();
  const std::size_t excess =
      subtract_saturating(sessionless_symbols_ + port_symbols + sending.held_symbols + symbol_count,
                          capacity_symbols_ + drain_reserve_symbols_);
  for (std::size_t* limit : {&account.limit, &account.peak_limit, &account.previous_peak_limit})
    *limit = subtract_saturating(*limit, std::min(excess, symbol_count));
}

void CreditPool::add_sent(PortIndex port, std::size_t symbol_count) {
  get_send_account().add_symbols(symbol_count, accounts_[port].send_hold_seconds);
  needs_rebalancing_ = true;
}

void CreditPool::set_unconfirmed(std::size_t symbol_count) {
  // A link holds no symbol that add_sent() has not charged.
  CROSSFLOW_CHECK(symbol_count <= get_send_account().held_symbols);
  get_send_account().held_symbols = symbol_count;
}

void CreditPool::Account::add_symbols(std::size_t symbol_count, double hold_seconds) {
  held_symbols += symbol_count;
  recent_symbols += static_cast<double>(symbol_count);
  recent_symbol_seconds += static_cast<double>(symbol_count) * hold_seconds;
}

std::size_t CreditPool::Account::get_committed_symbols() const {
  return std::max({limit, held_symbols, peak_limit, previous_peak_limit});
}

void CreditPool::record_offered_limits(TimePoint now) {
  for (Account& account : std::span(accounts_).first(accounts_.size() - 1)) {
    const double period = std::min(kWithdrawalHoldTimes * account.receive_hold_seconds, kMaxWithdrawalSeconds);
    if (now >= account.withdrawal_period_start + from_seconds(period) &&
        account.confirmed_send_time > account.withdrawal_period_start) {
      account.withdrawal_period_start = now;
      account.previous_peak_limit = std::exchange(account.peak_limit, 0);
    }
    account.peak_limit = std::max(account.peak_limit, account.limit);
    // A silent link confirms nothing. Its withdrawn credit goes to other accounts, so the peer must not regain it.
    if (account.is_silent && account.recent_symbols < 1) account.peak_limit = account.previous_peak_limit = 0;
  }
}

bool CreditPool::rebalance_credit(TimePoint now) {
  if (!needs_rebalancing_ || now < next_rebalance_time_) return false;
  needs_rebalancing_ = false;
  next_rebalance_time_ = now + kRebalanceInterval;
  record_offered_limits(now);

  double total_symbols = 1;
  double total_symbol_seconds = kInitialHoldSeconds;
  for (const Account& account : accounts_) {
    total_symbols += account.recent_symbols;
    total_symbol_seconds += account.recent_symbol_seconds;
  }
  const double idle_weight = kMaxGenerationSymbols * total_symbol_seconds / total_symbols;
  const auto get_weight = [&](const Account& account) {
    // A received symbol also holds its credit while it waits in the relay queue.
    const double queued_symbols = &account == &get_send_account() ? 0 : static_cast<double>(account.held_symbols);
    const double queued_symbol_seconds = queued_symbols * to_seconds(kRebalanceInterval) / (1 - kTrafficRetention);
    return account.recent_symbol_seconds +
           std::min(queued_symbol_seconds, account.recent_symbols * kMaxWeightedQueueSeconds) + idle_weight;
  };
  // Little's law. A steady rate accumulates to its symbols of one interval, divided by the decay.
  const double mean_held_symbols = total_symbol_seconds * (1 - kTrafficRetention) / to_seconds(kRebalanceInterval);
  required_symbols_ += (mean_held_symbols / kUsableFraction - required_symbols_) * (1 - kTrafficRetention);
  const auto target_capacity = static_cast<std::size_t>(kHeadroomRatio * required_symbols_);
  needs_rebalancing_ = target_capacity > min_capacity_symbols_;  // It must decay without traffic.
  capacity_symbols_ =
      std::max(min_capacity_symbols_, std::min(target_capacity, (accounts_.size() - 1) * max_port_symbols_));

  double total_weight = 0;
  std::size_t reserved_symbols = 0;
  for (const Account& account : accounts_) {
    if (account.is_open) total_weight += get_weight(account);
    reserved_symbols += account.reserve_symbols;
  }
  const std::size_t usable_symbols = subtract_saturating(capacity_symbols_, sessionless_symbols_);
  const auto shared_symbols =
      static_cast<double>(subtract_saturating(usable_symbols, reserved_symbols + blocked_symbols_));
  std::size_t free_symbols = subtract_saturating(usable_symbols, get_committed_symbols());

  const auto get_target = [&](const Account& account) {
    return (&account == &get_send_account() ? blocked_symbols_ : 0) + account.reserve_symbols +
           static_cast<std::size_t>(shared_symbols * get_weight(account) / total_weight);
  };
  std::size_t total_deficit = 0;
  for (const Account& account : accounts_) {
    if (account.is_open) total_deficit += subtract_saturating(get_target(account), account.get_committed_symbols());
  }

  // Free symbols are divided in proportion to the deficits. Under fluctuating traffic, serving the accounts in order
  // would leave none for the last ones.
  for (Account& account : accounts_) {
    if (!account.is_open) continue;
    const std::size_t target = get_target(account);
    const std::size_t deficit = subtract_saturating(target, account.get_committed_symbols());
    const std::size_t increase = free_symbols >= total_deficit ? deficit : deficit * free_symbols / total_deficit;
    const std::size_t queued_symbols = &account == &get_send_account() ? 0 : account.held_symbols;
    const std::size_t min_limit = std::min(account.limit, queued_symbols + get_express_credit(queued_symbols));
    account.limit = std::max(min_limit, target - deficit + increase);
    free_symbols -= increase;
    total_deficit -= deficit;
    account.recent_symbols *= kTrafficRetention;
    account.recent_symbol_seconds *= kTrafficRetention;
    needs_rebalancing_ |= account.limit < target;
  }
  return true;
}

OptionalTime CreditPool::get_wake_time() const {
  return needs_rebalancing_ ? OptionalTime(next_rebalance_time_) : std::nullopt;
}

std::size_t CreditPool::get_queued_symbols() const {
  std::size_t symbol_count = sessionless_symbols_;
  for (const Account& account : std::span(accounts_).first(accounts_.size() - 1)) symbol_count += account.held_symbols;
  return symbol_count;
}

std::size_t CreditPool::get_free_send_symbols() const {
  const Account& account = accounts_.back();
  const std::size_t free_symbols = subtract_saturating(account.limit, account.held_symbols);
  if (sessionless_symbols_ == 0) return free_symbols;
  // Returned symbols have left the send account, but not the buffer.
  const std::size_t excess = subtract_saturating(sessionless_symbols_ + get_committed_symbols(), capacity_symbols_);
  const std::size_t free_reserve = subtract_saturating(drain_reserve_symbols_, account.held_symbols);
  return std::max(subtract_saturating(free_symbols, excess), std::min(free_symbols, free_reserve));
}

std::size_t CreditPool::get_committed_symbols() const {
  std::size_t symbol_count = 0;
  for (const Account& account : accounts_) symbol_count += account.get_committed_symbols();
  return symbol_count;
}

}  // namespace crossflow
