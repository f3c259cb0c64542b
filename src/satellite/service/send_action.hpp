// The command that sends a file or a directory of the satellite.
#pragma once

#include "satellite/service/command_actions.hpp"

namespace crossflow {

/// Blocks. A directory becomes one product. Its file IDs depend only on the paths, so a resumed command sends no file
/// twice.
Result<std::string> run_send_action(const CommandResources& resources, const CommandAttempt& attempt);

}  // namespace crossflow
