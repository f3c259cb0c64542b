// Scores a scenario for a protocol that knows every share, and pays only for headers, whole packets and the speed of
// light. It tells whether a fleet can be passed, and whether its backlog is standing, without running the product.
#pragma once

#include "testbed/scenario/scenario.hpp"

namespace crossflow {

struct IdealScores {
  std::optional<double> efficiency;
  std::optional<double> min_share_ratio;
  double saturated_fraction = 0;  ///< The part of the bound that is limited by links and not by demand.
};

/// A path delivers its first data after this many path delays: one each for the link's handshake, the news of the path,
/// and the data.
inline constexpr double kSetupPathDelays = 3;

/// Returns the time that one packet needs from the farthest connected satellite to a ground node, without queues. It is
/// the median over the seconds in which any satellite has a path, and 0 if there is no such second.
double compute_path_delay_s(const Scenario& scenario);

/// Data arrives `path_delay_s` after it is sent. A flow whose path has returned delivers again after `setup_time_s`.
IdealScores score_ideal_protocol(const Scenario& scenario, double path_delay_s, double setup_time_s);

}  // namespace crossflow
