// A satellite's part of the daemon: its node, its transfer API and its watched directories.
#pragma once

#include "daemon/process/role_service.hpp"
#include "transfer/source/intake_observer.hpp"

namespace crossflow {

Result<std::unique_ptr<RoleService>> open_satellite_service(const RoleEnvironment& environment);
/// `observer` may be null.
Result<std::unique_ptr<RoleService>> open_observed_satellite_service(const RoleEnvironment& environment,
                                                                     std::unique_ptr<IntakeObserver> observer);

}  // namespace crossflow
