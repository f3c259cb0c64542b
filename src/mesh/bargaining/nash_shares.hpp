// The weighted Nash bargaining solution between flows that all end at the ground.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/core/units.hpp"

namespace crossflow {

/// How much of a tenant's weight, or of one of its minimum rates, some of its flows use.
struct TenantUsage {
  double limited_flow_count = 0;  ///< Flows that could use a larger fraction. They have equal fractions.
  double satisfied_fraction = 0;  ///< The sum of the fractions of the other flows.

  bool operator==(const TenantUsage&) const = default;
};

/// By tenant and minimum rate. The minimum rate 0 stands for the tenant's weight.
using UsageMap = std::map<std::pair<std::uint32_t, BytesPerSecond>, TenantUsage>;

/// Satellites and tenants are indices into `downlink_capacities` and `remote_usage`.
struct BargainingProblem {
  struct Crosslink {
    std::uint32_t from = 0;
    std::uint32_t to = 0;
    BytesPerSecond capacity = 0;
  };
  struct Flow {
    std::uint32_t satellite = 0;  ///< Must have a path to the ground.
    std::uint32_t tenant = 0;
    double weight = 1;  ///< Positive.
    BytesPerSecond min_rate = 0;
    BytesPerSecond demand = 0;  ///< Positive.
  };

  std::vector<BytesPerSecond> downlink_capacities;
  std::vector<Crosslink> crosslinks;
  std::vector<Flow> flows;
  std::vector<TenantUsage> remote_usage;  ///< By flows on satellites that are not part of this problem.
  UsageMap remote_min_rate_usage;         ///< The same for the positive minimum rates.
};

struct BargainingSolution {
  /// The part of its tenant's terms that a flow uses at its level. The minimum rate includes what is unmet.
  struct FlowTerms {
    double weight = 0;
    BytesPerSecond min_rate = 0;
  };

  std::vector<BytesPerSecond> flow_rates;
  std::vector<FlowTerms> flow_terms;
  /// By satellite: the rate that a unit of weight gets beyond the minimum rates, or infinity if every demand is met.
  /// From -1 to 0, the minimum rates are met to the fraction 1 + level. A link to a higher level is saturated.
  std::vector<double> levels;
  std::vector<TenantUsage> usage;  ///< By tenant, without the remote usage.
  UsageMap min_rate_usage;         ///< The same for the positive minimum rates.
};

/// Each flow gets min(demand, fraction x (min_rate + weight x level)), where the fractions that a tenant's flows use
/// add up to 1. If that leaves a tenant short of its minimum rate, the minimum rates are divided first
/// (minimum_rates.hpp), and the fractions apply only to the weights. The sum of the rates is the maximum flow.
BargainingSolution solve_bargaining(const BargainingProblem& problem);

}  // namespace crossflow
