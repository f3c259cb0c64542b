// The API's endpoints under /v1/fleet (docs/openapi.yaml).
#pragma once

#include "base/core/content_reader.hpp"
#include "base/core/identity.hpp"

namespace crossflow {

class FleetAgent;
class HttpRouter;
class TaskQueue;

/// The handlers use `agent` only on the thread that owns `tasks`. The referenced objects must outlive the router.
void add_fleet_routes(HttpRouter& router, const NodeIdentity& identity, FleetAgent& agent, TaskQueue& tasks);

/// Reads a request body that is a DocumentList.
Result<std::vector<Bytes>> read_documents(ContentReader& body);

}  // namespace crossflow
