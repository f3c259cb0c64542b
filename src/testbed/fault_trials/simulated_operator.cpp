#include "testbed/fault_trials/simulated_operator.hpp"

#include "node/ground/ground_node.hpp"
#include "testbed/fault_trials/acceptance_auditor.hpp"

namespace crossflow {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr double kResolutionIntervalSeconds = 3;

std::string get_count_name(OperatorErrorKind kind) {
  static constexpr std::string_view kNames[] = {
      "spool_empty",     "spool_wrong",     "spool_restored",  "spool_overwritten", "spool_partly_deleted",
      "index_damaged",   "index_restored",  "state_empty",     "state_wrong",       "store_empty",
      "store_wrong",     "store_restored",  "ground_restored", "catalog_restored",  "catalog_lost",
      "staging_deleted", "staging_damaged", "state_damaged",   "key_cloned",        "catalog_outage"};
  static_assert(std::size(kNames) == kOperatorErrorKindCount);
  return fmt::format("mistake_{}", kNames[static_cast<std::size_t>(kind)]);
}

std::unique_ptr<OperatorError> make_operator_error(const OperatorErrorSetup& setup,
                                                   const OperatorErrorContext& context) {
  if (setup.kind <= OperatorErrorKind::StateWrong) return make_spool_operator_error(setup, context);
  if (setup.kind <= OperatorErrorKind::CatalogLost || setup.kind == OperatorErrorKind::CatalogOutage)
    return make_catalog_operator_error(setup, context);
  return make_lossless_operator_error(setup, context);
}

/// A spool also has a fault while its disk fails, which is no alarm.
bool is_disk_error(const std::string& message) {
  return message.find("Input/output error") != std::string::npos || message.find("No space left") != std::string::npos;
}

std::vector<Alarm> list_alarms(Simulation& simulation) {
  std::vector<Alarm> alarms;
  for (NodeIndex node = 0; node < simulation.get_hosts().size(); ++node) {
    const SimulatedHost& host = simulation.get_hosts()[node];
    if (host.get_node() == nullptr) continue;
    for (const auto& [component, message] : host.get_node()->get_statistics().faults) {
      if (component == "spool" && !is_disk_error(message)) alarms.push_back({Alarm::Subject::Spool, node, 0, message});
      if (component == "identity") alarms.push_back({Alarm::Subject::Key, node, 0, message});
    }
    if (host.get_ground_node() == nullptr) continue;
    const std::vector<StoreReport> reports = host.get_ground_node()->get_store_supervisor().get_reports();
    for (std::size_t index = 0; index < reports.size(); ++index) {
      if (const auto& fault = reports[index].fault; fault && fault->code == ErrorCode::Conflict)
        alarms.push_back({Alarm::Subject::Store, node, index, fault->message});
      for (const FileKey& key : reports[index].unresolved_files)
        alarms.push_back(
            {Alarm::Subject::Publication, node, index, key.file_id + " has an unresolved publication", key});
    }
  }
  return alarms;
}

class SimulatedOperator {
 public:
  SimulatedOperator(const OperatorErrorContext& context, std::span<const OperatorErrorSetup> setups)
      : context_(context) {
    for (const OperatorErrorSetup& setup : setups) incidents_.push_back({setup, make_operator_error(setup, context)});
    FaultCounts& counts = context.record.counts;
    for (std::size_t index = 0; index < kOperatorErrorKindCount; ++index)
      counts[get_count_name(static_cast<OperatorErrorKind>(index))] = 0;
    counts["mistakes"] = setups.size();
  }

  void run_simulation() {
    Simulation& simulation = context_.simulation;
    run_until_finished();
    if (!incidents_.empty() && simulation.get_time_s() < context_.scenario.get_end_s()) {
      context_.log_event("submits the acknowledged files again");
      simulation.get_store_auditor().expire_hidden_releases();
      simulation.get_source_auditor().repeat_submissions(to_virtual_time(simulation.get_time_s()));
      run_until_finished();
    }
    for (const Incident& incident : incidents_) {
      incident.operator_error->finish_checks();
      if (incident.phase != Phase::Recovered)
        context_.report_violation(Promise::ExplicitRefusal,
                                  "no node has reported " + get_count_name(incident.setup.kind));
    }
    context_.record.end_s = simulation.get_time_s();
    acceptances_.finish_checks();
  }

 private:
  enum class Phase : std::uint8_t { Scheduled, BackedUp, Applied, Recovered };
  struct Incident {
    OperatorErrorSetup setup;
    std::unique_ptr<OperatorError> operator_error;
    Phase phase = Phase::Scheduled;
    bool is_reported = false;
  };

