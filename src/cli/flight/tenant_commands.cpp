#include <CLI/CLI.hpp>

#include "api/tenant_access/tenant_group.hpp"
#include "base/naming/names.hpp"
#include "cli/common/exit_code.hpp"
#include "cli/flight/flight_commands.hpp"
#include "daemon/configuration/configuration.hpp"

namespace crossflow {
namespace {

struct TenantOptions {
  std::string tenant;
  std::string user;
  std::vector<std::string> store_locations;
  std::optional<std::string> configuration_path;
};

Result<> grant_access(TenantOptions options, const StoreAccessGranter& grant_store_access) {
  RETURN_IF_ERROR(validate_tenant_name(options.tenant));
  if (options.configuration_path) {
    ASSIGN_OR_RETURN(const NodeConfiguration configuration, load_node_configuration(*options.configuration_path));
    options.store_locations = configuration.store.locations;
  }
  ASSIGN_OR_RETURN(const uid_t user_id, find_user_id(options.user));
  ASSIGN_OR_RETURN(const gid_t group_id, add_tenant_user(options.tenant, options.user));
  if (!options.store_locations.empty())
    RETURN_IF_ERROR(grant_store_access(options.store_locations, options.tenant, group_id));
  fmt::print("User {} acts for tenant {} as a member of the group {}\n", options.user, options.tenant,
             get_tenant_group_name(options.tenant));
  if (list_group_names(user_id, {}).contains("crossflow")) {
    fmt::print(stderr,
               "crossflow: warning: {0} is also in the operators' group, which is not limited to one tenant; run: "
               "gpasswd --delete {0} crossflow\n",
               options.user);
  }
  return {};
}

Result<> revoke_access(const TenantOptions& options) {
  const std::string group_name = get_tenant_group_name(options.tenant);
  if (!find_tenant_group(options.tenant))
    return make_error(ErrorCode::NotFound, "tenant \"{}\" has no group {} on this host", options.tenant, group_name);
  RETURN_IF_ERROR(remove_tenant_user(options.tenant, options.user));
  fmt::print("User {} is not in the group {}. Its running processes keep their access until they exit\n", options.user,
             group_name);
  return {};
}

}  // namespace

void add_tenant_commands(CLI::App& app, int& exit_code, const StoreAccessGranter& grant_store_access) {
  const auto options = std::make_shared<TenantOptions>();
  CLI::App* tenant = app.add_subcommand("tenant", "Manage which users act for a tenant")->require_subcommand(1);
  CLI::App* grant = tenant->add_subcommand("grant", "Give a user access to one tenant's transfers and files");
  CLI::App* revoke = tenant->add_subcommand("revoke", "Remove a user's access to a tenant");
  for (CLI::App* command : {grant, revoke}) {
    command->add_option("tenant", options->tenant, "The tenant")->required();
    command->add_option("user", options->user, "A Unix user of this host")->required();
  }
  if (grant_store_access) {
    grant->add_option("--store", options->store_locations, "A delivery store to give access to; repeatable")
        ->allow_extra_args(false)
        ->excludes(grant->add_option("-c,--config", options->configuration_path,
                                     "A ground node's configuration, for all of its stores"));
  }
  grant->callback([=, &exit_code] { exit_code = report_result(grant_access(*options, grant_store_access)); });
  revoke->callback([=, &exit_code] { exit_code = report_result(revoke_access(*options)); });
}

}  // namespace crossflow
