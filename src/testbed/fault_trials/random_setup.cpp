#include "testbed/fault_trials/random_setup.hpp"

#include "testbed/random_trials/random_choices.hpp"

namespace crossflow {
namespace {

class SetupGenerator {
 public:
  explicit SetupGenerator(Scenario& scenario) : scenario_(scenario), random_(derive_seed(scenario.seed, 1)) {}

  RandomSetup generate_setup() {
    RandomSetup result{make_simulation_setup(scenario_, draw_protocol())};
    SimulationSetup& setup = result.setup;
    setup.audits_every_step = true;
    for (HostSettings& host : setup.hosts) host.node.records_acceptances = true;
    setup.description.checks_fairness = false;  // The scores do not know the link faults.
    vary_settings(setup);
    add_cancellations(setup);

    const auto kinds = draw_kinds<FaultKind>(kFaultKindCount);
    for (std::uint32_t count = random_.draw_integer(2, 20); count > 0; --count)
      add_fault(setup, random_.draw_element(kinds));
    const auto link_kinds = draw_kinds<LinkFaultKind>(kLinkFaultKindCount);
    for (std::uint32_t count = random_.draw_integer(0, 8); count > 0; --count) {
      add_link_fault(setup, result.link_faults.emplace_back(draw_link_fault(random_.draw_element(link_kinds))));
    }
    return result;
  }

 private:
  ProtocolOptions draw_protocol() {
    ProtocolOptions protocol{.generation_size = random_.draw_element<std::size_t>({4, 16, 64, 64}),
                             .poll_interval = 10ms};
    if (random_.draw_event(0.1))
      protocol.routing = random_.draw_element<RoutingMode>({RoutingMode::ShortestPath, RoutingMode::Ecmp});
    if (random_.draw_event(0.1))
      protocol.coding = random_.draw_element<CodingMode>({CodingMode::EndToEnd, CodingMode::None});
    return protocol;
  }

  /// Shrinks the size thresholds, so that small files are segmented, striped and spilled as large ones are.
  void vary_settings(SimulationSetup& setup) {
    const auto segment_bytes = random_.draw_element<std::uint64_t>({16 << 10, 64 << 10, 64 << 10, 8 << 20});
    RandomChoices key_random(derive_seed(scenario_.seed, 39));
    // A stream cannot arrive if its key is erased sooner than its header crosses the fleet.
    const auto key_period = key_random.draw_element<Duration>({5s, 10s, 24h});
    const bool has_installation_key = key_random.draw_event(0.8);
    for (HostSettings& host : setup.hosts) {
      host.node.stream_key_period = key_period;
      host.has_installation_key = has_installation_key;
      host.node.min_segment_bytes = segment_bytes;
      host.node.express_file_bytes = 20'000;
      if (random_.draw_event(0.5)) host.node.striped_file_bytes = 50'000;
      if (random_.draw_event(0.3)) host.node.max_assembly_bytes = 64 << 10;
      // The configuration can lower max_assembly_bytes alone, so half of these hosts keep the default backlog limit.
      if (host.node.max_assembly_bytes == 64 << 10 && backlog_random_.draw_event(0.5))
        host.node.max_store_backlog_bytes = 64 << 10;
      host.max_job_delay = random_.draw_element<Duration>({0ms, 30ms, 200ms});
    }
  }

  void add_cancellations(SimulationSetup& setup) {
    const auto probability = random_.draw_element<double>({0, 0.05, 0.3});
    for (HostSettings& host : setup.hosts) {
      for (Submission& submission : host.submissions) {
        if (random_.draw_event(probability)) submission.cancel_delay = from_seconds(random_.draw_log_uniform(0.01, 3));
      }
    }
  }

  /// Swarm testing: a trial with few kinds repeats each of them, and no kind can mask another in every trial.
  template <typename Kind>
  std::vector<Kind> draw_kinds(std::size_t kind_count) {
    const auto probability = random_.draw_element<double>({0.15, 0.4, 1});
    std::vector kinds{static_cast<Kind>(random_.draw_below(kind_count))};
    for (std::size_t index = 0; index < kind_count; ++index) {
      if (random_.draw_event(probability)) kinds.push_back(static_cast<Kind>(index));
    }
    return kinds;
  }

  /// Starts near the submission of `transfer`, so that the fault meets a file in progress.
  std::pair<TimePoint, Duration> draw_period(const ScenarioTransfer& transfer) {
    const double start_s =
        std::min(scenario_.duration_s, std::max(0.0, transfer.start_s) + random_.draw_log_uniform(0.2, 4) - 0.4);
    const double duration_s =
        random_.draw_log_uniform(random_.draw_event(0.5) ? 0.005 : 0.1, 0.7) * scenario_.duration_s;
    return {to_virtual_time(start_s), from_seconds(std::min(duration_s, scenario_.duration_s - start_s))};
  }

