#include "testbed/fault_trials/trials_command.hpp"

#include <mutex>

#include "testbed/fault_trials/fault_trial.hpp"

namespace crossflow {
namespace {

constexpr std::size_t kMaxPrintedViolations = 3;
constexpr std::size_t kMaxPrintedSlowSeeds = 5;

class TrialTotals {
 public:
  void add_result(std::uint64_t seed, const TrialResult& result) {
    failure_count_ += !result.violations.empty();
    recoveries_.emplace_back(result.recovery_s, seed);
    for (const FaultCounts* counts : {&result.counts, &result.operator_error_counts}) {
      for (const auto& [name, count] : *counts) {
        events_[name].seed_count += count > 0;
        events_[name].total_count += count;
      }
    }
  }

  void print_totals() {
    fmt::print("{:<34}{:>8}{:>14}\n", "Fault or recovery path", "Seeds", "Total");
    for (const auto& [name, totals] : events_)
      fmt::print("{:<34}{:>8}{:>14}\n", name, totals.seed_count, totals.total_count);
    std::ranges::sort(recoveries_);
    const std::size_t count = recoveries_.size();
    fmt::print("\nFrom the end of the faults to the last file: median {:.1f} s, p99 {:.1f} s.\n",
               recoveries_[count / 2].first, recoveries_[count * 99 / 100].first);
    fmt::print("Slowest seeds:");
    for (const auto& [recovery_s, seed] : std::span(recoveries_).last(std::min(count, kMaxPrintedSlowSeeds)))
      fmt::print(" {} ({:.1f} s)", seed, recovery_s);
    fmt::print("\n");
    print_trials_verdict(count, failure_count_);
  }

  [[nodiscard]] bool has_passed() const { return failure_count_ == 0; }

 private:
  struct EventTotals {
    std::uint64_t seed_count = 0;
    std::uint64_t total_count = 0;
  };

  std::map<std::string, EventTotals> events_;
  std::vector<std::pair<double, std::uint64_t>> recoveries_;
  std::size_t failure_count_ = 0;
};

void print_failure(std::uint64_t seed, std::span<const Violation> violations) {
  fmt::print("{}", format_reproduction(seed));
  for (const Violation& violation : violations.first(std::min(violations.size(), kMaxPrintedViolations))) {
    const bool is_liveness = violation.promise == Promise::Drain;
    fmt::print("  {}: {}\n", is_liveness ? "liveness" : fmt::format("promise {}", static_cast<int>(violation.promise)),
               violation.message);
  }
  std::fflush(stdout);
}

}  // namespace

bool run_fault_trials(const TrialsOptions& options) {
  std::mutex mutex;
  TrialTotals totals;
  run_trials(options.thread_count, options.seed_count, [&](std::size_t index) {
    const std::uint64_t seed = options.first_seed + index;
    set_crash_message(format_reproduction(seed));
    const TrialResult result = run_fault_trial(seed);
    const std::lock_guard lock(mutex);
    totals.add_result(seed, result);
    if (options.is_verbose) fmt::print("{}\n", result.log);
    if (!result.violations.empty()) print_failure(seed, result.violations);
  });
  totals.print_totals();
  return totals.has_passed();
}

}  // namespace crossflow
