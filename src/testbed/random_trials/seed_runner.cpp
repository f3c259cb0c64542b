#include "testbed/random_trials/seed_runner.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <ctime>

#include "base/core/parallel_loop.hpp"

namespace crossflow {
namespace {

/// Formatted before each trial, because a signal handler may not allocate.
thread_local std::string crash_message;

void report_crash(int signal_number) {
  std::ignore = ::write(STDOUT_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
}

}  // namespace

void run_trials(std::optional<std::size_t> thread_count, std::size_t trial_count,
                const std::function<void(std::size_t index)>& run_trial) {
  for (const int signal_number : {SIGABRT, SIGSEGV, SIGFPE, SIGBUS}) std::signal(signal_number, report_crash);
  ParallelLoop loop(thread_count.value_or(std::thread::hardware_concurrency()));
  loop.run_tasks(trial_count, [&](std::size_t index, std::size_t /*worker_index*/) { run_trial(index); });
}

void set_crash_message(std::string message) { crash_message = std::move(message); }

std::string format_reproduction(std::string_view command, std::uint64_t seed) {
  return fmt::format("Seed {0} failed. Reproduce it with: crossflow {1} --seed {0} --verbose\n", seed, command);
}

void print_trials_verdict(std::size_t seed_count, std::size_t failure_count) {
  fmt::print("{}: {} of {} seeds passed, in {:.1f} CPU seconds.\n", failure_count == 0 ? "PASSED" : "FAILED",
             seed_count - failure_count, seed_count, static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
}

}  // namespace crossflow
