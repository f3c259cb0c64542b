// Compares the whole history of a store with its ledger.
#pragma once

#include "releases/release_commands.hpp"
#include "storage/store/delivery_store.hpp"

namespace crossflow {

/// Names each selected file ID whose ledger record is lost, and each gap in the history, on standard error. Fails with
/// Corrupt if there is a loss that no adoption has accepted. `listed_keys` are sorted, and known to be in the ledger.
Result<> report_ledger_losses(DeliveryStore& store, const std::vector<FileKey>& listed_keys,
                              const ReleaseOptions& options);

}  // namespace crossflow
