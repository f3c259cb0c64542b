// What the subcommands of `crossflow fleet` do (docs/operations.md). Each prints its result to standard output.
#pragma once

#include "fleet/operations/command_builder.hpp"
#include "fleet/operations/command_defaults.hpp"
#include "fleet/publishing/fleet_commands.hpp"

namespace crossflow {

struct FleetActionOptions {
  FleetOptions fleet;
  std::string node;
  std::vector<std::string> nodes;
  bool selects_all = false;
  std::optional<std::string> domain;
  RolloutLimits rollout_limits;
  std::string tenant;
  std::string transfer;  ///< TENANT/FILE_ID.
  bool selects_product = false;
  std::string priority = "normal";
  bool is_evictable = false;
  std::optional<std::string> expiry;

  std::string state;
  std::string contained_text;
  std::size_t limit = kMaxPageSize;

  std::string command_id;
  bool skips_wait = false;
  std::optional<double> timeout_seconds;
  std::uint32_t lifetime_hours = kDefaultCommandLifetimeHours;
  std::uint32_t rollback_seconds = kDefaultRollbackSeconds;
  std::uint32_t soak_seconds = kDefaultSoakSeconds;

  std::string path;
  std::string name;
  std::string file_id;
  bool may_replace = false;
  std::string log_level = "info";
  std::uint32_t line_count = kDefaultLogLineCount;
  std::string replaced_file_id;
  std::vector<std::string> assignments;  ///< KEY=VALUE. Those of `set` follow the names of its satellites.
};

Result<> show_fleet_status(const FleetActionOptions& options);
Result<> show_fleet_tenants(const FleetActionOptions& options);
Result<> show_fleet_transfers(const FleetActionOptions& options);
Result<> declare_satellite_lost(const FleetActionOptions& options);
Result<> show_commands(const FleetActionOptions& options);
Result<> show_command_result(const FleetActionOptions& options);
Result<> withdraw_command(const FleetActionOptions& options);
Result<> show_rollouts(const FleetActionOptions& options);
Result<> follow_rollout(const FleetActionOptions& options);
Result<> stop_rollout(const FleetActionOptions& options);

/// `change` is that of commands.ChangeTransfer.
Result<> change_remote_transfer(const std::string& change, const FleetActionOptions& options);
/// `step` is that of commands.RecoverSpool.
Result<> recover_remote_spool(const std::string& step, const FleetActionOptions& options);
Result<> send_remote_file(const FleetActionOptions& options);
Result<> fetch_remote_logs(const FleetActionOptions& options);
Result<> change_remote_settings(const FleetActionOptions& options);
Result<> upload_file(const FleetActionOptions& options);
Result<> list_remote_uploads(const FleetActionOptions& options);
Result<> remove_remote_upload(const FleetActionOptions& options);
Result<> activate_software(bool is_rollback, const FleetActionOptions& options);
Result<> rotate_remote_key(const FleetActionOptions& options);

}  // namespace crossflow
