// Runs a scenario on the product's nodes in virtual time, and observes it from outside (docs/testbed.md).
#pragma once

#include "testbed/run_record/run_record.hpp"
#include "testbed/simulator/source_auditor.hpp"

namespace crossflow {

/// Everything that determines a simulation besides its scenario. Fault trials and tests edit it to get what the
/// scenario format cannot state.
struct SimulationSetup {
  RunDescription description;
  std::vector<HostSettings> hosts;  ///< Indexed by NodeIndex.
  std::vector<SimulatedFault> faults;
  std::size_t store_count = 1;  ///< At least the scenario's. The stores are directories of one disk.
  std::size_t thread_count = 1;
  /// Recovers a copy of a satellite's spool after every step that changed its disk, which finds a loss in the step that
  /// causes it. Off by default, because the cost of each step then grows with the spool; the spools are still audited
  /// at the end. Turn it on for small workloads (journal/fault-simulation.md).
  bool audits_every_step = false;
};

SimulationSetup make_simulation_setup(const Scenario& scenario, const ProtocolOptions& protocol = {},
                                      bool has_payload = true);

/// The same scenario and setup always give the same observations, whatever the thread count.
class Simulation {
 public:
  /// `scenario` must outlive the simulation and its record.
  Simulation(const Scenario& scenario, SimulationSetup setup);

  /// Advances by one poll interval.
  void run_step();
  /// Returns early once is_finished().
  void run_until(double time_s);
  /// True at the end of the drain, or once every client has a final answer for every row.
  [[nodiscard]] bool is_finished() const;
  /// Runs to the end, then judges and scores the run. Call it once.
  RunRecord finish_run();

  [[nodiscard]] double get_time_s() const { return to_run_seconds(now_); }
  [[nodiscard]] RunProgress get_progress() const { return recorder_.get_progress(); }
  [[nodiscard]] const std::set<RowIndex>& get_unfinished_rows() const { return sources_.get_unfinished_rows(); }
  [[nodiscard]] FaultCounts get_fault_counts() const { return injector_.get_counts(); }
  SimulatedDisk& get_store_disk() { return store_disk_; }
  SimulatedCatalog& get_catalog() { return catalog_; }
  std::deque<SimulatedHost>& get_hosts() { return constellation_.get_hosts(); }
  StoreAuditor& get_store_auditor() { return store_; }
  SourceAuditor& get_source_auditor() { return sources_; }

 private:
  void apply_speed_limits(double time_s);
  void collect_events(NodeIndex node);
  void record_samples();

  const Scenario& scenario_;
  RunDescription description_;
  bool audits_every_step_;
  Duration poll_interval_;
  TimePoint now_;
  TimePoint sample_time_;

  RunRecorder recorder_;
  SimulatedDisk store_disk_;
  SimulatedCatalog catalog_;
  std::vector<SharedStoreSpeed> store_speeds_;
  std::set<double> limit_transitions_s_;
  HostEnvironment environment_;
  Constellation constellation_;
  StoreAuditor store_;
  SourceAuditor sources_;
  FaultInjector injector_;
};

}  // namespace crossflow