  void run_until_finished() {
    Simulation& simulation = context_.simulation;
    const auto is_resolved = [&] {
      return incidents_.empty() ||
             (!has_store_alarm_ &&
              std::ranges::count(incidents_, Phase::Recovered, &Incident::phase) == std::ssize(incidents_));
    };
    while (simulation.get_time_s() < context_.scenario.get_end_s() && !(simulation.is_finished() && is_resolved())) {
      simulation.run_step();
      const TimePoint now = to_virtual_time(simulation.get_time_s());
      if (now < check_time_) continue;
      check_time_ = now + kCheckInterval;
      has_store_alarm_ = false;
      acceptances_.poll();
      for (const Alarm& alarm : list_alarms(simulation)) handle_alarm(alarm);
      for (Incident& incident : incidents_) advance_incident(incident, now);
    }
  }

  /// A spool repairs one flipped bit in its records, but two can destroy both copies.
  [[nodiscard]] bool is_caused_by_bit_flips(const Alarm& alarm) const {
    const FaultCounts counts = context_.simulation.get_fault_counts();
    return alarm.subject == Alarm::Subject::Spool && counts.find(to_string(FaultKind::SpoolBitFlip))->second >= 2;
  }

  void handle_alarm(const Alarm& alarm) {
    const std::string description =
        fmt::format("{} reports: {}", context_.scenario.nodes[alarm.node].name, alarm.message);
    const auto incident = std::ranges::find_if(incidents_, [&](const Incident& candidate) {
      return candidate.phase >= Phase::Applied && candidate.operator_error->explains_alarm(alarm);
    });
    const bool is_new = seen_alarms_.insert(description).second;
    if (is_new) context_.log_event(description);
    if (incident == incidents_.end()) {
      if (is_new && !is_caused_by_bit_flips(alarm))
        context_.report_violation(Promise::ExplicitRefusal, "false alarm: " + description);
      return;
    }
    if (alarm.subject == Alarm::Subject::Publication) return resolve_publication(alarm);
    has_store_alarm_ |= alarm.subject == Alarm::Subject::Store;
    if (!std::exchange(incident->is_reported, true)) ++context_.record.counts["mistakes_reported"];
    if (incident->phase == Phase::Recovered) incident->operator_error->resolve_alarm(alarm);
  }

  /// Asks the tenant, as the manual says.
  void resolve_publication(const Alarm& alarm) {
    const double time_s = context_.simulation.get_time_s();
    if (time_s < context_.scenario.duration_s || time_s < resolution_times_s_[alarm.file]) return;
    resolution_times_s_[alarm.file] = time_s + kResolutionIntervalSeconds;
    const bool was_published = context_.simulation.get_store_auditor().has_reached_tenant(alarm.file);
    context_.log_event(fmt::format("resolves {} as {}", alarm.file.file_id, was_published ? "published" : "lost"));
    context_.simulation.get_hosts()[alarm.node].get_ground_node()->get_store_supervisor().resolve_publication(
        alarm.file, was_published, [](const Result<>& /*result*/) {});
  }

  void advance_incident(Incident& incident, TimePoint now) {
    const OperatorErrorSetup& setup = incident.setup;
    OperatorError& operator_error = *incident.operator_error;
    if (incident.phase >= Phase::Applied) operator_error.poll(now);
    if (incident.phase == Phase::Applied && now >= setup.end &&
        (incident.is_reported || !operator_error.is_detectable())) {
      context_.log_event("recovers from " + get_count_name(setup.kind));
      operator_error.start_recovery();
      incident.phase = Phase::Recovered;
    }
    if (incident.phase == Phase::Scheduled && now >= setup.backup_time) {
      operator_error.take_backup();
      incident.phase = Phase::BackedUp;
    }
    if (incident.phase == Phase::BackedUp && now >= setup.start) {
      const std::vector<ScenarioNode>& nodes = context_.scenario.nodes;
      context_.log_event(
          fmt::format("{}: node {}, other_node {}, store {}, backup at {:.2f} s, restarts_nodes {}, is_permanent {}",
                      get_count_name(setup.kind), nodes[setup.node].name, nodes[setup.other_node].name,
                      setup.store_index, to_run_seconds(setup.backup_time), setup.restarts_nodes, setup.is_permanent));
      ++context_.record.counts[get_count_name(setup.kind)];
      operator_error.apply_operator_error();
      incident.phase = Phase::Applied;
    }
  }

  OperatorErrorContext context_;
  AcceptanceAuditor acceptances_{context_};
  std::vector<Incident> incidents_;
  std::set<std::string> seen_alarms_;
  std::map<FileKey, double> resolution_times_s_;  // The earliest time of the next command.
  bool has_store_alarm_ = false;
  TimePoint check_time_ = TimePoint::min();
};

}  // namespace

OperatorRecord run_with_operator(const Scenario& scenario, Simulation& simulation,
                                 std::span<const OperatorErrorSetup> setups) {
  OperatorRecord record;
  SimulatedOperator({scenario, simulation, record}, setups).run_simulation();
  return record;
}

}  // namespace crossflow
