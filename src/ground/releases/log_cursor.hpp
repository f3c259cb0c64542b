// The stored form of a position in one tenant's release log.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "ground/ledger/release_protocol/release_log.hpp"

namespace crossflow {

/// The stored form names a chain summary and lists only the heads that differ from it, so its size does not depend on
/// the number of closed chains.
struct LogCursor {
  HistoryHeads heads;
  std::uint64_t summary_number = 0;  ///< Summaries are numbered from 1.
  HistoryHeads summary;
};

nlohmann::json encode_log_cursor(const LogCursor& cursor);
/// Fails with InvalidArgument if `json` is damaged, or names a summary that the store lacks without an adoption.
Result<LogCursor> parse_log_cursor(const nlohmann::json& json, StoreBackend& backend, const std::string& tenant);
/// Sets cursor.heads, and selects a later summary if the store has one.
void advance_log_cursor(LogCursor& cursor, const HistoryHeads& heads, StoreBackend& backend, const std::string& tenant);

}  // namespace crossflow
