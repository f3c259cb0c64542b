#include "daemon/process/process_restart.hpp"

#include <sys/mman.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <vector>

#include "api/common/file_reader.hpp"
#include "daemon/runtime/log.hpp"
#include "daemon/runtime/periodic_thread.hpp"

namespace crossflow {

// NOLINTBEGIN(misc-use-internal-linkage): argument-dependent lookup must find these functions.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PemCredentials, ca_certificate, certificate, private_key)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StartValues, text, reloaded_text, overrides, startup_values, credentials,
                                   overrides_sequence)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PendingChange, command_id, timeout_ms, path, contents, other_values)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestartState, values, has_trial, trial, change_error, rolled_back_command_id,
                                   trial_warnings, has_locked_state_directory)
// NOLINTEND(misc-use-internal-linkage)

namespace {

constexpr Duration kStopTimeout = 15s;
constexpr Duration kMaxUninterruptibleTime = 10s;
constexpr Duration kThreadCheckInterval = 50ms;
constexpr const char* kDescriptorVariable = "CROSSFLOW_RESTART_DESCRIPTOR";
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

std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

std::jthread start_watchdog(std::function<void()> handle_timeout) {
  try {
    return std::jthread([handler = std::move(handle_timeout)](const std::stop_token& stop_token) {
      if (sleep_unless_stopped(kStopTimeout, stop_token)) handler();
    });
  } catch (const std::system_error&) {
    return {};  // The process has reached its thread limit.
  }
}

}  // namespace

std::optional<RestartState> take_restart_state() {
  const char* const value = std::getenv(kDescriptorVariable);
  if (value == nullptr) return std::nullopt;
  const FileDescriptor descriptor(static_cast<int>(std::strtol(value, nullptr, 10)));
  unsetenv(kDescriptorVariable);
  try {
    const auto contents = nlohmann::json::from_cbor(std::ifstream(get_descriptor_path(descriptor.get())));
    import_recent_log_lines(contents.at("log").get_binary());
    return contents.at("state").get<RestartState>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;  // Another version has written it.
  }
}

Error execute_restart(const RestartState& state) {
  flush_log();
  // Unlike JSON, CBOR takes any bytes in a string.
  const Bytes contents =
      nlohmann::json::to_cbor({{"state", state}, {"log", nlohmann::json::binary(export_recent_log_lines())}});
  const FileDescriptor descriptor(memfd_create("restart-state", 0));
  if (!descriptor || write(descriptor.get(), contents.data(), contents.size()) != std::ssize(contents))
    return make_errno_error(ErrorCode::Io, "cannot pass the node's settings to its next start").value();
  std::vector<std::string> variables = {fmt::format("{}={}", kDescriptorVariable, descriptor.get())};
  for (char** variable = environ; *variable != nullptr; ++variable) variables.emplace_back(*variable);
  std::vector<std::string> arguments;
  for (auto [command_line, argument] = std::pair(std::ifstream("/proc/self/cmdline"), std::string());
       std::getline(command_line, argument, '\0');)
    arguments.push_back(argument);
  if (arguments.empty()) return {ErrorCode::Io, "cannot read /proc/self/cmdline"};
  // The resolved path keeps the name of the process. Only the link reaches an executable that an upgrade has replaced.
  std::error_code ignored;
  for (const std::filesystem::path& path : {std::filesystem::read_symlink(kExecutableLink, ignored), {kExecutableLink}})
    execve(path.c_str(), list_pointers(arguments).data(), list_pointers(variables).data());
  return make_errno_error(ErrorCode::Io, "cannot execute {}", kExecutableLink).value();
}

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

std::jthread start_restart_watchdog(std::function<Error()> restart) {
  return start_watchdog([restart = std::move(restart)] {
    log_event(LogLevel::Error, "process_restarting", {{"reason", "a thread of the previous start is blocked"}});
    log_event(LogLevel::Error, "process_restart_failed", {{"error", restart().message}});
  });
}

std::jthread start_stop_watchdog() {
  return start_watchdog([] {
    log_event(LogLevel::Warning, "stop_timed_out", {{"reason", "a thread is blocked, as by a slow store or catalog"}});
    flush_log();
    std::_Exit(EXIT_SUCCESS);
  });
}

}  // namespace crossflow
