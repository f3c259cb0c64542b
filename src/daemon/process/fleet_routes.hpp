// The API's endpoints under /v1/fleet (docs/openapi.yaml).
#pragma once

#include "base/identity.hpp"

namespace crossflow {

class FleetAgent;
class HttpRouter;
class TaskQueue;

/// The handlers use `agent` only on the thread that owns `tasks`. The referenced objects must outlive the router.
void add_fleet_routes(HttpRouter& router, const NodeIdentity& identity, FleetAgent& agent, TaskQueue& tasks);

}  // namespace crossflow
