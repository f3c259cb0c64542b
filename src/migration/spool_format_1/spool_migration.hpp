// Converts a spool of format 1. The database stays the authority until every file has an entry, so a migration can be
// interrupted and repeated at any point.
#pragma once

#include "satellite/spool/migration_target.hpp"

namespace crossflow {

/// Does nothing if `directory` has no database. Removes the database only if it is intact and every file is imported.
Result<> migrate_spool(FileSystem& file_system, const std::string& directory, MigrationTarget& target);

}  // namespace crossflow
