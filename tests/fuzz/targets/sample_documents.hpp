// Valid fleet documents for nodes with simulated credentials and the names node-0, node-1 and so on.
#pragma once

#include "base/crypto/certificate_subject.hpp"
#include "fleet/documents/fleet_plan.hpp"
#include "fleet/documents/policy_replica.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {

inline constexpr NodeId kOperatorId = 1000;

inline std::unique_ptr<Credentials> make_operator_credentials(NodeId id = kOperatorId) {
  return make_simulated_credentials({id, Role::Ground, "operator"}, {.is_operator = true});
}

/// Returns a setting and a revocation.
inline std::vector<Bytes> sign_sample_policy() {
  const auto signer = make_operator_credentials();
  return {PolicyReplica(*signer).sign_setting(*signer, {{"tenant", "", SettingField::MinRate}, 0.5}, 1, kStartTime),
          sign_revocation(*make_operator_credentials(kRevocationSignerId), {99, Role::Satellite, "node-99"})};
}

inline std::vector<Bytes> sign_sample_plan() {
  const FleetPlan plan{{"node-0", "node-1", "node-2"},
                       {{0, 60'000, {{{0, 1, 2e5}, {1, 0, 2e5}}}}, {100, 90'000, {{{1, 1, 2e5}, {2, 0, 1e5}}}}}};
  return require_value(sign_plan(*make_operator_credentials(), plan, /*version=*/1)).chunks;
}

}  // namespace crossflow
