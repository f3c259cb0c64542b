#include "ground/database/schema.hpp"

namespace crossflow {
namespace {

constexpr std::int64_t kSchemaVersion = 1;
constexpr std::string_view kSchemaScript =
#include "ground/database/schema.inc"
    ;

}  // namespace

Result<> create_schema(Database& database) {
  if (auto result = check_schema(database); result || result.error().code != ErrorCode::NotFound) return result;
  RETURN_IF_ERROR(database.run_schema_script(kSchemaScript));
  return check_schema(database);
}

Result<> check_schema(Database& database) {
  ASSIGN_OR_RETURN(const bool has_state, database.has_table("catalog_state"));
  if (!has_state) return make_error(ErrorCode::NotFound, "the database {} contains no catalog", database.get_name());
  ASSIGN_OR_RETURN(const auto rows, database.read_rows({"SELECT MAX(schema_version) FROM catalog_state"}));
  if (const std::int64_t version = rows[0][0].get_integer(); version != kSchemaVersion) {
    return make_error(ErrorCode::UnsupportedFormat, "catalog {} has schema version {}, expected {}",
                      database.get_name(), version, kSchemaVersion);
  }
  return {};
}

Statement make_assertion(std::string_view condition, std::vector<SqlValue> parameters) {
  return {fmt::format("INSERT INTO assertions SELECT NULL WHERE ({}) IS NOT TRUE", condition), std::move(parameters)};
}

}  // namespace crossflow
