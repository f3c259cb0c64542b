// A minimum rate is a total over a tenant's flows. These functions move it between them where an equal split fails.
#pragma once

#include <span>

#include "bargaining/nash_shares.hpp"

namespace crossflow {

/// The flows of one tenant that have the same positive `min_rate`.
struct Guarantee {
  std::uint32_t tenant = 0;
  BytesPerSecond min_rate = 0;
  /// What the flows are owed together: at most their demand, and net of the tenant's guarantees with a higher rate.
  BytesPerSecond owed_rate = 0;
  std::vector<std::size_t> flow_indices;
};

/// `local_fractions` has the part of each tenant's minimum rate that its remote flows leave.
std::vector<Guarantee> list_guarantees(const BargainingProblem& problem, std::span<const double> local_fractions);

/// Returns a problem without minimum rates whose flows are the `guarantees`. Its solution is their owed rates, reduced
/// in proportion where no split meets them all.
BargainingProblem make_guarantee_problem(const BargainingProblem& problem, std::span<const Guarantee> guarantees,
                                         std::span<const double> local_fractions);

/// Divides the feasible `totals` of the `guarantees` between their flows, as equally as the links allow. Returns a rate
/// for each flow of `problem`.
std::vector<BytesPerSecond> divide_guarantees(const BargainingProblem& problem, std::span<const Guarantee> guarantees,
                                              std::span<const BytesPerSecond> totals);

}  // namespace crossflow
