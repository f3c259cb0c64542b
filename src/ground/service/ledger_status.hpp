// Completes the satellites' reports of a file with the ledger's decision.
#pragma once

#include "fleet/operations/fleet_table.hpp"
#include "ground/store/delivery_store.hpp"

namespace crossflow {

/// Blocks. Returns the published releases and the cancellations of a file ID. An empty `key.tenant` selects all
/// tenants.
Result<std::vector<LedgerRecord>> read_final_records(DeliveryStore& store, const FileKey& key);

/// Describes each decided file of `matches` as its satellite will once it has the receipt, and adds those that no
/// satellite has reported. The report of a copy that the decision does not end stays unchanged.
void merge_ledger_records(std::span<const LedgerRecord> records, FleetSnapshot& matches);
/// Blocks. Returns the latest time of a release that the node `node_id` has logged, or the epoch.
Result<WallTime> find_latest_release_time(StoreBackend& backend, NodeId node_id);

}  // namespace crossflow
