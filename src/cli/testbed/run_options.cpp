#include "cli/testbed/run_options.hpp"

#include <CLI/CLI.hpp>

#include "base/wire/symbol_batch.hpp"

namespace crossflow {
namespace {

template <typename Mode>
void add_mode_option(CLI::App& command, const std::string& name, Mode& mode, Result<Mode> (*parse)(std::string_view),
                     const std::string& description) {
  const auto store_mode = [&mode, parse](const std::string& text) {
    const Result<Mode> result = parse(text);
    if (!result) throw CLI::ValidationError(result.error().message);
    mode = *result;
  };
  command.add_option_function<std::string>(name, store_mode, description);
}

CLI::Option* add_milliseconds_option(CLI::App& command, const std::string& name, std::optional<Duration>& duration,
                                     const std::string& description) {
  return command.add_option_function<double>(
      name, [&duration](double milliseconds) { duration = from_seconds(milliseconds / 1000); }, description);
}

}  // namespace

void add_mesh_options(CLI::App& command, ProtocolOptions& protocol) {
  add_mode_option(command, "--routing", protocol.routing, parse_routing_mode,
                  "bargaining (default), or the baseline shortest-path, ecmp or backpressure");
  add_milliseconds_option(command, "--poll-interval-ms", protocol.poll_interval, "Time between a busy node's polls")
      ->check(CLI::Range(0.1, 100.0));
}

void add_run_options(CLI::App& command, RunOptions& options) {
  ProtocolOptions& protocol = options.protocol;
  command.add_option("scenario", options.scenario_directory, "The scenario directory")->required();
  command.add_option("-o,--output", options.output_directory, "Directory for the run record")->required();
  command.add_option("--scale", options.overrides.scale, "Factor for every rate and size")->capture_default_str();
  command.add_option("--duration", options.overrides.duration_s, "Seconds; replaces the scenario's duration_s");
  command.add_option("--drain", options.overrides.drain_s, "Seconds; replaces the scenario's drain_s");
  command.add_option("--seed", options.overrides.seed, "Replaces the scenario's seed")->check(CLI::NonNegativeNumber);
  add_mesh_options(command, protocol);
  add_mode_option(command, "--coding", protocol.coding, parse_coding_mode,
                  "recode (default), or the baseline end-to-end or none");
  command.add_option("--path-count", protocol.path_count, "Disjoint paths for express data; 1 sends no redundancy")
      ->check(CLI::Range(std::size_t{1}, kMaxPathCount));
  command.add_option("--generation-size", protocol.generation_size, "Symbols in a generation")
      ->check(CLI::Range(std::size_t{1}, std::size_t{kMaxGenerationSymbols}));
  add_milliseconds_option(command, "--round-period-ms", protocol.round_period, "Time between bargaining rounds")
      ->check(CLI::Range(10.0, 60'000.0));
  command.add_flag("-q,--quiet", options.is_quiet, "Print no progress");
}

}  // namespace crossflow
