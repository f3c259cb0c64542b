// A permanent mark for each file ID that a node has tried to commit. It is kept outside the ledger, and tells where the
// history would list the ID. So one write shows that an ID is new, however long the history is.
#pragma once

#include "ground/ledger/rollback_detection/store_history.hpp"

namespace crossflow {

std::string get_mark_key(const FileKey& key);

/// `heads` were durable before the mark, so no entry up to them lists its file ID. Omits the older chains of each node.
std::string encode_mark(const HistoryHeads& heads);
/// Returns no heads for a damaged mark, which makes the whole history relevant.
HistoryHeads parse_mark(std::string_view text);

}  // namespace crossflow
