#include "ground/store/entry_chains.hpp"

namespace crossflow {

Result<std::uint64_t> find_last_number(std::uint64_t start, const std::function<Result<bool>(std::uint64_t)>& test) {
  bool is_bounded = false;
  for (std::uint64_t step = 1; step > 0; step = is_bounded ? step / 2 : step * 2) {
    ASSIGN_OR_RETURN(const bool has_passed, test(start + step));
    if (has_passed) start += step;
    is_bounded |= !has_passed;
  }
  return start;
}

bool is_superseded(const HistoryHeads& heads, const HistoryChain& chain) {
  auto later = heads.upper_bound(chain);
  for (std::size_t count = 0; count < kMaxChainCountPerNode; ++count, ++later) {
    if (later == heads.end() || later->first.node != chain.node) return false;
  }
  return true;
}

std::optional<std::uint64_t> count_earlier_entries(const HistoryHeads& heads, const HistoryChain& chain) {
  if (is_superseded(heads, chain)) return std::nullopt;
  return heads.contains(chain) ? heads.at(chain) : 0;
}

}  // namespace crossflow
