// The tenants and files of a random fleet.
#pragma once

#include "testbed/random_trials/random_choices.hpp"
#include "testbed/scenario/scenario.hpp"

namespace crossflow {

struct WorkloadParameters {
  std::uint32_t tenant_count = 1;
  std::uint32_t file_count = 1;  ///< Approximate.
  double load = 1;               ///< The typical ratio of a tenant's bytes to its weight's part of the capacity.
  double min_weight = 1;
  double weight_spread = 1;  ///< The largest ratio of two weights, except for those of burst tenants.
  std::uint32_t burst_tenant_count = 0;
  bool has_endless_tenant = false;  ///< One tenant starts with more than the whole fleet can deliver.
  bool has_min_rates = false;
  bool has_domain_terms = false;
  bool has_priorities = false;
};

/// Fills the policy and the transfers of a scenario whose downlinks carry `capacity_bytes` during the run.
WorkloadParameters add_random_workload(Scenario& scenario, double capacity_bytes, RandomChoices& random);

}  // namespace crossflow
