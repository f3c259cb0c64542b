// Estimates the deadlines of the symbols that a neighbor has not yet forwarded.
#pragma once

#include <vector>

#include "base/time.hpp"

namespace crossflow::prices {

/// The neighbor reports only a count. It forwards the earliest deadline first, so the latest ones are those that
/// remain.
class OutstandingDeadlines {
 public:
  /// `outstanding_symbols` is the link's count before this handoff.
  void add_handoff(TimePoint deadline, std::size_t symbol_count, std::size_t outstanding_symbols);
  /// May include symbols that the neighbor has forwarded since the last handoff.
  [[nodiscard]] std::size_t count_symbols_after(TimePoint deadline) const;

 private:
  struct Handoff {
    TimePoint deadline;
    std::size_t symbol_count;
  };
  std::vector<Handoff> handoffs_;  ///< Latest deadline first.
  std::size_t symbol_count_ = 0;
};

}  // namespace crossflow::prices
