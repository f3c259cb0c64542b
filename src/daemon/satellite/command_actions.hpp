// What each command does on a satellite.
#pragma once

#include <list>

#include "commands/command_runner.hpp"

namespace crossflow {

class DirectoryWatcher;
class ProtectedFiles;
class Spool;
class TaskQueue;
class TransferService;
class ChangeSupervisor;
struct NodeConfiguration;

struct CommandResources {
  const NodeConfiguration& configuration;
  TaskQueue& tasks;
  ChangeSupervisor& change_supervisor;
  TransferService& transfers;
  ProtectedFiles& protected_files;
  std::list<DirectoryWatcher>& watchers;
  /// The results of resolve_trusted_links() at the node's start, so that no later link can replace a directory.
  std::vector<Result<std::string>> send_directories;
  Spool& spool;
};

/// Blocks. Returns the argument for a CommandCallback. Repeating an interrupted action adds no second effect.
std::optional<Result<std::string>> run_command_action(const CommandResources& resources, const CommandAttempt& attempt);

}  // namespace crossflow
