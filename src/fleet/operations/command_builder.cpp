#include "fleet/operations/command_builder.hpp"

#include <nlohmann/json.hpp>

#include "base/core/json_text.hpp"
#include "fleet/commands/signed_command.hpp"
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

Result<commands::Command> make_send_command(const std::string& path, const FileKey& key, const std::string& priority,
                                            const std::map<std::string, std::string>& metadata, const std::string& name,
                                            const RemovalTerms& removal) {
  RETURN_IF_ERROR(parse_priority(priority));
  RETURN_IF_ERROR(validate_tenant_name(key.tenant));
  commands::Command command;
  commands::SendFile& request = metadata.empty() && name.empty() && removal == RemovalTerms()
                                    ? *command.mutable_send_file()
                                    : *command.mutable_send_annotated_file();
  request.set_name(name);
  request.set_is_evictable(removal.is_evictable);
  request.set_expiry(format_expiry(removal));
  for (const auto& [entry_key, value] : metadata) {
    commands::SendFile::MetadataEntry& entry = *request.add_metadata();
    entry.set_key(entry_key);
    entry.set_value(value);
  }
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

Result<commands::Command> make_activation_command(const std::string& name, bool is_rollback,
                                                  std::uint32_t rollback_seconds, std::uint32_t soak_seconds) {
  commands::Command command;
  commands::ActivateSoftware& request = *command.mutable_activate_software();
  request.set_name(name);
  request.set_is_rollback(is_rollback);
  request.set_rollback_timeout_s(rollback_seconds);
  request.set_soak_s(soak_seconds);
  RETURN_IF_ERROR(validate_activation(request));
  return command;
}

commands::Command make_upload_listing_command() {
  commands::Command command;
  command.mutable_list_uploads();
  return command;
}

Result<commands::Command> make_upload_removal_command(const std::string& name) {
  RETURN_IF_ERROR(validate_upload_name(name));
  commands::Command command;
  command.mutable_remove_upload()->set_name(name);
  return command;
}

commands::Rollout make_rollout(const RolloutLimits& limits, std::uint32_t satellite_count) {
  commands::Rollout rollout;
  rollout.set_canary_count(limits.canary_count.value_or(std::max(1U, satellite_count / 100)));
  rollout.set_max_active_count(limits.max_active_count.value_or(std::max(1U, satellite_count / 10)));
  rollout.set_max_failure_count(limits.max_failure_count.value_or(satellite_count / 20));
  return rollout;
}

}  // namespace crossflow
