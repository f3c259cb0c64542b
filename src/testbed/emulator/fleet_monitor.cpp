#include "testbed/emulator/fleet_monitor.hpp"

#include "testbed/emulator/user_file_tracker.hpp"

namespace crossflow {
namespace {

constexpr double kDecodeLogPeriodSeconds = 0.25;
/// A process takes its counters with it, so a sample precedes each kill by this long.
constexpr double kKillLeadSeconds = 0.05;
/// After the scenario's end, the sampling interval is at least this fraction of the elapsed time. The record of a run
/// without an end then grows only logarithmically.
constexpr double kLateIntervalFraction = 1.0 / 120;

}  // namespace

FleetMonitor::FleetMonitor(const RunContext& context, const NodeProcesses& processes, NodeClients& clients,
                           UserFileTracker& user_files)
    : context_(context),
      processes_(processes),
      clients_(clients),
      user_files_(user_files),
      nodes_(context.scenario.nodes.size()) {
  for (const NodeIndex node : context.scenario.list_nodes(Role::Ground)) {
    if (context.deployment.is_local(node))
      decode_logs_.emplace_back(context.deployment.get_node_directory(node) / kNodeDecodeLogName);
  }
}

void FleetMonitor::start_sampling() {
  const Scenario& scenario = context_.scenario;
  const std::vector<NodeIndex>& local_nodes = context_.deployment.local_nodes;
  const double interval_s = get_sample_interval_s(scenario);
  for (std::size_t index = 0; index < local_nodes.size(); ++index) {
    // Staggered requests cause no burst of CPU load.
    context_.loop.schedule_periodic_task(interval_s * index / local_nodes.size(), interval_s,
                                         [this, node = local_nodes[index]] {
                                           if (is_sample_due(node)) request_report(node);
                                         });
  }
  for (const ScenarioFault& fault : scenario.faults) {
    if (fault.action != FaultAction::Kill && fault.action != FaultAction::Wipe) continue;
    context_.loop.schedule_task(fault.at_s - kKillLeadSeconds, [this, node = fault.node] { request_report(node); });
  }
  context_.loop.schedule_periodic_task(0, kDecodeLogPeriodSeconds, [this] { read_decode_logs(); });
}

void FleetMonitor::stop_sampling() {
  for (const NodeIndex node : context_.deployment.local_nodes) request_report(node);
  is_stopped_ = true;
}

void FleetMonitor::read_decode_logs() {
  for (DecodeLogReader& log : decode_logs_) {
    const Result<> result = log.read_new_ranges([this](const DecodedRange& range, WallTime time) {
      const double time_s = context_.loop.to_run_seconds(time);
      context_.recorder.record_decode(range, time_s);
      user_files_.record_decode(range, time_s);
    });
    if (!result) context_.loop.abort_run(result.error());
  }
}

bool FleetMonitor::is_sample_due(NodeIndex node) const {
  const double time_s = context_.loop.get_time_s();
  if (time_s < context_.scenario.get_end_s()) return true;
  return context_.options.keeps_running && time_s - nodes_[node].request_time_s >= kLateIntervalFraction * time_s;
}

void FleetMonitor::request_report(NodeIndex node) {
  const std::optional<pid_t> process_id = processes_.find_responsive_process(node);
  if (is_stopped_ || !process_id || std::exchange(nodes_[node].has_pending_request, true)) return;
  ++pending_count_;
  nodes_[node].request_time_s = context_.loop.get_time_s();
  clients_.call_node(node, &ApiClient::get_node_report, [this, node, process_id](Result<NodeReport> report) {
    --pending_count_;
    nodes_[node].has_pending_request = false;
    if (report && processes_.find_responsive_process(node) == process_id)
      handle_report(node, *process_id, std::move(*report));
  });
}

void FleetMonitor::handle_report(NodeIndex node, pid_t process_id, NodeReport report) {
  NodeState& state = nodes_[node];
  if (std::exchange(state.sampled_process_id, process_id) == process_id) {
    timed_steps_ += report.loop.timed_steps - state.loop.timed_steps;
    late_steps_ += report.loop.late_steps - state.loop.late_steps;
  }
  state.loop = report.loop;
  context_.recorder.record_node_report(node, context_.loop.get_time_s(), std::move(report));
}

}  // namespace crossflow
