// The process of one node.
#pragma once

#include <filesystem>

#include "daemon/emulation.hpp"

namespace crossflow {

/// Runs until SIGTERM or SIGINT. Call it before the process has other threads, because it sets the signal mask.
Result<> run_daemon(const std::filesystem::path& configuration_path, Emulation& emulation);

/// Validates the configuration and the keys, and returns a description of the node. Creates and opens nothing.
Result<std::string> check_daemon_configuration(const std::filesystem::path& configuration_path, Emulation& emulation);

}  // namespace crossflow
