// Writes the tables `acceptances` and `satellite_reports`, which list the accepted files that are not released.
#pragma once

#include <span>

#include "base/core/time.hpp"
#include "fleet/acceptances/acceptances.pb.h"
#include "ground/database/database.hpp"

namespace crossflow {

/// After this time without a batch, a satellite's rows are backed up, and its files get no estimate.
inline constexpr Duration kSatelliteSilenceTimeout = 60s;

struct SatelliteBatch {
  std::string satellite;
  acceptances::Batch batch;
  WallTime time;  ///< When the satellite sent it, by this node's clock.
};

struct BatchResult {
  bool is_recorded = false;     ///< False if the catalog lacks the batch's predecessor.
  std::uint64_t stream_id = 0;  ///< The satellite's in the catalog before the call, or 0.
};

/// Applies the new batches in one transaction, and skips invalid entries. A repeated batch takes no write lock.
Result<std::vector<BatchResult>> record_batches(Database& database, std::span<const SatelliteBatch> batches,
                                                WallTime now);

struct LedgerPosition {
  std::int64_t file_number = 0;
  bool has_more = false;
  bool has_other_follower = false;
};
/// Applies a page of new ledger rows to the acceptances, and marks those of silent satellites for the backup. Leaves
/// that to another node if the position has passed `last_file_number`, the result of the previous call.
Result<LedgerPosition> follow_ledger(Database& database, std::int64_t last_file_number, WallTime now);
/// Gives the open files of `satellite` the state "lost", or with `is_only_missing` those that its spool lacks. A file
/// that the satellite reports afterwards is open again. Returns the rows (tenant, file count, bytes) of the change.
Result<std::vector<SqlRow>> declare_files_lost(Database& database, const std::string& satellite, bool is_only_missing,
                                               WallTime now);
/// Adds the writes that follow an operator's answer "lost" for the ledger row `file_number`. With `was_listed`, the
/// file becomes "lost". Otherwise its satellite should still have it, so it is open again.
void add_release_loss(Statements& statements, const SqlValue& file_number, bool was_listed,
                      std::uint64_t product_file_count, WallTime now);

}  // namespace crossflow
