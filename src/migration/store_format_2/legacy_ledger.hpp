// Reads one tenant's ledger and release log, and finds what has become of each file.
#pragma once

#include <stop_token>

#include "migration/log_cursors/legacy_cursor.hpp"
#include "migration/store_format_2/legacy_store.hpp"

namespace crossflow {

enum class LegacyState : std::uint8_t {
  Cancelled,
  Published,   ///< This copy of the store proves it.
  Unproved,    ///< It is listed, but its receipt needs the intact file or an operator.
  Unresolved,  ///< Nothing shows whether its tenant has had it.
  Staged,      ///< It is committed, and its content awaits its publication.
  Lost         ///< Its tenant has not had it, so its source must send it again.
};

struct LegacyFile {
  LedgerRecord record;
  LegacyState state = LegacyState::Cancelled;
  std::optional<LegacyLogEntry> log_entry;
  bool is_product = false;    ///< `record` cancels the product with its file ID.
  std::int64_t sequence = 0;  ///< In the catalog's release log, once it is there.
};

/// Such a release has neither a proof of its publication nor, at first, a log entry.
inline bool is_format_1_release(const LedgerRecord& record) {
  return record.attempt_id.starts_with('p') || record.attempt_id.starts_with('e');
}

/// Returns the tenants that have a ledger, a cancelled product or an entry in `history`.
Result<std::set<std::string>> list_legacy_tenants(const LegacyStore& store, const LegacyHistory& history);

using LegacyFileVisitor = std::function<Result<>(std::span<LegacyFile>)>;

/// Passes the files of `tenant` in batches, in the order of their releases. `histories` has one entry for each store.
/// In a fenced store, it moves the content of each Staged file to its blob. The log's copy replaces a damaged record.
/// Fails with Conflict if there is none, or if a record that a history lists is missing, unless the store is adopted.
Result<> visit_legacy_files(std::span<const LegacyStore> stores, std::span<LegacyHistory> histories,
                            const std::string& tenant, const std::stop_token& stop_token,
                            const LegacyFileVisitor& visit);

}  // namespace crossflow
