// The process of one node.
#pragma once

#include <filesystem>
#include <map>

#include "base/core/identity.hpp"
#include "daemon/configuration/configuration.hpp"
#include "daemon/process/role_service.hpp"
#include "node/common/baselines.hpp"

namespace crossflow {

/// What an executable has linked.
struct DaemonComponents {
  std::map<Role, RoleFactory> role_factories;
  NetworkDriver& network_driver = udp_driver;
  const Baselines* baselines = nullptr;                          ///< If null, every baseline is refused.
  Result<> (*check_stores)(const NodeConfiguration&) = nullptr;  ///< For check_daemon_configuration().
};

/// Runs until SIGTERM or SIGINT. Call it before the process has other threads, because it sets the signal mask.
Result<> run_daemon(const std::filesystem::path& configuration_path, const DaemonComponents& components);

/// Validates the configuration and the keys, and returns a description of the node. Creates nothing.
Result<std::string> check_daemon_configuration(const std::filesystem::path& configuration_path,
                                               const DaemonComponents& components);

/// Returns the mount points without whose volumes the node refuses its state directory.
std::vector<std::string> list_state_mount_points(const NodeConfiguration& configuration);

}  // namespace crossflow
