// Tells a tenant that a file is cancelled, evicted, expired or lost.
#pragma once

#include "ground/delivery/file_delivery.hpp"

namespace crossflow {

/// Sends the event of each row of `file_id` in `acceptances` that is due, and then records that. Blocks.
Result<> announce_ending(const CatalogReader& reader, DeliveryTable& table, const DeliveryTargets& targets,
                         const std::string& file_id);

}  // namespace crossflow
