// Opens a ground node's delivery store, and decides whether the node may create it.
#pragma once

#include "daemon/configuration/configuration.hpp"
#include "storage/store/delivery_store.hpp"

namespace crossflow {

/// Retries while the store does not answer, and returns null after a stop signal. The state directory must exist.
///
/// A second store has an empty ledger, so it could release a file again. Therefore a node creates a store only if it
/// has never opened one, and, unless it is emulated, only in an existing directory. Otherwise this fails with NotFound.
Result<std::unique_ptr<DeliveryStore>> wait_for_store(const NodeConfiguration& configuration);

}  // namespace crossflow
