// The routes below /v1/releases (docs/openapi.yaml), and their client.
#pragma once

#include "daemon/http/http_router.hpp"
#include "ground/queries/release_source.hpp"

namespace crossflow {

/// Each handler limits its caller to the caller's tenants.
std::vector<HttpRoute> make_release_routes(const std::shared_ptr<OpenCatalog>& catalog);
/// Asks `options.api_url` with the token of `options.token_path`, or else a ground node's socket.
Result<std::unique_ptr<ReleaseSource>> open_api_source(const ReleaseOptions& options);

}  // namespace crossflow
