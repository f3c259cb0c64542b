#include "forwarding/credit_pool.hpp"

namespace crossflow {
namespace {

/// Longer than a link's round trip.
constexpr Duration kRebalanceInterval = 100ms;
constexpr double kTrafficRetention = 0.7;
/// The ports together keep an eighth of the buffer, and sending keeps a sixteenth.
constexpr std::size_t kPortReserveDivisor = 8;
constexpr std::size_t kSendReserveDivisor = 16;

constexpr std::size_t subtract_saturating(std::size_t value, std::size_t amount) {
  return value - std::min(value, amount);
}

}  // namespace

CreditPool::CreditPool(std::size_t port_count, std::size_t capacity_symbols)
    : accounts_(port_count), capacity_symbols_(std::max(capacity_symbols, port_count + 1)) {
  for (Account& account : accounts_)
    account.reserve_symbols = std::max<std::size_t>(1, capacity_symbols_ / kPortReserveDivisor / port_count);
  const std::size_t send_reserve = std::max<std::size_t>(1, capacity_symbols_ / kSendReserveDivisor);
  accounts_.push_back({.is_open = true, .limit = send_reserve, .reserve_symbols = send_reserve});
}

void CreditPool::open_session(PortIndex port) {
  accounts_[port].is_open = true;
  needs_rebalancing_ = true;
}

void CreditPool::close_session(PortIndex port) {
  Account& account = accounts_[port];
  account = {.session_number = account.session_number + 1, .reserve_symbols = account.reserve_symbols};
  needs_rebalancing_ = true;
}

CreditSource CreditPool::add_received(PortIndex port, std::size_t symbol_count) {
  Account& account = accounts_[port];
  add_returned(symbol_count);
  account.held_symbols += symbol_count;
  account.recent_symbols += static_cast<double>(symbol_count);
  return {port, account.session_number};
}

void CreditPool::add_returned(std::size_t symbol_count) {
  queued_symbols_ += symbol_count;
  needs_rebalancing_ = true;
}

bool CreditPool::remove_queued(const std::optional<CreditSource>& source, std::size_t symbol_count) {
  queued_symbols_ -= symbol_count;
  needs_rebalancing_ = true;
  if (!source || accounts_[source->port].session_number != source->session_number) return false;
  accounts_[source->port].held_symbols -= symbol_count;
  return true;
}

void CreditPool::add_sent(std::size_t symbol_count) {
  get_send_account().held_symbols += symbol_count;
  get_send_account().recent_symbols += static_cast<double>(symbol_count);
  needs_rebalancing_ = true;
}

bool CreditPool::rebalance(TimePoint now) {
  if (!needs_rebalancing_ || now < next_rebalance_time_) return false;
  needs_rebalancing_ = false;
  next_rebalance_time_ = now + kRebalanceInterval;

  const auto get_weight = [](const Account& account) { return account.recent_symbols + kMaxGenerationSymbols; };
  double total_weight = 0;
  std::size_t sessionless_symbols = queued_symbols_ + get_send_account().held_symbols;
  std::size_t committed_symbols = 0;
  std::size_t reserved_symbols = 0;
  for (const Account& account : accounts_) {
    if (account.is_open) total_weight += get_weight(account);
    sessionless_symbols -= account.held_symbols;
    committed_symbols += std::max(account.limit, account.held_symbols);
    reserved_symbols += account.reserve_symbols;
  }
  const std::size_t usable_symbols = subtract_saturating(capacity_symbols_, sessionless_symbols);
  const auto shared_symbols = static_cast<double>(subtract_saturating(usable_symbols, reserved_symbols));
  std::size_t free_symbols = subtract_saturating(usable_symbols, committed_symbols);

  for (Account& account : accounts_) {
    if (!account.is_open) continue;
    const std::size_t target =
        account.reserve_symbols + static_cast<std::size_t>(shared_symbols * get_weight(account) / total_weight);
    const std::size_t committed = std::max(account.limit, account.held_symbols);
    account.limit = std::min(target, committed + free_symbols);
    free_symbols -= subtract_saturating(account.limit, committed);
    account.recent_symbols *= kTrafficRetention;
    needs_rebalancing_ |= account.limit < target;
  }
  return true;
}

Deadline CreditPool::get_deadline() const { return needs_rebalancing_ ? Deadline(next_rebalance_time_) : std::nullopt; }

std::size_t CreditPool::get_free_send_symbols() const {
  return subtract_saturating(accounts_.back().limit, accounts_.back().held_symbols);
}

}  // namespace crossflow
