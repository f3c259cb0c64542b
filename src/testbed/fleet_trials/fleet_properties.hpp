// Pairs of scenarios that differ in one detail, and what must hold between their runs (journal/random-fleets.md).
#pragma once

#include "testbed/fleet_trials/random_fleet.hpp"
#include "testbed/run_record/run_record.hpp"

namespace crossflow {

enum class FleetProperty : std::uint8_t { IdleTenant, ScaledWeights, ExtraLink, HigherPriority, ExtraByte };

inline constexpr FleetProperty kFleetProperties[] = {FleetProperty::IdleTenant, FleetProperty::ScaledWeights,
                                                     FleetProperty::ExtraLink, FleetProperty::HigherPriority,
                                                     FleetProperty::ExtraByte};

std::string_view to_string(FleetProperty property);

struct PropertyCase {
  FleetProperty property = FleetProperty::IdleTenant;
  std::optional<Scenario> reference;  ///< nullopt selects the fleet's own scenario.
  Scenario variant;
  std::vector<RowIndex> probe_rows;  ///< The files whose latencies are compared.
};

/// Depends only on the arguments.
PropertyCase make_property_case(const RandomFleet& fleet, FleetProperty property);

/// Returns how the two runs violate the property, or nullopt.
std::optional<std::string> find_property_violation(const PropertyCase& test_case, const RunRecord& reference,
                                                   const RunRecord& variant);

}  // namespace crossflow
