#include "ground/database/database.hpp"

#include "base/naming/names.hpp"
#include "ground/database/drivers.hpp"

namespace crossflow {

Result<std::vector<SqlRow>> Database::read_rows(Statement statement) {
  ASSIGN_OR_RETURN(StatementResults results, run_read({std::move(statement)}));
  return std::move(results[0].rows);
}

bool is_postgres_uri(std::string_view location) {
  return location.starts_with("postgresql://") || location.starts_with("postgres://");
}

Result<std::unique_ptr<Database>> open_database(const std::string& location, DatabaseAccess access) {
  if (is_postgres_uri(location)) return open_postgres_database(location, access);
  if (const std::size_t scheme_size = location.find("://"); scheme_size != std::string::npos) {
    return make_error(ErrorCode::InvalidArgument, "the catalog has the scheme {}://, expected postgresql:// or a path",
                      location.substr(0, scheme_size));
  }
  return open_sqlite_database(location, access);
}

Result<> check_text_parameters(const Statements& statements) {
  for (const Statement& statement : statements) {
    for (const SqlValue& parameter : statement.parameters) {
      if (const std::string& text = parameter.get_text();
          text.find('\0') != std::string::npos || !validate_utf8("text", text)) {
        return make_error(ErrorCode::InvalidArgument, "a text parameter contains NUL or is not UTF-8");
      }
    }
  }
  return {};
}

std::string replace_all(std::string text, std::string_view pattern, std::string_view replacement) {
  for (std::size_t offset = 0; (offset = text.find(pattern, offset)) != std::string::npos;
       offset += replacement.size()) {
    text.replace(offset, pattern.size(), replacement);
  }
  return text;
}

}  // namespace crossflow
