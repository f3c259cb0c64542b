// Turns the operations page's form into a signed command.
#pragma once

#include "daemon/http/http_router.hpp"
#include "fleet/publishing/fleet_commands.hpp"

namespace crossflow {

/// Returns POST /commands/{action}, which answers with the API's object Command. Fails if the operator's key is
/// unusable.
Result<HttpRoute> make_command_route(const FleetOptions& fleet);

}  // namespace crossflow
