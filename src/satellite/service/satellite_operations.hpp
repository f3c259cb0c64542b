// Connects a satellite's transfers, log and configuration to the ground's telemetry and commands.
#pragma once

#include <list>

#include "daemon/process/role_service.hpp"

namespace crossflow {

class DirectoryWatcher;
class ProtectedFiles;
class SatelliteNode;
class TransferService;

/// Runs on the node's thread. The referenced objects must outlive it, and the task queue must be closed before its end.
class SatelliteOperations {
 public:
  SatelliteOperations(SatelliteNode& node, TransferService& transfers, ProtectedFiles& protected_files,
                      std::list<DirectoryWatcher>& watchers, const RoleEnvironment& environment);
  ~SatelliteOperations();

  void add_telemetry(TelemetryInput& input, TimePoint now) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace crossflow
