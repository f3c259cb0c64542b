#include "fleet/operations/command_builder.hpp"

#include <nlohmann/json.hpp>

#include "base/core/json_text.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {
namespace {

/// A shell removes quotes, so a bare word such as debug becomes a TOML string.
std::string to_toml_value(const std::string& text) {
  const bool is_word = !text.empty() && std::isalpha(static_cast<unsigned char>(text.front())) != 0;
  return is_word && text != "true" && text != "false" ? dump_json(nlohmann::json(text)) : text;
}

}  // namespace

Result<commands::Command> make_transfer_command(const std::string& change, const FileKey& key,
                                                const std::string& priority) {
  RETURN_IF_ERROR(validate_file_key(key));
  RETURN_IF_ERROR(parse_priority(priority));
  commands::Command command;
  commands::ChangeTransfer& request = *command.mutable_change_transfer();
  request.set_tenant(key.tenant);
  request.set_file_id(key.file_id);
  request.set_change(change);
  if (change == "priority") request.set_priority(priority);
  return command;
}

Result<commands::Command> make_send_command(const std::string& path, const FileKey& key, const std::string& priority) {
  RETURN_IF_ERROR(parse_priority(priority));
  RETURN_IF_ERROR(validate_tenant_name(key.tenant));
  commands::Command command;
  commands::SendFile& request = *command.mutable_send_file();
  request.set_path(path);
  request.set_tenant(key.tenant);
  request.set_file_id(key.file_id);
  request.set_priority(priority);
  return command;
}

commands::Command make_logs_command(const std::string& min_level, std::uint32_t line_count) {
  commands::Command command;
  command.mutable_fetch_logs()->set_min_level(min_level);
  command.mutable_fetch_logs()->set_line_count(line_count);
  return command;
}

Result<commands::Command> make_settings_command(std::span<const std::string> assignments,
                                                std::uint32_t rollback_seconds) {
  if (assignments.empty()) return make_error(ErrorCode::InvalidArgument, "give at least one setting as KEY=VALUE");
  commands::Command command;
  commands::ChangeSettings& request = *command.mutable_change_settings();
  request.set_rollback_timeout_s(rollback_seconds);
  for (const std::string& text : assignments) {
    const std::size_t separator = text.find('=');
    if (separator == std::string::npos)
      return make_error(ErrorCode::InvalidArgument, "the setting is \"{}\"; expected KEY=VALUE", text);
    commands::ChangeSettings::Assignment& assignment = *request.add_assignments();
    assignment.set_key(text.substr(0, separator));
    assignment.set_value(to_toml_value(text.substr(separator + 1)));
  }
  return command;
}

}  // namespace crossflow
