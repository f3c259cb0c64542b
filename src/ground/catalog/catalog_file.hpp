// Finds or creates the SQLite file of a catalog (journal/catalog-operations.md).
#pragma once

#include "ground/catalog/catalog_guard.hpp"

namespace crossflow {

/// These set the database of `settings`, which has its locations, and the functions that find and create it. They
/// perform no I/O on the stores.

Result<> use_catalog_file(CatalogSettings& settings, const std::string& path);
/// Uses a file beside `state_directory`, or else the one on this machine that the stores name.
Result<> use_default_catalog_file(CatalogSettings& settings, const std::string& state_directory);

}  // namespace crossflow
