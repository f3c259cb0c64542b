// The API's routes under /v1/local-files, with which a client checks a file before it sends or removes it.
#pragma once

#include "api/common/api_types.hpp"
#include "daemon/http/http_router.hpp"

namespace crossflow {

void add_local_file_routes(HttpRouter& router, const ProtectedPaths& paths);

}  // namespace crossflow
