// What each command does on a satellite.
#pragma once

#include <list>

#include "daemon/configuration/configuration.hpp"
#include "fleet/commands/command_runner.hpp"
#include "satellite/service/configured_directory.hpp"

namespace crossflow {

class DirectoryWatcher;
class ProtectedFiles;
class Spool;
class TaskQueue;
class TransferService;
class ChangeSupervisor;

struct CommandResources {
  const NodeConfiguration& configuration;
  TaskQueue& tasks;
  ChangeSupervisor& change_supervisor;
  TransferService& transfers;
  ProtectedFiles& protected_files;
  std::list<DirectoryWatcher>& watchers;
  std::vector<std::shared_ptr<ConfiguredDirectory>> send_directories;
  Spool& spool;
  /// Null unless it is configured.
  std::shared_ptr<ConfiguredDirectory> upload_directory =
      configuration.operations.upload_directory
          ? std::make_shared<ConfiguredDirectory>(*configuration.operations.upload_directory)
          : nullptr;
  TimePoint start_time = TimePoint::clock::now();
};

/// Blocks. Returns the argument for a CommandCallback. Repeating an interrupted action adds no second effect.
std::optional<Result<std::string>> run_command_action(const CommandResources& resources, const CommandAttempt& attempt);

}  // namespace crossflow
