// The executable of the testbed's commands. Its node has every role, and also emulated links and the baselines.
#include "cli/flight/flight_commands.hpp"
#include "cli/testbed/testbed_commands.hpp"
#include "daemon/process/daemon.hpp"
#include "ground/service/ground_services.hpp"
#include "ground/service/store_locations.hpp"
#include "satellite/service/satellite_service.hpp"
#include "testbed/baselines/baselines.hpp"
#include "testbed/emulated_network/link_emulation.hpp"

int main(int argument_count, char** arguments) {
  using namespace crossflow;
  const std::unique_ptr<LinkEmulation> emulation = make_link_emulation();
  const RoleFactory open_observed_ground_service = [&](const RoleEnvironment& environment) {
    return emulation->open_observer().and_then(std::bind_front(open_ground_service, std::cref(environment)));
  };
  const RoleFactory open_logged_satellite_service = [&](const RoleEnvironment& environment) {
    return emulation->open_intake_observer(environment.configuration.node.spool_bytes)
        .and_then(std::bind_front(open_observed_satellite_service, std::cref(environment)));
  };
  const DaemonComponents components{.role_factories = {{Role::Satellite, open_logged_satellite_service},
                                                       {Role::Station, open_station_service},
                                                       {Role::Ground, open_observed_ground_service}},
                                    .network_driver = *emulation,
                                    .baselines = &kBaselines,
                                    .check_stores = check_store_count};

  return run_command_line("crossflow-testbed", argument_count, arguments, [&](CLI::App& app, int& exit_code) {
    add_node_commands(app, exit_code, components);
    add_emulate_commands(app, exit_code);
    add_simulate_commands(app, exit_code);
    add_scenario_commands(app, exit_code);
    add_report_commands(app, exit_code);
  });
}
