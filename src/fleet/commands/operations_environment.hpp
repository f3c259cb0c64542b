// What the endpoints of telemetry and commands use.
#pragma once

#include "base/file_system/file_system.hpp"
#include "fleet/channel/operations_router.hpp"
#include "fleet/commands/signed_command.hpp"

namespace crossflow {

class Executor;

/// The referenced objects must outlive the endpoint that receives them.
struct OperationsEnvironment {
  OperationsRouter& router;
  const Credentials& credentials;
  FileSystem& file_system;
  Executor& executor;
  std::string state_directory;
  std::uint64_t seed = 0;  ///< Must differ at each start.
  ErrorListener on_error;
  /// Runs a small write that must succeed on a full volume. See Spool::run_with_reserve().
  std::function<Result<>(const std::function<Result<>()>&)> run_with_reserve = [](const auto& write) {
    return write();
  };
  /// The clock of the spool's update times.
  std::function<WallTime()> read_wall_time = [] { return WallTime(); };
  /// Blocks. Returns a path that names the upload directory while it exists, even if a link replaces that directory.
  std::function<Result<std::shared_ptr<const std::string>>(const std::string&)> pin_upload_directory =
      [](const std::string& path) { return std::make_shared<const std::string>(path); };
};

/// Call it once, on the node's thread. With nullopt, the command is resumed when the ground sends it again.
using CommandCallback = std::function<void(std::optional<Result<std::string>>)>;

}  // namespace crossflow
