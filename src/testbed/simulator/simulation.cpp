#include "testbed/simulator/simulation.hpp"

#include "testbed/simulated_credentials/simulated_credentials.hpp"

namespace crossflow {
namespace {

constexpr double kScenarioClockSkewSeconds = 30;

std::vector<SimulatedPort> make_ports(std::size_t port_count, std::span<const PortLink> links) {
  std::vector<SimulatedPort> ports(port_count);
  for (const PortLink& link : links) {
    const SimulatedAddress peer{link.peer.node, link.peer.terminal};
    ports[link.port].intervals.push_back(
        {to_virtual_time(link.start_s), to_virtual_time(link.end_s), peer.to_destination(), link.conditions});
    ports[link.port].shared_port = link.via_port;
    for (const auto& [start_s, end_s, conditions] : link.path_intervals) {
      ports[link.port].path_intervals.push_back(
          {to_virtual_time(start_s), to_virtual_time(end_s), peer.to_destination(), conditions});
    }
  }
  return ports;
}

SimulatedFault make_fault(const ScenarioFault& fault) {
  const auto kind = static_cast<FaultKind>(fault.action);
  CROSSFLOW_CHECK(to_string(kind) == to_string(fault.action));
  return {kind, fault.node, to_virtual_time(fault.at_s), from_seconds(fault.duration_s),
          kind == FaultKind::ClockSkew ? kScenarioClockSkewSeconds : 0};
}

}  // namespace

SimulationSetup make_simulation_setup(const Scenario& scenario, const ProtocolOptions& protocol, bool has_payload) {
  SimulationSetup setup{{.command = "simulate", .protocol = protocol, .has_payload = has_payload}};
  std::vector<NodeSettings> settings =
      derive_node_settings(scenario, protocol, kSimulatedWallClock.to_wall_time(to_virtual_time(0)));
  const std::vector<std::vector<PortLink>> links = derive_port_links(scenario);
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    HostSettings host{.identity = scenario.get_identity(node), .node = std::move(settings[node])};
    host.node.symbol_format.has_payload = has_payload;
    host.node.records_acceptances = false;
    for (const std::string& name : list_receive_only_stations(scenario, host.node)) {
      const auto station =
          static_cast<NodeIndex>(std::ranges::find(scenario.nodes, name, &ScenarioNode::name) - scenario.nodes.begin());
      host.node.station_certificates[name] =
          to_bytes(make_simulated_credentials(scenario.get_identity(station))->get_certificate());
    }
    host.ports = make_ports(host.node.ports.size(), links[node]);
    setup.hosts.push_back(std::move(host));
  }
  for (RowIndex row = 0; row < scenario.transfers.size(); ++row) {
    if (scenario.is_submitted(row)) setup.hosts[scenario.transfers[row].node].submissions.push_back({row});
  }
  std::ranges::transform(scenario.faults, std::back_inserter(setup.faults), make_fault);
  setup.store_count = scenario.stores.size();
  return setup;
}

Simulation::Simulation(const Scenario& scenario, SimulationSetup setup)
    : scenario_(scenario),
      description_(std::move(setup.description)),
      audits_every_step_(setup.audits_every_step),
      poll_interval_(setup.hosts.at(0).node.poll_interval),
      now_(to_virtual_time(-kWarmUpSeconds) - poll_interval_),
      recorder_(scenario),
      store_disk_(scenario.seed),
      store_speeds_(scenario.stores.size()),
      limit_transitions_s_(scenario.list_limit_transitions()),
      environment_{.scenario = scenario,
                   .store_disk = store_disk_,
                   .recorder = recorder_,
                   .store_count = setup.store_count,
                   .store_speeds = store_speeds_,
                   .catalog = &catalog_},
      constellation_(std::move(setup.hosts), environment_, setup.thread_count),
      store_(environment_, description_.has_payload),
      sources_(environment_, constellation_, store_, description_.has_payload),
      injector_(std::move(setup.faults), constellation_, sources_, scenario.seed) {
  apply_speed_limits(-kWarmUpSeconds);
}

void Simulation::run_until(double time_s) {
  while (now_ < to_virtual_time(time_s) && !is_finished()) run_step();
}

bool Simulation::is_finished() const {
  return get_time_s() >= scenario_.get_end_s() || (get_time_s() >= 0 && sources_.get_unfinished_rows().empty());
}

RunRecord Simulation::finish_run() {
  while (!is_finished()) run_step();
  record_samples();
  for (const NodeIndex node : scenario_.list_nodes(Role::Satellite))
    sources_.audit_spool(node, audits_every_step_, now_);
  sources_.audit_cancellations(now_);
  description_.end_s = get_time_s();
  RunObservations observations = recorder_.get_observations();
  for (SimulatedHost& host : get_hosts())
    std::ranges::move(host.get_client().list_running_attempts(), std::back_inserter(observations.submissions));
  return evaluate_run(scenario_, description_, std::move(observations));
}

void Simulation::run_step() {
  if (now_ >= sample_time_) record_samples();
  now_ += poll_interval_;
  injector_.apply_faults(now_);
  while (!limit_transitions_s_.empty() && *limit_transitions_s_.begin() <= get_time_s())
    apply_speed_limits(limit_transitions_s_.extract(limit_transitions_s_.begin()).value());
  store_.audit_store(now_);
  const std::span<const NodeIndex> active_nodes = constellation_.run_step(now_);
  store_.audit_store(now_);
  for (const NodeIndex node : active_nodes) collect_events(node);
}

void Simulation::apply_speed_limits(double time_s) {
  for (std::size_t index = 0; index < store_speeds_.size(); ++index)
    store_speeds_[index].set_limit(scenario_.get_store_limit(index, time_s), now_);
  for (NodeIndex node = 0; node < get_hosts().size(); ++node)
    get_hosts()[node].set_speed_limit(scenario_.get_node_limit(node, time_s), now_);
}

void Simulation::collect_events(NodeIndex node) {
  SimulatedHost& host = get_hosts()[node];
  for (NodeReport& report : host.get_exit_reports()) {
    recorder_.record_node_report(node, get_time_s(), std::move(report));
    recorder_.record_node_exit(node);
  }
  host.get_exit_reports().clear();
  sources_.collect_answers(node, now_);
  if (audits_every_step_ && host.take_disk_change()) sources_.audit_spool(node, /*compares_content=*/true, now_);
}

void Simulation::record_samples() {
  sample_time_ = now_ + from_seconds(get_sample_interval_s(scenario_));
  for (NodeIndex node = 0; node < get_hosts().size(); ++node) {
    if (std::optional<NodeReport> report = get_hosts()[node].get_report()) {
      recorder_.record_node_report(node, get_time_s(), std::move(*report));
    }
  }
  recorder_.record_staging({get_time_s(), store_.get_staging_bytes()});
}

}  // namespace crossflow
