#include <CLI/CLI.hpp>

#include "cli/commands.hpp"
#include "cli/exit_code.hpp"
#include "daemon/daemon.hpp"
#include "testbed/emulated_network/link_emulation.hpp"

namespace crossflow {
namespace {

struct NodeOptions {
  std::string configuration_path;
  bool only_checks = false;
};

Result<> run_node(const NodeOptions& options) {
  const std::unique_ptr<Emulation> emulation = make_link_emulation();
  if (!options.only_checks) return run_daemon(options.configuration_path, *emulation);
  ASSIGN_OR_RETURN(const std::string description, check_daemon_configuration(options.configuration_path, *emulation));
  fmt::print("{}\n", description);
  return {};
}

}  // namespace

void add_node_commands(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App* command = app.add_subcommand("node", "Run a satellite, a station or a ground node");
  command->add_option("-c,--config", options->configuration_path, "The node's TOML configuration")->required();
  command->add_flag("--check", options->only_checks, "Validate the configuration and the keys, then exit");
  command->callback([options, &exit_code] { exit_code = report_result(run_node(*options)); });
}

}  // namespace crossflow
