// Restarts a node by executing its program again (journal/restart-by-exec.md).
#pragma once

#include <functional>
#include <thread>

#include "base/crypto/x509_credentials.hpp"
#include "daemon/configuration/setting_overrides.hpp"

namespace crossflow {

/// What a node runs with. Its files may have been edited since, and may no longer give it contact.
struct StartValues {
  std::string text;           ///< Of the configuration file.
  std::string reloaded_text;  ///< A later version, of which only the keys that a reload applies count. Can be empty.
  SettingOverrides overrides;
  std::map<std::string, std::string> startup_values;  ///< As in NodeConfiguration.
  PemCredentials credentials;
  std::uint64_t overrides_sequence = 0;  ///< Of the command that changed `overrides` last.
};

/// A change that is not yet confirmed.
struct PendingChange {
  std::uint64_t command_id = 0;
  std::int64_t timeout_ms = 0;
  std::string path;  ///< The file that makes the change permanent, and its contents.
  std::string contents;
  StartValues other_values;  ///< The new ones until the restart, and then the previous ones.
};

/// Passes to the next program image in memory, so a crash discards it.
struct RestartState {
  StartValues values;
  bool has_trial = false;
  PendingChange trial;
  std::string change_error;                  ///< Of the latest change.
  std::uint64_t rolled_back_command_id = 0;  ///< 0 unless this restart is a rollback.
  std::vector<std::string> trial_warnings;   ///< The last ones of the trial that is rolled back.
  bool has_locked_state_directory = false;
};

/// Returns nullopt at a first start, and otherwise also restores the lines of `fleet logs`. Call it once, before any
/// other thread runs.
std::optional<RestartState> take_restart_state();
/// Keeps the process ID, the arguments and the recent log lines, and ends every other thread. Returns only after a
/// failure.
Error execute_restart(const RestartState& state);

/// Fails if a thread of this process stays in one uninterruptible wait for 10 s, for which the call blocks. Nothing can
/// end such a thread, so a restart would not complete.
Result<> check_threads_stoppable();

/// Calls `restart` unless the result is destroyed within 15 s.
[[nodiscard]] std::jthread start_restart_watchdog(std::function<Error()> restart);

/// Ends the process with exit code 0 unless the result is destroyed within 15 s.
[[nodiscard]] std::jthread start_stop_watchdog();

}  // namespace crossflow
