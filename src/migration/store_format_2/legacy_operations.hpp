// Converts the first store's records that no journal holds: deliveries, commands, policy, telemetry and entitlements.
#pragma once

#include "ground/database/database.hpp"
#include "migration/store_format_2/legacy_ledger.hpp"

namespace crossflow {

/// Takes an insertion that changes nothing if its row exists.
using StatementSink = std::function<Result<>(Statement)>;

/// Adds the rows of `documents` and `entitlements`.
Result<> convert_fleet_records(const LegacyStore& first_store, const StatementSink& add_statement);

/// Returns the tenants whose delivery has ever been started.
Result<std::set<std::string>> list_delivery_tenants(const LegacyStore& first_store);

// These two omit the `files` without a sequence number.

/// The result lacks its lineage and its epoch.
Result<legacy_log::Index> build_log_index(std::span<const LegacyStore> stores, const std::string& tenant,
                                          std::span<const LegacyFile> files);
/// Adds the rows that continue the delivery of `tenant`.
Result<> convert_deliveries(std::span<const LegacyStore> stores, const std::string& tenant,
                            std::span<const LegacyFile> files, const legacy_log::Index& log_index,
                            const StatementSink& add_statement);

}  // namespace crossflow
