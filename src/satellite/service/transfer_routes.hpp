// The API's routes under /v1/transfers and /v1/events.
#pragma once

#include "daemon/http/http_router.hpp"

namespace crossflow {

class TransferService;

/// `service` is null on a node that is not a satellite; each route then says so. `on_refusal` runs for each submission
/// that finds no space.
void add_transfer_routes(HttpRouter& router, TransferService* service, const std::function<void()>& on_refusal);

}  // namespace crossflow
