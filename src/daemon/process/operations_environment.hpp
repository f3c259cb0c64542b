// What the telemetry and command endpoints of a process use.
#pragma once

#include "daemon/runtime/log.hpp"
#include "fleet/agent/fleet_agent.hpp"
#include "fleet/commands/command_runner.hpp"
#include "node/common/node.hpp"

namespace crossflow {

inline OperationsEnvironment make_operations_environment(Node& node, const NodeEnvironment& environment) {
  return {node.get_fleet_agent().get_operations_router(),
          environment.credentials,
          environment.file_system,
          environment.executor,
          environment.state_directory,
          environment.seed,
          [](const Error& error) { log_event(LogLevel::Error, "operations_error", {{"error", error.message}}); }};
}

}  // namespace crossflow
