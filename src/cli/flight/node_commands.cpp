#include <CLI/CLI.hpp>

#include "cli/common/exit_code.hpp"
#include "cli/flight/flight_commands.hpp"
#include "daemon/configuration/configuration.hpp"
#include "daemon/process/daemon.hpp"
#include "daemon/process/state_binding.hpp"
#include "satellite/spool/spool.hpp"

namespace crossflow {
namespace {

struct NodeOptions {
  std::string configuration_path;
  bool only_checks = false;
};

Result<> run_node(const NodeOptions& options, const DaemonComponents& components) {
  if (!options.only_checks) return run_daemon(options.configuration_path, components);
  ASSIGN_OR_RETURN(const std::string description, check_daemon_configuration(options.configuration_path, components));
  fmt::print("{}\n", description);
  return {};
}

Result<> adopt_spool(const NodeOptions& options, const DaemonComponents& components) {
  ASSIGN_OR_RETURN(const NodeConfiguration configuration,
                   load_node_configuration(options.configuration_path, components.network_driver));
  const std::string& directory = configuration.state_directory;
  RETURN_IF_ERROR(request_spool_adoption(directory));
  fmt::print("The node will use the spool in {}, or create one there.\n", get_spool_directory(directory));
  return {};
}

}  // namespace

void add_node_commands(CLI::App& app, int& exit_code, const DaemonComponents& components) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App* command = app.add_subcommand("node", "Run a satellite, a station or a ground node");
  command->add_option("-c,--config", options->configuration_path, "The node's TOML configuration")->required();
  command->add_flag("--check", options->only_checks, "Validate the configuration and the keys, then exit");
  command->callback([options, &exit_code, &components] { exit_code = report_result(run_node(*options, components)); });

  CLI::App* adopt_command = app.add_subcommand("spool", "Maintain a satellite's spool")
                                ->require_subcommand(1)
                                ->add_subcommand("adopt", "Continue with a new or replaced spool volume");
  adopt_command->add_option("-c,--config", options->configuration_path, "The node's TOML configuration")->required();
  adopt_command->callback(
      [options, &exit_code, &components] { exit_code = report_result(adopt_spool(*options, components)); });
}

}  // namespace crossflow
