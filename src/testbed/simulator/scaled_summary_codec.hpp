// Shrinks the summaries on the links by the scenario's scale. At full size they would lengthen the rounds.
#pragma once

#include "mesh/control/control_inputs.hpp"
#include "testbed/scenario/scenario.hpp"

namespace crossflow {

/// Returns a codec that all hosts share, on any thread, or null unless `scenario.scale` is below 1.
std::shared_ptr<SummaryCodec> make_summary_codec(const Scenario& scenario);

}  // namespace crossflow
