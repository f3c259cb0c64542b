#include "daemon/process/restart_watchdog.hpp"

#include <filesystem>
#include <fstream>
#include <map>
#include <vector>

#include "base/core/posix.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/periodic_thread.hpp"

namespace crossflow {
namespace {

constexpr Duration kStopTimeout = 15s;
constexpr Duration kMaxUninterruptibleTime = 10s;
constexpr Duration kThreadCheckInterval = 50ms;
constexpr const char* kExecutableLink = "/proc/self/exe";

/// Returns the count of context switches of each thread that a device or a tracer has stopped. See proc_pid_status(5).
std::map<std::string, std::string> list_uninterruptible_threads() {
  std::map<std::string, std::string> switch_counts;
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end; !error && task != end;
       task.increment(error)) {
    std::ifstream status(task->path() / "status");
    bool is_uninterruptible = false;
    for (std::string line; std::getline(status, line);) {
      is_uninterruptible |= line.starts_with("State:\tD") || line.starts_with("State:\tt");
      if (is_uninterruptible && line.starts_with("voluntary_ctxt_switches:"))
        switch_counts[task->path().filename()] = line;
    }
  }
  return switch_counts;
}

/// Returns only after a failure.
Error execute_program_again() {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) arguments.push_back(argument);
  command_line.close();
  if (arguments.empty()) return {ErrorCode::Io, "cannot read /proc/self/cmdline"};
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  // The resolved path keeps the name of the process. Only the link reaches an executable that an upgrade has replaced.
  std::error_code ignored;
  execv(std::filesystem::read_symlink(kExecutableLink, ignored).c_str(), pointers.data());
  execv(kExecutableLink, pointers.data());
  return make_errno_error(ErrorCode::Io, "cannot execute {}", kExecutableLink).value();
}

}  // namespace

Result<> check_threads_stoppable() {
  const TimePoint deadline = TimePoint::clock::now() + kMaxUninterruptibleTime;
  for (auto blocked = list_uninterruptible_threads(); !blocked.empty();) {
    if (TimePoint::clock::now() >= deadline) {
      return make_error(
          ErrorCode::Io,
          "the node cannot restart, because its thread {} has waited {} s for a volume; nothing has changed",
          blocked.begin()->first, kMaxUninterruptibleTime / 1s);
    }
    std::this_thread::sleep_for(kThreadCheckInterval);
    auto current = list_uninterruptible_threads();
    std::erase_if(blocked, [&](const auto& thread) { return current[thread.first] != thread.second; });
  }
  return {};
}

std::jthread start_restart_watchdog() {
  try {
    return std::jthread([](const std::stop_token& stop_token) {
      if (!sleep_unless_stopped(kStopTimeout, stop_token)) return;
      log_event(LogLevel::Error, "process_restarting", {{"reason", "a thread of the previous start is blocked"}});
      flush_log();
      log_event(LogLevel::Error, "process_restart_failed", {{"error", execute_program_again().message}});
    });
  } catch (const std::system_error&) {
    return {};  // The process has reached its thread limit.
  }
}

}  // namespace crossflow
