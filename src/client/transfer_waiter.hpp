// Waits for many transfers with one long poll, across restarts of the node.
#pragma once

#include <functional>

#include "client/api_client.hpp"
#include "client/progress_line.hpp"

namespace crossflow {

/// `cursor` must precede the time at which each of `transfers` was last seen open. Calls `on_final` once for each.
/// Fails with Unavailable at `deadline`.
Result<> wait_for_transfers(ApiClient& client, std::string cursor, const std::vector<TransferStatus>& transfers,
                            OptionalTime deadline, ProgressLine& progress,
                            const std::function<void(const TransferStatus&)>& on_final);

}  // namespace crossflow
