// The API's routes under /v1/local-files, with which a client checks a file before it sends or removes it.
#pragma once

#include "daemon/http/http_router.hpp"

namespace crossflow {

/// See ProtectedFiles for `node_paths`.
void add_local_file_routes(HttpRouter& router, const std::vector<std::string>& node_paths);

}  // namespace crossflow
