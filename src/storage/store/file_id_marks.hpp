// A permanent mark for each file ID that a node has tried to commit. It is kept outside the ledger, and tells where the
// history would list the ID. So one write shows that an ID is new, however long the history is.
#pragma once

#include "storage/store/store_history.hpp"

namespace crossflow {

inline constexpr std::string_view kMarkArea = "marks";

std::string get_mark_key(const FileKey& key);

/// `heads` were durable before the mark, so no entry up to them lists its file ID. Omits the older chains of each node.
std::string encode_mark(const HistoryHeads& heads);
/// Returns no heads for a damaged mark, which makes the whole history relevant.
HistoryHeads parse_mark(std::string_view text);

/// Returns the number of entries of `chain` that precede the mark with `heads`, or nullopt if all do.
std::optional<std::uint64_t> count_earlier_entries(const HistoryHeads& heads, const HistoryChain& chain);

}  // namespace crossflow
