#include "testbed/emulator/host_record.hpp"

#include <fmt/ranges.h>

#include <cmath>

#include "base/crypto/sha256.hpp"

namespace crossflow {
namespace {

/// Lies between the values of runs with full and with reduced efficiency (journal/emulator.md).
constexpr double kMaxLateTimerFraction = 0.1;

template <typename Element>
void append_elements(std::vector<Element>& target, std::vector<Element>& source) {
  std::ranges::move(source, std::back_inserter(target));
}

void append_observations(RunObservations& target, RunObservations& source) {
  auto& [submissions, decodes, releases, outcomes, violations, resources, traffic, staging, reports, user_progress,
         crashes, user_files, user_uploads, changed_limits, decode_intervals, host_samples, removed_rows] = source;
  append_elements(target.submissions, submissions);
  append_elements(target.decodes, decodes);
  append_elements(target.releases, releases);
  append_elements(target.outcomes, outcomes);
  append_elements(target.violations, violations);
  append_elements(target.resources, resources);
  append_elements(target.traffic, traffic);
  append_elements(target.staging, staging);
  append_elements(target.reports, reports);
  append_elements(target.user_progress, user_progress);
  append_elements(target.crashes, crashes);
  append_elements(target.user_files, user_files);
  append_elements(target.user_uploads, user_uploads);
  append_elements(target.changed_limits, changed_limits);
  append_elements(target.removed_rows, removed_rows);
  append_elements(target.decode_intervals, decode_intervals);
  append_elements(target.host_samples, host_samples);
}

/// Restores the order submission, release, acknowledgement where clock differences alone can have reversed it.
void compensate_clock_offsets(const Scenario& scenario, RunObservations& observations, double tolerance_s) {
  const auto delay_event = [tolerance_s](double& time_s, double cause_s) {
    if (time_s < cause_s && cause_s - time_s <= tolerance_s) time_s = cause_s;
  };
  for (ObservedRelease& release : observations.releases) {
    if (const std::optional<RowIndex> row = scenario.find_row(release.key.tenant, release.key.file_id)) {
      delay_event(release.time_s, std::max(0.0, scenario.transfers[*row].start_s));
    }
  }
  const std::vector<Delivery> deliveries = tabulate_deliveries(scenario, observations);
  for (ObservedOutcome& outcome : observations.outcomes) {
    if (const std::optional<double> released_s = deliveries[outcome.row].released_s)
      delay_event(outcome.time_s, *released_s);
  }
}

}  // namespace

void accumulate_host_record(HostRecord& total, HostRecord part) {
  total.cpu_seconds += part.cpu_seconds;
  total.setup_cpu_seconds += part.setup_cpu_seconds;
  total.launcher_cpu_seconds += part.launcher_cpu_seconds;
  total.late_timer_fraction = std::max(total.late_timer_fraction, part.late_timer_fraction);
  append_elements(total.unexpected_exits, part.unexpected_exits);
  append_observations(total.observations, part.observations);
}

std::string compute_scenario_fingerprint(const Scenario& scenario) {
  Sha256 hash;
  const auto add_values = [&hash](const auto&... values) {
    hash.update(as_byte_view(fmt::format("{}", std::tie(values...))));
  };
  add_values(scenario.seed, scenario.duration_s, scenario.drain_s, scenario.must_drain, scenario.mtu,
             scenario.spool_bytes, scenario.relay_buffer_bytes, scenario.backhaul_rate.to_bytes_per_second(),
             scenario.backhaul_delay.count());
  for (const auto& [name, role, domain, region] : scenario.nodes) add_values(name, to_string(role), domain + region);
  for (const auto& [end_a, end_b, rate, delay, queue_duration, loss, start_s, end_s] : scenario.backhaul_rules) {
    add_values(end_a, end_b, rate.value_or(Rate()).to_bytes_per_second(), delay.value_or(-1s).count(),
               queue_duration.value_or(-1s).count(), loss.value_or(-1), start_s.value_or(0), end_s.value_or(INFINITY));
  }
  for (const ScenarioLink& link : scenario.links) {
    add_values(link.start_s, link.end_s, link.a.node, link.a.terminal, link.b.node, link.b.terminal,
               link.conditions.rate.to_bytes_per_second(), link.reverse_rate.value_or(Rate()).to_bytes_per_second(),
               link.conditions.delay.count(), link.conditions.loss, link.conditions.corruption);
  }
  for (const auto& [tenant, policy] : scenario.policy) {
    add_values(tenant, policy.fleet_terms.weight, policy.fleet_terms.min_rate.to_bytes_per_second());
    for (const auto& [domain, terms] : policy.domain_terms)
      add_values(domain, terms.weight, terms.min_rate.to_bytes_per_second());
  }
  for (RowIndex row = 0; row < scenario.transfers.size(); ++row) {
    const ScenarioTransfer& transfer = scenario.transfers[row];
    add_values(transfer.start_s, transfer.node, transfer.tenant, transfer.size_bytes, scenario.get_original_row(row));
  }
  for (const auto& [at_s, node, action, duration_s] : scenario.faults)
    add_values(at_s, node, to_string(action), duration_s);
  add_values(scenario.has_ground_links);
  const auto add_limit = [&](const SpeedLimit& limit) {
    add_values(limit.write_rate.value_or(Rate()).to_bytes_per_second(), limit.sync_latency.count(),
               limit.receive_rate.value_or(Rate()).to_bytes_per_second());
  };
  for (const auto& [name, limit] : scenario.stores) {
    if (!limit.is_unlimited()) add_limit(limit);
  }
  for (const auto& [at_s, duration_s, is_store, index, limit] : scenario.slow_faults) {
    add_values(at_s, duration_s, is_store, index);
    add_limit(limit);
  }
  return to_hex(hash.finish());
}

RunRecord evaluate_host_records(const Scenario& scenario, std::vector<HostRecord> hosts, double clock_tolerance_s) {
  RunDescription description{
      .command = "emulate", .protocol = hosts.front().protocol, .end_s = hosts.front().end_s, .process_count = 0};
  HostRecord total;
  for (HostRecord& host : hosts) {
    description.end_s = std::min(description.end_s, host.end_s);
    description.is_finished &= host.is_finished;
    for (NodeIndex node = 0; host.has_unlogged_users && node < scenario.nodes.size(); ++node)
      host.observations.changed_limits.push_back({node, -INFINITY, INFINITY});
    description.process_count += host.process_count;
    accumulate_host_record(total, std::move(host));
  }
  const bool is_cpu_starved = total.late_timer_fraction > kMaxLateTimerFraction;
  description.cpu_seconds = total.cpu_seconds;
  description.figures = {
      {"setup_cpu_seconds", total.setup_cpu_seconds},           {"launcher_cpu_seconds", total.launcher_cpu_seconds},
      {"late_timer_fraction", total.late_timer_fraction},       {"is_cpu_starved", is_cpu_starved},
      {"unexpected_exit_count", total.unexpected_exits.size()}, {"host_count", hosts.size()}};
  description.warnings = std::move(total.unexpected_exits);
  if (is_cpu_starved) {
    description.warnings.push_back(fmt::format(
        "the nodes lacked CPU time ({:.0f}% of their timers ran late), so goodput, fairness and latency describe the "
        "machine, not the protocol. Lower --scale, stop other programs, or use `crossflow simulate`.",
        100 * total.late_timer_fraction));
  }
  if (hosts.size() > 1) compensate_clock_offsets(scenario, total.observations, clock_tolerance_s);
  return evaluate_run(scenario, std::move(description), std::move(total.observations));
}

}  // namespace crossflow
