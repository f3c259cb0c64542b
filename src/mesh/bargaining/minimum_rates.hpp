// A minimum rate is a total over a tenant's flows. These functions move it between them where an equal split fails.
#pragma once

#include <span>

#include "mesh/bargaining/nash_shares.hpp"

namespace crossflow {

/// The flows of one tenant that have the same positive `min_rate`.
struct Guarantee {
  std::uint32_t tenant = 0;
  BytesPerSecond min_rate = 0;
  BytesPerSecond owed_rate = 0;  ///< The part of `min_rate` for these flows, which is at most their demand.
  TenantUsage usage;             ///< If `owed_rate` is met.
  TenantUsage remote_usage;
  std::vector<std::size_t> flow_indices;
};

/// Divides what `remote` leaves between its limited flows and local ones that need the `required_fractions`. Returns
/// the fraction of a limited flow, and the local usage.
std::pair<double, TenantUsage> divide_fractions(std::vector<double> required_fractions, const TenantUsage& remote);

std::vector<Guarantee> list_guarantees(const BargainingProblem& problem);

/// Returns the owed rates of the `guarantees`. Where no split meets them all, each total with the remote flows is the
/// same fraction of its minimum rate.
std::vector<BytesPerSecond> compute_feasible_totals(const BargainingProblem& problem,
                                                    std::span<const Guarantee> guarantees);

/// Divides the feasible `totals` of the `guarantees` between their flows, as equally as the links allow. Returns a rate
/// for each flow of `problem`.
std::vector<BytesPerSecond> divide_guarantees(const BargainingProblem& problem, std::span<const Guarantee> guarantees,
                                              std::span<const BytesPerSecond> totals);

}  // namespace crossflow
