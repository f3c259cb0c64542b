// Compares the whole history of a store with its ledger.
#pragma once

#include "ground/releases/checked_stores.hpp"
#include "ground/releases/release_commands.hpp"

namespace crossflow {

/// Names each selected file ID whose ledger record is lost, and each gap in the history, on standard error. Fails with
/// Corrupt if there is a loss that no adoption has accepted.
Result<> report_ledger_losses(std::span<const CheckedStore> stores, const ReleaseOptions& options);

}  // namespace crossflow