  NodeIndex draw_node(FaultKind kind, NodeIndex source) {
    using enum FaultKind;
    const NodeIndex ground_node = random_.draw_element(scenario_.list_nodes(Role::Ground));
    const NodeIndex any_node = random_.draw_below(scenario_.nodes.size());
    // An old disk can refill a small spool with acknowledged files, and the refusal check does not know of them.
    const bool has_small_spool = scenario_.spool_bytes < Scenario().spool_bytes;
    if (kind == Wipe || (kind == OldDisk && has_small_spool)) {
      return scenario_.nodes[any_node].role == Role::Satellite ? ground_node : any_node;
    }
    if (kind == SpoolBitFlip) return source;
    // A station has no storage operation to fail or interrupt.
    if (kind == DiskFull || (kind >= KillInOperation && kind <= SlowDisk))
      return random_.draw_event(0.5) ? source : ground_node;
    return kind == MemoryBitFlip ? any_node : random_.draw_element<NodeIndex>({source, ground_node, any_node});
  }

  double draw_magnitude(FaultKind kind) {
    using enum FaultKind;
    if (kind == ClockSkew) return random_.draw_element<double>({-1e6, -30, 2, 30, 1e6});  // 1e6 s exceeds a lease.
    if (kind == KillInOperation || kind == PowerLossInOperation) return random_.draw_log_uniform(1, 150) - 1;
    if (kind == SlowDisk) return random_.draw_log_uniform(0.3, 5);
    return random_.draw_log_uniform(0.01, kind == MemoryBitFlip ? 0.2 : 1);
  }

  void add_fault(SimulationSetup& setup, FaultKind kind) {
    const ScenarioTransfer transfer = random_.draw_element(scenario_.transfers);
    const auto [start, duration] = draw_period(transfer);
    const SimulatedFault fault{kind, draw_node(kind, transfer.node), start, duration, draw_magnitude(kind)};
    setup.faults.push_back(fault);
    if (kind == FaultKind::DiskFull) {
      scenario_.faults.push_back(
          {to_run_seconds(start), fault.node_index, FaultAction::DiskFull, to_seconds(duration)});
    }
  }

  LinkFault draw_link_fault(LinkFaultKind kind) {
    const auto [start, duration] = draw_period(random_.draw_element(scenario_.transfers));
    LinkFault fault{kind, {}, start, duration, random_.draw_fraction()};
    const double member_probability = random_.draw_uniform(0.1, 0.9);
    while (fault.nodes.empty() || fault.nodes.size() == scenario_.nodes.size()) {
      fault.nodes.clear();
      for (NodeIndex node = 0; node < scenario_.nodes.size(); ++node) {
        if (random_.draw_event(member_probability)) fault.nodes.insert(node);
      }
    }
    return fault;
  }

  Scenario& scenario_;
  RandomChoices random_;
  RandomChoices backlog_random_{derive_seed(scenario_.seed, 11)};  // Changes no other draw of a seed.
};

std::string format_period(TimePoint start, Duration duration) {
  return fmt::format("{:7.2f} to {:6.2f} s", to_run_seconds(start), to_run_seconds(start + duration));
}

}  // namespace

RandomSetup make_random_setup(Scenario& scenario) { return SetupGenerator(scenario).generate_setup(); }

std::string format_random_setup(const Scenario& scenario, const RandomSetup& random_setup) {
  const NodeSettings& settings = random_setup.setup.hosts.front().node;
  std::string text = fmt::format(
      "routing {}, coding {}, mtu {}, generation_size {}, min_segment_bytes {}, relay_buffer_bytes {}, spool_bytes "
      "{}, store_count {}\n",
      to_string(settings.routing), to_string(settings.coding), scenario.mtu, settings.generation_size,
      settings.min_segment_bytes, scenario.relay_buffer_bytes, scenario.spool_bytes, random_setup.setup.store_count);
  for (const ScenarioLink& link : scenario.links) {
    text += fmt::format("link  {}  {}:{} to {}:{}, {:.2f} Mbit/s{}\n",
                        format_period(to_virtual_time(link.start_s), from_seconds(link.end_s - link.start_s)),
                        scenario.nodes[link.a.node].name, link.a.terminal, scenario.nodes[link.b.node].name,
                        link.b.terminal, link.conditions.rate.to_megabits_per_second(),
                        link.is_planned ? "" : ", unplanned");
  }
  for (RowIndex row = 0; row < scenario.transfers.size(); ++row) {
    const ScenarioTransfer& transfer = scenario.transfers[row];
    text += fmt::format("row {:2} at {:6.2f} s  {}/{} on {}, {} bytes\n", row, transfer.start_s, transfer.tenant,
                        scenario.get_file_key(row).file_id, scenario.nodes[transfer.node].name, transfer.size_bytes);
  }
  std::multimap<TimePoint, std::string> fault_lines;
  for (const SimulatedFault& fault : random_setup.setup.faults) {
    fault_lines.emplace(
        fault.start,
        fmt::format("{}  {} ({:.3g}) {}", format_period(fault.start, fault.duration), to_string(fault.kind),
                    fault.magnitude, is_store_fault(fault.kind) ? "store" : scenario.nodes[fault.node_index].name));
  }
  for (const LinkFault& fault : random_setup.link_faults) {
    std::string line = fmt::format("{}  {} ({:.3g})", format_period(fault.start, fault.duration), to_string(fault.kind),
                                   fault.severity);
    for (const NodeIndex node : fault.nodes) line += " " + scenario.nodes[node].name;
    fault_lines.emplace(fault.start, std::move(line));
  }
  for (const auto& [start, line] : fault_lines) text += fmt::format("fault {}\n", line);
  return text;
}

}  // namespace crossflow
