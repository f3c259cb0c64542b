// The fleet's telemetry in the Prometheus text format (docs/operations.md).
#pragma once

#include <string>

namespace crossflow {

struct FleetSnapshot;

/// A metric has the same name as on its node, and that node's name as the label "instance".
std::string format_fleet_metrics(const FleetSnapshot& snapshot);

}  // namespace crossflow
