#include "forwarding/credit_pool.hpp"

namespace crossflow {
namespace {

/// Longer than a link's round trip.
constexpr Duration kRebalanceInterval = 100ms;
constexpr double kInflowRetention = 0.7;

constexpr std::size_t subtract_saturating(std::size_t value, std::size_t amount) {
  return value - std::min(value, amount);
}

}  // namespace

CreditPool::CreditPool(std::size_t port_count, std::size_t capacity_symbols)
    : ports_(port_count),
      capacity_symbols_(std::max(capacity_symbols, port_count)),
      reserve_symbols_(std::max<std::size_t>(1, capacity_symbols / (4 * std::max<std::size_t>(1, port_count)))) {}

void CreditPool::open_session(PortIndex port) {
  ports_[port].is_open = true;
  ports_[port].limit = std::min(reserve_symbols_, subtract_saturating(capacity_symbols_, queued_symbols_));
  needs_rebalancing_ = true;
}

void CreditPool::close_session(PortIndex port) {
  ports_[port] = {.session_number = ports_[port].session_number + 1};
  needs_rebalancing_ = true;
}

CreditSource CreditPool::add_received(PortIndex port, std::size_t symbol_count) {
  PortCredit& credit = ports_[port];
  add_returned(symbol_count);
  credit.queued_symbols += symbol_count;
  credit.recent_symbols += static_cast<double>(symbol_count);
  return {port, credit.session_number};
}

void CreditPool::add_returned(std::size_t symbol_count) {
  queued_symbols_ += symbol_count;
  needs_rebalancing_ = true;
}

bool CreditPool::remove_queued(const std::optional<CreditSource>& source, std::size_t symbol_count) {
  queued_symbols_ -= symbol_count;
  needs_rebalancing_ = true;
  if (!source || ports_[source->port].session_number != source->session_number) return false;
  ports_[source->port].queued_symbols -= symbol_count;
  return true;
}

bool CreditPool::rebalance(TimePoint now) {
  if (!needs_rebalancing_ || now < next_rebalance_time_) return false;
  needs_rebalancing_ = false;
  next_rebalance_time_ = now + kRebalanceInterval;

  const auto get_weight = [](const PortCredit& credit) { return credit.recent_symbols + kMaxGenerationSymbols; };
  double total_weight = 0;
  std::size_t sessionless_symbols = queued_symbols_;
  std::size_t committed_symbols = 0;
  for (const PortCredit& credit : ports_) {
    if (credit.is_open) total_weight += get_weight(credit);
    sessionless_symbols -= credit.queued_symbols;
    committed_symbols += std::max(credit.limit, credit.queued_symbols);
  }
  const std::size_t usable_symbols = subtract_saturating(capacity_symbols_, sessionless_symbols);
  const std::size_t reserve_symbols = std::min(reserve_symbols_, usable_symbols / ports_.size());
  const std::size_t shared_symbols = usable_symbols - reserve_symbols * ports_.size();
  std::size_t free_symbols = subtract_saturating(usable_symbols, committed_symbols);

  for (PortCredit& credit : ports_) {
    if (!credit.is_open) continue;
    const std::size_t target = reserve_symbols + static_cast<std::size_t>(static_cast<double>(shared_symbols) *
                                                                          get_weight(credit) / total_weight);
    const std::size_t committed = std::max(credit.limit, credit.queued_symbols);
    credit.limit = std::min(target, committed + free_symbols);
    free_symbols -= subtract_saturating(credit.limit, committed);
    credit.recent_symbols *= kInflowRetention;
    needs_rebalancing_ |= credit.limit < target;
  }
  return true;
}

Deadline CreditPool::get_deadline() const { return needs_rebalancing_ ? Deadline(next_rebalance_time_) : std::nullopt; }

}  // namespace crossflow
