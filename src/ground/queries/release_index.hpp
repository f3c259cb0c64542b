// The indexes that follow the release log: the terms that filters search, and the totals of `usage`. They are written
// in large batches, outside the transactions that lead to receipts. Queries read the rest of the log itself.
#pragma once

#include "ground/queries/release_query.hpp"
#include "ground/queries/usage_totals.hpp"

namespace crossflow {

/// SQL for the last sequence number of tenant $1 that the indexes include, or for 0.
inline constexpr std::string_view kIndexedSequenceSql =
    "(SELECT COALESCE(MAX(sequence), 0) FROM index_positions WHERE tenant = $1)";
/// The lengths of the periods of `usage_totals` in microseconds, longest first.
inline constexpr std::int64_t kUsagePeriodLengths[] = {24h / 1us, 1h / 1us};

/// A term is a hash of the tenant and of one attribute, so a query must compare the attribute too. Returns those that
/// each match of `filter` has.
std::vector<std::int64_t> list_filter_terms(const std::string& tenant, const ReleaseFilter& filter);
/// Reads only the size and the times of `release`.
UsageSample make_usage_sample(std::int64_t sequence, const ReleaseInfo& release);

/// Adds one batch to the indexes of each tenant that has at least `min_count` further releases. Returns whether any
/// had. Several processes may call it at once.
Result<bool> update_release_indexes(Database& database, StoreSet& stores, std::size_t min_count);

}  // namespace crossflow
