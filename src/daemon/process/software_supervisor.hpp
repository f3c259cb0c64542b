// Runs a satellite's node as a child, so that the software that was installed before launch decides whether an
// uploaded version stays (journal/software-activation.md).
#pragma once

#include <optional>
#include <string>

#include "base/core/error.hpp"

namespace crossflow {

struct NodeConfiguration;

/// All members are empty for the executable that was installed before launch.
struct SoftwareVersion {
  std::string name;  ///< Of its upload.
  std::string sha256;
  std::string directory;  ///< A name in operations.software_directory. It has kSoftwareExecutableName.
};

/// A supervisor in orbit cannot be replaced, so no member may change its name or meaning.
struct SoftwareRecord {
  SoftwareVersion version;
  SoftwareVersion previous;
  std::uint64_t command_id = 0;  ///< Of the activation.
  std::uint32_t timeout_s = 0;   ///< Of the trial, and later of each heartbeat.
  bool needs_spool = false;      ///< The spool was usable before the trial.
  // The supervisor sets the others for its child.
  int supervisor_id = 0;
  std::string trial_error;   ///< Why the previous child was rolled back.
  std::string trial_output;  ///< The end of that child's standard error.
  std::string fault;         ///< Why the child is not the confirmed version.
};

inline constexpr const char* kSoftwareExecutableName = "crossflow";
/// The supervisor starts this record's version, unless it runs a trial. A trial ends well only by replacing the record.
inline constexpr const char* kConfirmedRecordName = "confirmed.json";
/// The supervisor reads this record only after request_software_trial().
inline constexpr const char* kTrialRecordName = "trial.json";

/// An absent file gives the default record.
Result<SoftwareRecord> read_software_record(const NodeConfiguration& configuration, const char* name);
Result<> write_software_record(const NodeConfiguration& configuration, const char* name, const SoftwareRecord& record);

/// Returns the record that this process was started with, or nullopt if it has no supervisor.
const std::optional<SoftwareRecord>& get_running_software();
/// Returns the release's number, and after a '+' the name of its upload.
std::string get_software_version();
/// Makes the supervisor stop this process, and start the version of kTrialRecordName.
void request_software_trial();
/// Does nothing without a supervisor.
void send_software_heartbeat();
/// Returns "exited with code N" or the like, for a status of waitpid(2).
std::string describe_exit_status(int status);

/// Passes the control signals on. Exits as its child does, after a stop signal or if the child has its own executable.
/// The process must have one thread.
[[noreturn]] void supervise_software(const NodeConfiguration& configuration);

}  // namespace crossflow
