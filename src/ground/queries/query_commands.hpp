// The commands of docs/receiving.md that only read a catalog.
#pragma once

#include "ground/queries/release_source.hpp"

namespace crossflow {

/// Both print one line for each release, continue after a release that fails, and then return an error.
Result<> run_list_command(const CatalogAddress& address, const ReleaseOptions& options);
/// Also runs `releases fetch`.
Result<> run_verify_command(const CatalogAddress& address, const ReleaseOptions& options);
Result<> run_status_command(const CatalogAddress& address, const ReleaseOptions& options);
Result<> run_usage_command(const CatalogAddress& address, const ReleaseOptions& options);
/// Serves the release routes and the tenants' page on TCP, to each tenant that has a file TENANT.token in
/// `options.token_directory`.
Result<> run_serve_command(const CatalogAddress& address, const ReleaseOptions& options);

}  // namespace crossflow
