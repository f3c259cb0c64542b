// Completes the transfers that telemetry lists with the catalog's acceptances.
#pragma once

#include "fleet/operations/operations_json.hpp"
#include "ground/queries/acceptance_query.hpp"

namespace crossflow {

/// Adds each row of `list` to `snapshot`, unless the current telemetry of its satellite has the file. The rows replace
/// overdue telemetry, whose files may have ended since. Returns how complete the result is for `node`, or for all.
TransferCoverage merge_acceptances(const AcceptanceList& list, const std::optional<std::string>& node, WallTime now,
                                   FleetSnapshot& snapshot);

/// Runs `fleet declare-lost`, and returns its response. While the satellite is in contact, as `is_heard` or its last
/// batch shows, only the files that its spool lacks are lost.
Result<std::string> declare_satellite_loss(const CatalogReader& reader, Database& database,
                                           const std::string& satellite, bool is_heard, WallTime now);

}  // namespace crossflow
