// The API of a ground node's stores (docs/cli.md).
#pragma once

namespace crossflow {

class HttpRouter;
class StoreSupervisor;
class TaskQueue;

void add_store_routes(HttpRouter& router, StoreSupervisor& supervisor, TaskQueue& tasks);

}  // namespace crossflow
