// The commands of docs/receiving.md, for a store that has its own ledger.
#pragma once

#include "ground/queries/release_options.hpp"

namespace crossflow {

/// Both print one line for each release, continue after a release that fails, and then return an error.
Result<> list_releases(const ReleaseOptions& options);
Result<> verify_releases(const ReleaseOptions& options);
/// Copies one tenant's releases to its own bucket or directory, and calls its webhook (docs/receiving.md).
Result<> deliver_releases(const ReleaseOptions& options);
/// Prints what deliver_releases() has yet to deliver to each tenant.
Result<> report_backlog(const ReleaseOptions& options);
/// Packs the records of old releases in each directory store.
Result<> compact_releases(const ReleaseOptions& options);
/// Prints each tenant's totals for a period.
Result<> report_usage(const ReleaseOptions& options);

}  // namespace crossflow
