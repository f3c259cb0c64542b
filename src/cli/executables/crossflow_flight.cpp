// The executable of a satellite: its node and the client commands.
#include "cli/flight/flight_commands.hpp"
#include "daemon/process/daemon.hpp"
#include "satellite/service/satellite_service.hpp"

int main(int argument_count, char** arguments) {
  using namespace crossflow;
  const DaemonComponents components{.role_factories = {{Role::Satellite, open_satellite_service}}};
  return run_command_line("crossflow-flight", argument_count, arguments, [&](CLI::App& app, int& exit_code) {
    add_node_commands(app, exit_code, components);
    add_client_commands(app, exit_code);
    add_tenant_commands(app, exit_code, /*grant_store_access=*/nullptr);
  });
}
