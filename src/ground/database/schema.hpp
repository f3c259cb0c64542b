// The catalog's tables, which the files *_schema.sql define.
#pragma once

#include "ground/database/database.hpp"

namespace crossflow {

/// Creates the tables in a database that lacks them, and then calls check_schema(). Calls may run concurrently.
Result<> create_schema(Database& database);
/// Fails with NotFound if the database has no catalog, and with UnsupportedFormat if it has another schema version.
Result<> check_schema(Database& database);

/// Returns a statement that fails its write transaction with Conflict unless the SQL expression `condition` is true.
Statement make_assertion(std::string_view condition, std::vector<SqlValue> parameters = {});

}  // namespace crossflow
