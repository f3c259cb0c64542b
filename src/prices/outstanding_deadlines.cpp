#include "prices/outstanding_deadlines.hpp"

namespace crossflow::prices {
namespace {

/// Handoffs whose deadlines are this close share an entry, so the list stays short at any link rate.
using DeadlineResolution = std::chrono::duration<std::int64_t, std::deci>;

}  // namespace

void OutstandingDeadlines::add_handoff(TimePoint deadline, std::size_t symbol_count, std::size_t outstanding_symbols) {
  while (symbol_count_ > outstanding_symbols) {
    const std::size_t forwarded_count = std::min(handoffs_.back().symbol_count, symbol_count_ - outstanding_symbols);
    symbol_count_ -= forwarded_count;
    handoffs_.back().symbol_count -= forwarded_count;
    if (handoffs_.back().symbol_count == 0) handoffs_.pop_back();
  }
  deadline = std::chrono::floor<DeadlineResolution>(deadline);
  auto entry = std::ranges::lower_bound(handoffs_, deadline, std::greater{}, &Handoff::deadline);
  if (entry == handoffs_.end() || entry->deadline != deadline) entry = handoffs_.insert(entry, {deadline, 0});
  entry->symbol_count += symbol_count;
  symbol_count_ += symbol_count;
}

std::size_t OutstandingDeadlines::count_symbols_after(TimePoint deadline) const {
  std::size_t count = 0;
  for (auto entry = handoffs_.begin(); entry != handoffs_.end() && entry->deadline > deadline; ++entry)
    count += entry->symbol_count;
  return count;
}

}  // namespace crossflow::prices
