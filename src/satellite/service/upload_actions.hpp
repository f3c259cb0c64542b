// The commands that list, remove and activate uploaded files. They block.
#pragma once

#include "satellite/service/command_actions.hpp"

namespace crossflow {

Result<std::string> manage_uploads(const CommandResources& resources, const CommandAttempt& attempt);
/// The first copy of the command starts a trial, and a copy that reaches the new version confirms it. Returns nullopt
/// until then.
std::optional<Result<std::string>> advance_activation(const CommandResources& resources, const CommandAttempt& attempt);

}  // namespace crossflow
