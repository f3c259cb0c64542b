#include "base/text/toml_text.hpp"

#include "base/text/toml_key_depth.hpp"

namespace crossflow {

Result<toml::table> parse_toml_text(const std::string& source_name, std::string_view text) {
  RETURN_IF_ERROR(check_toml_key_depth(source_name, text));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::InvalidArgument, "{}:{}: {}", source_name, error.source().begin.line,
                      error.description());
  }
}

void merge_toml_table(toml::table& table, const toml::table& overriding) {
  for (const auto& [key, node] : overriding) {
    toml::table* subtable = table.get_as<toml::table>(key.str());
    if (subtable != nullptr && node.is_table()) {
      merge_toml_table(*subtable, *node.as_table());
    } else {
      table.insert_or_assign(key.str(), node);
    }
  }
}

}  // namespace crossflow
