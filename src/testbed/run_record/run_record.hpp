// Judges, scores and writes a run (docs/testbed.md).
#pragma once

#include <variant>

#include "testbed/run_record/delivery_table.hpp"
#include "testbed/run_record/ideal_protocol.hpp"
#include "testbed/run_record/run_scores.hpp"
#include "testbed/scenario/fleet_layout.hpp"

namespace crossflow {

/// What only the driver knows about a run.
struct RunDescription {
  std::string command;  ///< "emulate" or "simulate".
  ProtocolOptions protocol;
  double end_s = 0;  ///< The time that the run has reached.
  /// False for a run in progress or interrupted: the scores then end at `end_s`, and `must_drain` is not checked.
  bool is_finished = true;
  bool has_payload = true;
  bool checks_fairness = true;  ///< A baseline `protocol` is never checked.
  std::size_t process_count = 1;
  std::optional<double> cpu_seconds;  ///< nullopt selects the sum over the node reports.
  /// Further members of summary.json.
  std::vector<std::pair<std::string, std::variant<bool, std::uint64_t, double, std::string>>> figures;
  /// Sentences about the validity of the figures, for summary.json and the printed summary.
  std::vector<std::string> warnings;
};

/// Refers to the scenario.
struct RunRecord {
  const Scenario& scenario;
  RunDescription description;
  RunObservations observations;
  std::vector<Delivery> deliveries;
  RunScores scores;
  std::vector<Violation> violations;
  std::optional<IdealScores> ideal_scores;  ///< Only `simulate` computes them. They affect no verdict.

  [[nodiscard]] bool has_passed() const { return violations.empty(); }
};

/// Computes the scores on all cores, and checks the promises.
RunRecord evaluate_run(const Scenario& scenario, RunDescription description, RunObservations observations);

/// Writes summary.json and the CSV files into an existing directory, each atomically.
Result<> write_run_record(const RunRecord& record, const std::filesystem::path& directory);

/// Returns every file name that write_run_record() can use.
std::vector<std::string_view> list_record_file_names();

/// Returns the lines that a command prints at the end of a run.
std::string format_run_summary(const RunRecord& record);
/// Returns only the lines of the summary that give the scores.
std::string format_run_results(const RunRecord& record);

}  // namespace crossflow
