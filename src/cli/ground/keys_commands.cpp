#include <nlohmann/json.hpp>
#include <set>

#include "cli/common/exit_code.hpp"
#include "cli/ground/fleet_options.hpp"
#include "cli/ground/ground_commands.hpp"

namespace crossflow {
namespace {

struct KeysOptions {
  FleetOptions fleet;
  std::string role;
  std::vector<std::string> names;
  std::string step;
  bool is_forced = false;
};

Result<> create_authority(const KeysOptions& options) {
  RETURN_IF_ERROR(KeyDirectory::create(options.fleet.key_directory));
  fmt::print("Created a CA and an operator key in {}. Back it up, and copy ca.key and operator.key to no node.\n",
             options.fleet.key_directory);
  return {};
}

Result<> issue_keys(const KeysOptions& options) {
  ASSIGN_OR_RETURN(KeyDirectory keys, KeyDirectory::open(options.fleet.key_directory));
  std::set<std::string_view> unique_names;
  for (const std::string& name : options.names) {
    RETURN_IF_ERROR(keys.check_new_name(name));
    if (!unique_names.insert(name).second) return make_error(ErrorCode::InvalidArgument, "name '{}' is repeated", name);
  }
  for (const std::string& name : options.names) {
    ASSIGN_OR_RETURN(const auto subject, make_certificate_subject(/*id=*/0, options.role, name));
    ASSIGN_OR_RETURN(const NodeIdentity identity, keys.issue_credentials(subject));
    const CredentialFiles files = get_credential_files(options.fleet.key_directory, name);
    fmt::print("Issued {} ({}, ID {}): {}, {}\n", name, get_role_name(subject), identity.id, files.certificate.string(),
               files.private_key.string());
  }
  return {};
}

Result<> list_keys(const KeysOptions& options) {
  ASSIGN_OR_RETURN(const auto keys, list_issued_keys(options.fleet.key_directory));
  if (options.fleet.prints_json) {
    auto entries = nlohmann::ordered_json::array();
    for (const auto& [subject, is_revoked, certificate] : keys)
      entries.push_back({{"id", subject.identity.id},
                         {"role", get_role_name(subject)},
                         {"name", subject.identity.name},
                         {"is_revoked", is_revoked}});
    fmt::print("{}\n", nlohmann::ordered_json{{"keys", entries}}.dump());
    return {};
  }
  fmt::print("{:<10}  {:<9}  {}\n", "ID", "ROLE", "NAME");
  for (const auto& [subject, is_revoked, certificate] : keys) {
    fmt::print("{:<10}  {:<9}  {}{}\n", subject.identity.id, get_role_name(subject), subject.identity.name,
               is_revoked ? "  (revoked)" : "");
  }
  return {};
}

Result<> revoke_keys(const KeysOptions& options) { return publish_revocations(options.fleet, options.names); }

Result<> rotate_authority(const KeysOptions& options) {
  return replace_authority(options.fleet, options.step, options.is_forced);
}

}  // namespace

void add_keys_commands(CLI::App& app, int& exit_code) {
  CLI::App* const keys = app.add_subcommand("keys", "Manage the CA and the certificates of nodes and operators");
  keys->require_subcommand(1);
  const auto options = std::make_shared<KeysOptions>();
  const auto add_command = [&](const char* name, const char* description, Result<> (*run)(const KeysOptions&)) {
    CLI::App* const command = keys->add_subcommand(name, description);
    add_key_directory_option(*command, options->fleet);
    return command->callback([options, run, &exit_code] { exit_code = report_result(run(*options)); });
  };

  add_command("init", "Create a CA and an operator key", create_authority);
  CLI::App* const issue = add_command("issue", "Create a key and a certificate for each name", issue_keys);
  issue->add_option("--role", options->role, "satellite, station, ground or operator")->required();
  issue->add_option("name", options->names, "Names of the nodes or operators")->required();
  add_json_option(*add_command("list", "List the issued certificates", list_keys), options->fleet);
  CLI::App* const revoke = add_command("revoke", "Permanently exclude certificates from the fleet", revoke_keys);
  revoke->add_option("name", options->names, "Names, or id:ID, of the nodes or operators")->required();
  add_showing_options(*revoke, options->fleet);
  CLI::App* const rotate = add_command("rotate-ca", "Replace the CA on every node, in three steps", rotate_authority);
  rotate->add_option("step", options->step, "stage a new CA, switch to it, or retire the old one")
      ->required()
      ->check(CLI::IsMember({"stage", "switch", "retire"}));
  rotate->add_flag("--force", options->is_forced, "Continue although this may cut nodes off");
  add_showing_options(*rotate, options->fleet);
}

}  // namespace crossflow
