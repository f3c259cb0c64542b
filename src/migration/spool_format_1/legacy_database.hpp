// Reads the SQLite database of a spool of format 1, for its migration.
#pragma once

#include "satellite/spool/spool_encoding.hpp"

namespace crossflow {

/// Visits the open files in the order of acceptance, then the final ones in the order in which they became final.
/// Changes neither the database nor its log. If either is damaged, visits what is readable, possibly twice, and then
/// fails with Corrupt.
Result<> read_legacy_database(FileSystem& file_system, const std::string& path,
                              const std::function<Result<>(NewSpoolFile)>& visit_file);

}  // namespace crossflow
