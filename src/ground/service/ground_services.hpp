// The parts of the daemon that only a station or a ground node has.
#pragma once

#include "daemon/process/role_service.hpp"
#include "transfer/ground/receiver.hpp"

namespace crossflow {

Result<std::unique_ptr<RoleService>> open_station_service(const RoleEnvironment& environment);
/// `observer` may be null.
Result<std::unique_ptr<RoleService>> open_ground_service(const RoleEnvironment& environment,
                                                         std::unique_ptr<ReceiverObserver> observer);

}  // namespace crossflow
