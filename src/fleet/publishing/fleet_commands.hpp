// The operator's commands that sign fleet documents and publish them through a node (docs/tenants.md).
#pragma once

#include <vector>

#include "api/common/api_types.hpp"
#include "fleet/documents/fleet_plan.hpp"
#include "fleet/documents/tenant_setting.hpp"

namespace crossflow {

struct FleetOptions {
  std::string socket_path{kDefaultApiSocket};
  std::string key_directory;
  std::string operator_name;
  bool prints_json = false;
};

// Each prints its result to standard output.

/// Unless `may_be_unordered`, this needs a ground node whose catalog orders the change.
Result<> publish_settings(const FleetOptions& options, std::span<const TenantSetting> settings, bool may_be_unordered);
/// `subjects` are names or IDs of issued certificates. The settings of a revoked operator are signed again.
/// `replacement` is the certificate that a rotation has installed instead.
Result<> publish_revocations(const FleetOptions& options, std::span<const std::string> subjects,
                             const std::optional<NodeIdentity>& replacement = {});
/// `step` is stage, switch or retire (docs/security.md). `is_forced` ignores the nodes that could lose their links.
Result<> replace_authority(const FleetOptions& options, std::string_view step, bool is_forced);
/// Calls `read_plan` only after the key and the node have proved usable. `is_forced` skips check_plan_nodes().
Result<> publish_plan(const FleetOptions& options, const std::function<Result<FleetPlan>()>& read_plan, bool is_forced);
Result<> show_policy(const FleetOptions& options);
Result<> show_plan(const FleetOptions& options);

}  // namespace crossflow
