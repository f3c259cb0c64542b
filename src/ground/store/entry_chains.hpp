// The history and the release log both consist of chains of numbered entries.
#pragma once

#include <functional>
#include <optional>

#include "base/core/error.hpp"
#include "base/naming/known_stores.hpp"

namespace crossflow {

/// Returns the last of the numbers after `start` that pass `test`, or `start`. No number may pass after one that fails.
Result<std::uint64_t> find_last_number(std::uint64_t start, const std::function<Result<bool>(std::uint64_t)>& test);

/// Returns whether `heads` has kMaxChainCountPerNode later chains of the same node.
bool is_superseded(const HistoryHeads& heads, const HistoryChain& chain);
/// Returns the number of entries of `chain` that `heads` covers, or nullopt if it is superseded.
std::optional<std::uint64_t> count_earlier_entries(const HistoryHeads& heads, const HistoryChain& chain);

}  // namespace crossflow
