// The fleet's telemetry in the Prometheus text format (docs/operations.md).
#pragma once

#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

class CatalogReader;
struct FleetSnapshot;

/// A metric has the same name as on its node, and that node's name as the label "instance".
std::string format_fleet_metrics(const FleetSnapshot& snapshot);
/// Returns each tenant's open files and delivery latency.
Result<std::string> format_tenant_metrics(const CatalogReader& catalog, WallTime now);

}  // namespace crossflow
