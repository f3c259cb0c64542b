// Completes the satellites' reports of a file with the ledger's decision.
#pragma once

#include "fleet/operations/fleet_table.hpp"
#include "ground/store/ledger_record.hpp"

namespace crossflow {

/// Describes each decided file of `matches` as its satellite will once it has the receipt, and adds those that no
/// satellite has reported. The report of a copy that the decision does not end stays unchanged.
void merge_ledger_records(std::span<const LedgerRecord> records, FleetSnapshot& matches);

}  // namespace crossflow
