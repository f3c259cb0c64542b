#include "testbed/fleet_trials/fleets_command.hpp"

#include <fmt/ranges.h>

#include <mutex>

namespace crossflow {
namespace {

class FleetTotals {
 public:
  void add_result(const FleetResult& result) {
    ++fleet_count_;
    failure_count_ += !result.format_failures().empty();
    rejected_draw_count_ += result.rejected_draw_count;
    if (result.min_share_ratio) share_ratios_.push_back(*result.min_share_ratio);
    if (result.efficiency) efficiencies_.push_back(*result.efficiency);
    count_checks(result, all_fleets_);
    for (const std::string& trait : result.traits) count_checks(result, traits_[trait]);
  }

  void print_totals() {
    if (fleet_count_ > 1) {
      fmt::print("{:<20}", "Failed / checked");
      for (const auto& [check, counts] : all_fleets_) fmt::print("{:>12}", check);
      for (auto& [trait, checks] : traits_) print_row(trait, checks);
      print_row("All fleets", all_fleets_);
      fmt::print("\n\n");
      print_distribution("Share ratio", share_ratios_);
      print_distribution("Efficiency with a standing backlog", efficiencies_);
      fmt::print("The generator rejected {} draws that tested nothing, or that the ideal protocol did not pass.\n",
                 rejected_draw_count_);
    }
    print_trials_verdict(fleet_count_, failure_count_);
  }

  [[nodiscard]] bool has_passed() const { return failure_count_ == 0; }

 private:
  struct CheckCounts {
    std::size_t failed_count = 0;
    std::size_t checked_count = 0;
  };
  using CountsByCheck = std::map<std::string_view, CheckCounts>;

  static void count_checks(const FleetResult& result, CountsByCheck& checks) {
    for (const auto& [check, failure] : result.checks) {
      checks[check].failed_count += failure.has_value();
      ++checks[check].checked_count;
    }
  }

  void print_row(std::string_view label, CountsByCheck& checks) const {
    fmt::print("\n{:<20}", label);
    for (const auto& [check, counts] : all_fleets_)
      fmt::print("{:>12}", fmt::format("{}/{}", checks[check].failed_count, checks[check].checked_count));
  }

  static void print_distribution(std::string_view label, std::vector<double>& values) {
    if (values.empty()) return;
    std::ranges::sort(values);
    fmt::print("{}: lowest {:.3f}, p1 {:.3f}, p10 {:.3f}, median {:.3f}.\n", label, values.front(),
               values[values.size() / 100], values[values.size() / 10], values[values.size() / 2]);
  }

  std::size_t fleet_count_ = 0;
  std::size_t failure_count_ = 0;
  std::size_t rejected_draw_count_ = 0;
  std::vector<double> share_ratios_;
  std::vector<double> efficiencies_;
  CountsByCheck all_fleets_;
  std::map<std::string, CountsByCheck> traits_;
};

/// The largest fleets come first, so that no thread starts a long one while the others are finishing.
std::vector<std::uint64_t> select_seeds(const FleetsOptions& options) {
  const auto count_satellites = [](std::uint64_t seed) { return get_fleet_shape(seed).get_satellite_count(); };
  std::vector<std::uint64_t> seeds;
  for (std::uint64_t index = 0; index < options.trials.seed_count; ++index) {
    const std::uint64_t seed = options.trials.first_seed + index;
    if (count_satellites(seed) <= options.max_satellite_count.value_or(UINT32_MAX)) seeds.push_back(seed);
  }
  std::ranges::stable_sort(seeds, std::greater(), count_satellites);
  return seeds;
}

}  // namespace

Result<bool> run_fleet_trials(const FleetsOptions& options) {
  const std::vector<std::uint64_t> seeds = select_seeds(options);
  if (seeds.empty()) return make_error(ErrorCode::InvalidArgument, "--max-satellites excludes every seed");
  const ProtocolOptions& protocol = options.trial.protocol;
  std::string command = "simulate-fleets";
  if (protocol.routing != ProtocolOptions().routing)
    command += fmt::format(" --routing {}", to_string(protocol.routing));
  if (protocol.poll_interval)
    command += fmt::format(" --poll-interval-ms {:g}", 1000 * to_seconds(*protocol.poll_interval));
  std::mutex mutex;
  FleetTotals totals;
  Result<> status;
  run_trials(options.trials.thread_count, seeds.size(), [&](std::size_t index) {
    const std::string reproduction = format_reproduction(command, seeds[index]);
    set_crash_message(reproduction);
    if (const std::lock_guard lock(mutex); !status) return;
    const Result<FleetResult> result = run_fleet_trial(make_random_fleet(seeds[index]), options.trial);
    const std::lock_guard lock(mutex);
    if (!result) {
      status = tl::make_unexpected(result.error());
      return;
    }
    totals.add_result(*result);
    if (options.trials.is_verbose) fmt::print("{}\n", result->log);
    if (const std::string failures = result->format_failures(); !failures.empty())
      fmt::print("{}  fleet: {}\n{}", reproduction, fmt::join(result->traits, ", "), failures);
    std::fflush(stdout);
  });
  RETURN_IF_ERROR(status);
  totals.print_totals();
  return totals.has_passed();
}

}  // namespace crossflow
