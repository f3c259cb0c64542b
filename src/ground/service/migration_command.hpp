// The command `store migrate`, and the same step at a ground node's start.
#pragma once

#include "daemon/configuration/configuration.hpp"
#include "migration/store_format_2/store_migration.hpp"

namespace crossflow {

/// Sets settings.migrate_stores. `credentials` must outlive each copy of `settings`.
void enable_migration(CatalogSettings& settings, const NodeConfiguration& configuration,
                      const Credentials& credentials);

/// Migrates the stores of the ground node whose configuration is `path`, and prints the progress and the result.
Result<> run_migrate_command(const std::string& path, MigrationOptions options);

}  // namespace crossflow
