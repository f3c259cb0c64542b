#include "testbed/simulator/simulate_command.hpp"

#include <unistd.h>

#include <ctime>

#include "base/core/format_units.hpp"
#include "base/file_system/file_system.hpp"
#include "testbed/run_record/run_directory.hpp"
#include "testbed/simulator/simulation_figures.hpp"

namespace crossflow {
namespace {

/// With fewer nodes for each thread, waking the threads costs more than the step.
constexpr std::size_t kMinNodesPerThread = 64;

std::size_t select_thread_count(const Scenario& scenario) {
  const std::size_t core_count = std::max(1U, std::thread::hardware_concurrency());
  return std::clamp<std::size_t>(scenario.nodes.size() / kMinNodesPerThread, 1, core_count);
}

void print_progress(const Simulation& simulation, const Scenario& scenario) {
  const RunProgress progress = simulation.get_progress();
  fmt::print(stderr, "\r{:.0f} of {:.0f} s: {} decoded, {} of {} files acknowledged\x1b[K", simulation.get_time_s(),
             scenario.get_end_s(), format_bytes(progress.decoded_bytes), progress.acknowledged_files,
             progress.row_count);
}

/// Returns the text of heap.csv.
std::string run_to_end(Simulation& simulation, const Scenario& scenario, bool shows_progress) {
  std::string heap_table = "second,heap_bytes,simulated_disk_bytes\n";
  double sample_s = 0;
  for (double time_s = 0; !simulation.is_finished(); ++time_s) {
    simulation.run_until(time_s);
    if (shows_progress) print_progress(simulation, scenario);
    if (time_s < sample_s) continue;
    std::uint64_t disk_bytes = simulation.get_store_disk().get_resident_bytes();
    for (SimulatedHost& host : simulation.get_hosts()) disk_bytes += host.get_disk().get_resident_bytes();
    heap_table += fmt::format("{},{},{}\n", time_s, get_heap_bytes(), disk_bytes);
    sample_s = time_s + get_sample_interval_s(scenario);
  }
  if (shows_progress) fmt::print(stderr, "\r\x1b[K");
  return heap_table;
}

}  // namespace

Result<bool> simulate_scenario(const SimulateOptions& options) {
  const TimePoint start = std::chrono::steady_clock::now();
  ASSIGN_OR_RETURN(const Scenario scenario, read_scenario(options.run.scenario_directory, options.run.overrides));
  ASSIGN_OR_RETURN(const FileDescriptor lock, claim_run_directory(options.run.output_directory));
  ProtocolOptions protocol = options.run.protocol;
  // Scaled rates would select a longer interval, which delays every hop of a control message and lowers the shares.
  if (scenario.scale < 1 && !protocol.poll_interval) protocol.poll_interval = NodeSettings{}.poll_interval;
  SimulationSetup setup = make_simulation_setup(scenario, protocol, options.has_payload);
  setup.thread_count = options.thread_count.value_or(select_thread_count(scenario));
  setup.description.figures.emplace_back("thread_count", std::uint64_t{setup.thread_count});

  Simulation simulation(scenario, std::move(setup));
  const std::string heap_table =
      run_to_end(simulation, scenario, !options.run.is_quiet && ::isatty(STDERR_FILENO) != 0);
  const double cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  RunRecord record = simulation.finish_run();
  record.description.cpu_seconds = cpu_seconds;
  add_simulation_figures(simulation, record);
  const double path_delay_s = compute_path_delay_s(scenario);
  record.ideal_scores = score_ideal_protocol(scenario, path_delay_s, kSetupPathDelays * path_delay_s);
  record.description.figures.emplace_back("ideal_path_delay_s", path_delay_s);
  record.description.figures.emplace_back("wall_seconds", to_seconds(std::chrono::steady_clock::now() - start));

  RETURN_IF_ERROR(write_run_file(options.run.output_directory, kHeapFileName, heap_table));
  RETURN_IF_ERROR(write_run_record(record, options.run.output_directory));
  fmt::print("{}", format_run_summary(record));
  return record.has_passed();
}

}  // namespace crossflow
