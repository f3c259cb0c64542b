// Lets the fleet notice a restore that loses a record other than a file's. The history lists only file IDs, and nodes
// of earlier versions refuse any other entry, so an event is the cancellation of a derived file ID.
#pragma once

#include "ground/store/delivery_store.hpp"

namespace crossflow {

/// The tenant of the derived file IDs. Lists of tenants omit it.
inline constexpr std::string_view kHistoryEventTenant = "crossflow-history-events";

/// Lists the event `name` in the history of the store `store_index`, so that ground nodes refuse every earlier state of
/// that store. Call it after the event's own record is durable, and before confirming the event. Idempotent.
Result<> advance_history(DeliveryStore& store, std::size_t store_index, std::string_view name);

}  // namespace crossflow
