// One host's part of a run, and the combination of all parts.
#pragma once

#include "testbed/run_record/run_record.hpp"
#include "testbed/scenario/scenario_reader.hpp"

namespace crossflow {

struct HostRecord {
  // The same on all hosts of a run.
  std::string scenario_fingerprint;
  ScenarioOverrides overrides;
  ProtocolOptions protocol;
  double start_time_s = 0;
  std::size_t host_count = 1;

  std::size_t host_index = 0;
  double end_s = 0;
  bool is_finished = false;
  bool has_unlogged_users = false;  ///< Only in a part of an earlier version, which lacks their uploads and limits.
  std::size_t process_count = 0;
  double cpu_seconds = 0;
  double setup_cpu_seconds = 0;  ///< The part of `cpu_seconds` before time 0.
  double launcher_cpu_seconds = 0;
  double late_timer_fraction = 0;
  std::vector<std::string> unexpected_exits;
  RunObservations observations;
};

/// Adds the CPU times, exits and observations of `part` to `total`.
void accumulate_host_record(HostRecord& total, HostRecord part);

std::string compute_scenario_fingerprint(const Scenario& scenario);

/// `hosts` has one record per host. A release that the store's host saw up to `clock_tolerance_s` after another host
/// saw the acknowledgement counts as simultaneous.
RunRecord evaluate_host_records(const Scenario& scenario, std::vector<HostRecord> hosts, double clock_tolerance_s);

}  // namespace crossflow
