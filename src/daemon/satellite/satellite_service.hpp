// A satellite's part of the daemon: its node, its transfer API and its watched directories.
#pragma once

#include "daemon/process/role_service.hpp"

namespace crossflow {

Result<std::unique_ptr<RoleService>> open_satellite_service(const RoleEnvironment& environment);

}  // namespace crossflow
