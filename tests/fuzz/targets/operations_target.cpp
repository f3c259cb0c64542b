// Telemetry, commands and uploads: their messages, and the files of a satellite and of a ground node.
#include <nlohmann/json.hpp>

#include "daemon/configuration/setting_overrides.hpp"
#include "fleet/operations/operations_json.hpp"
#include "testbed/virtual_fleet/operated_fleet.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"

namespace crossflow {
namespace {

void run_mutated_steps(OperatedFleet& fleet, MessageMutator& mutator) {
  for (int step = 0; step < 130; ++step, fleet.run_step()) {
    for (TestFleetNode& node : fleet.mesh.nodes) {
      for (auto& [port, channel] : node.channels) {
        for (auto& [arrival_time, message] : channel.messages) {
          if (arrival_time > fleet.mesh.now + 10ms) break;
          channel.queued_bytes -= message.size();
          mutator.mutate_message(message);
          channel.queued_bytes += message.size();
        }
      }
    }
  }
}

bool run_operations(MessageMutator& mutator) {
  OperatedFleet fleet(2, 1);
  for (const NodeId id : {0, 1}) fleet.mesh.connect_nodes(id, id + 1, 1000);
  fleet.update_routes();
  fleet.set_load(/*transfer_count=*/2);
  const Bytes contents(20'000, 7);
  const std::uint64_t id = fleet.submit_command(fleet.make_command(0)).value();
  CROSSFLOW_CHECK(fleet.submit_command(fleet.make_upload(0, contents)));
  run_mutated_steps(fleet, mutator);
  for (const NodeId restarted : {NodeId{0}, fleet.ground_id})
    fleet.restart_node(restarted, [&](SimulatedDisk& disk) { mutate_tree(*disk.mount_observer(), "state", mutator); });
  run_mutated_steps(fleet, mutator);

  for (const CommandAttempt& attempt : fleet.attempts) CROSSFLOW_CHECK(attempt.command.id == id);
  const FleetSnapshot snapshot = fleet.get_snapshot();
  for (const std::string& text :
       {encode_fleet_nodes(snapshot, /*has_details=*/true), encode_fleet_transfers(snapshot, {}),
        encode_commands(fleet.get_ground().queue->list_commands(std::nullopt, 10))})
    CROSSFLOW_CHECK(nlohmann::json::accept(text));
  return fleet.attempts.size() == 1 && fleet.errors.empty();
}

bool run_overrides(std::string_view text) {
  const Result<SettingOverrides> overrides = parse_overrides(std::string(text));
  CROSSFLOW_CHECK(!overrides || parse_overrides(format_overrides(*overrides)) == *overrides);
  return overrides.has_value();
}

}  // namespace

void add_operations_targets(FuzzTargets& targets) {
  targets.push_back(make_script_target("operations", /*max_skip_count=*/40, run_operations));
  targets.push_back(
      make_text_target("setting_overrides", {"# command 1\nlog.level = \"debug\"\nmtu = 1400\n"}, run_overrides));
}

}  // namespace crossflow
