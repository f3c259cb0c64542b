// Estimates when a tenant's queued files will be released (journal/acceptances.md).
#pragma once

#include "ground/queries/acceptance_query.hpp"

namespace crossflow {

/// `backlog` has all queued files of one tenant. Returns a time for each row, which assumes that the shares stay as
/// they are, and that no further file overtakes it. It is nullopt if the file's satellite is silent or has no share.
std::vector<std::optional<WallTime>> estimate_arrivals(const AcceptanceList& backlog, WallTime now);

}  // namespace crossflow
