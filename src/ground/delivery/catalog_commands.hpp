// The commands `releases deliver` and `releases backlog` for a catalog (docs/receiving.md).
#pragma once

#include "ground/queries/release_source.hpp"

namespace crossflow {

Result<> run_deliver_command(const CatalogAddress& address, const ReleaseOptions& options);
Result<> run_backlog_command(const CatalogAddress& address, const ReleaseOptions& options);

}  // namespace crossflow
