// The executable with every role and every command. For the testbed's commands, it executes crossflow-testbed.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/common/exit_code.hpp"
#include "cli/flight/flight_commands.hpp"
#include "cli/ground/ground_commands.hpp"
#include "daemon/process/daemon.hpp"
#include "ground/delivery/store_access.hpp"
#include "ground/service/ground_services.hpp"
#include "ground/service/store_locations.hpp"
#include "satellite/service/satellite_service.hpp"

namespace crossflow {
namespace {

constexpr std::pair<const char*, const char*> kTestbedCommands[] = {
    {"emulate", "Run a scenario in real time, with one process per node"},
    {"merge", "Combine and check the parts of an emulation across several hosts"},
    {"simulate", "Run a scenario in one process, in virtual time"},
    {"simulate-faults", "Check the promises on random fleets under random faults"},
    {"simulate-fleets", "Check fairness, efficiency and latency on random fleets"},
    {"scenario", "Create scenarios for simulate and emulate"},
    {"report", "Write DIRECTORY/report.html for a run"}};

/// Returns only on failure, with the exit code 2, because the testbed reserves 1 for a violated promise.
int execute_testbed(char** arguments) {
  std::error_code ignored;
  std::string path = std::filesystem::read_symlink("/proc/self/exe", ignored).parent_path() / "crossflow-testbed";
  arguments[0] = path.data();
  ::execv(path.c_str(), arguments);
  return report_error({ErrorCode::InvalidArgument,
                       fmt::format("cannot execute {}: {}; `crossflow {}` needs the package crossflow-testbed", path,
                                   std::strerror(errno), arguments[1])});
}

}  // namespace
}  // namespace crossflow

int main(int argument_count, char** arguments) {
  using namespace crossflow;
  for (const auto& [name, description] : kTestbedCommands) {
    if (argument_count > 1 && std::string_view(arguments[1]) == name) return execute_testbed(arguments);
  }
  const RoleFactory open_unobserved_ground_service = [](const RoleEnvironment& environment) {
    return open_ground_service(environment, /*observer=*/nullptr);
  };
  const DaemonComponents components{.role_factories = {{Role::Satellite, open_satellite_service},
                                                       {Role::Station, open_station_service},
                                                       {Role::Ground, open_unobserved_ground_service}},
                                    .check_stores = check_store_count};

  return run_command_line("crossflow", argument_count, arguments, [&](CLI::App& app, int& exit_code) {
    add_node_commands(app, exit_code, components);
    add_client_commands(app, exit_code);
    add_tenant_commands(app, exit_code, grant_store_access);

    add_releases_commands(app, exit_code);
    add_store_commands(app, exit_code);
    add_fleet_commands(app, exit_code);
    add_inventory_commands(app, exit_code);
    add_keys_commands(app, exit_code);
    add_policy_commands(app, exit_code);
    add_plan_commands(app, exit_code);

    for (const auto& [name, description] : kTestbedCommands) app.add_subcommand(name, description);  // For --help.
  });
}
