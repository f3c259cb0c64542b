#include "testbed/fleet_trials/fleet_trial.hpp"

#include "testbed/fleet_trials/fleet_diagnosis.hpp"
#include "testbed/run_record/promise_checker.hpp"
#include "testbed/run_record/run_directory.hpp"
#include "testbed/scenario/scenario_writer.hpp"
#include "testbed/simulator/simulation.hpp"

namespace crossflow {
namespace {

/// A property costs one or two more runs, and the larger fleets already take most of the time.
constexpr std::uint32_t kMaxPropertySatellites = 64;

class FleetTrial {
 public:
  FleetTrial(const RandomFleet& fleet, const FleetTrialOptions& options)
      : fleet_(fleet),
        options_(options),
        result_{.traits = list_fleet_traits(fleet), .rejected_draw_count = fleet.rejected_draw_count} {}

  Result<FleetResult> run_checks() && {
    ASSIGN_OR_RETURN(const RunRecord record, run_scenario(fleet_.scenario, "fleet"));
    result_.log = describe_fleet(fleet_) + format_run_results(record) + diagnose_run(record);
    check_scores(record.scores);
    if (fleet_.parameters.get_satellite_count() <= kMaxPropertySatellites) {
      RETURN_IF_ERROR(check_property(kFleetProperties[fleet_.scenario.seed % std::size(kFleetProperties)], record));
    }
    return std::move(result_);
  }

 private:
  Result<RunRecord> run_scenario(const Scenario& scenario, std::string_view name) {
    // The scenario is written first, so that it exists if the run crashes.
    std::filesystem::path run_directory;
    FileDescriptor lock;
    if (options_.output_directory) {
      run_directory = *options_.output_directory / fmt::format("seed-{}", scenario.seed) / name / "run";
      ASSIGN_OR_RETURN(lock, claim_run_directory(run_directory));
      RETURN_IF_ERROR(write_scenario(scenario, run_directory.parent_path()));
    }
    SimulationSetup setup = make_simulation_setup(scenario, options_.protocol, /*has_payload=*/false);
    RunRecord record = Simulation(scenario, std::move(setup)).finish_run();
    if (lock) RETURN_IF_ERROR(write_run_record(record, run_directory));

    std::optional<std::string>& failure = result_.checks[kSafetyCheck];
    for (const auto& [promise, message] : record.violations) {
      if (promise != Promise::FairShare && !failure) failure = fmt::format("in the {} run, {}", name, message);
    }
    return record;
  }

  void check_scores(const RunScores& scores) {
    if (scores.worst_window) {
      result_.min_share_ratio = scores.worst_window->ratio;
      result_.checks[kShareCheck] = find_share_violation(scores);
    }
    if (!fleet_.has_standing_backlog()) return;
    const double efficiency = scores.efficiency.value_or(0);
    result_.efficiency = efficiency;
    std::optional<std::string>& failure = result_.checks[kEfficiencyCheck];
    if (efficiency < kMinFleetEfficiency)
      failure = fmt::format("{:.3f}, expected at least {}", efficiency, kMinFleetEfficiency);
  }

  Result<> check_property(FleetProperty property, const RunRecord& fleet_record) {
    const PropertyCase test_case = make_property_case(fleet_, property);
    ASSIGN_OR_RETURN(const RunRecord reference, test_case.reference ? run_scenario(*test_case.reference, "reference")
                                                                    : Result<RunRecord>(fleet_record));
    ASSIGN_OR_RETURN(const RunRecord variant, run_scenario(test_case.variant, "variant"));
    result_.checks[to_string(property)] = find_property_violation(test_case, reference, variant);
    return {};
  }

  const RandomFleet& fleet_;
  const FleetTrialOptions& options_;
  FleetResult result_;
};

}  // namespace

std::string FleetResult::format_failures() const {
  std::string text;
  for (const auto& [name, failure] : checks) {
    if (failure) text += fmt::format("  {}: {}\n", name, *failure);
  }
  return text;
}

Result<FleetResult> run_fleet_trial(const RandomFleet& fleet, const FleetTrialOptions& options) {
  return FleetTrial(fleet, options).run_checks();
}

}  // namespace crossflow
