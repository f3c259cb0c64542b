// Tells a tenant that all files of a product are delivered, or that the others are overdue.
#pragma once

#include "ground/delivery/file_delivery.hpp"

namespace crossflow {

/// Returns the statement that counts a delivered file towards its product, if it has one.
std::optional<Statement> make_arrival_statement(const LedgerRecord& record);

/// Sends product.completed if the members reach the largest file count that one states, or else product.incomplete if
/// `is_overdue`. Returns "completed" or "incomplete" if this call has recorded that event. Blocks.
Result<std::optional<std::string>> announce_product(const CatalogReader& reader, DeliveryTable& table,
                                                    const DeliveryTargets& targets, const std::string& product,
                                                    bool is_overdue);

}  // namespace crossflow
