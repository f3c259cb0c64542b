// The part of a node's process that depends on its role. An executable links only the roles that it can run.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/core/component_fault.hpp"
#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

class HttpRouter;
class Node;
class TaskQueue;
class ChangeSupervisor;
struct NodeConfiguration;
struct NodeEnvironment;
struct NodeReport;
struct TelemetryInput;

/// The referenced objects outlive the service.
struct RoleEnvironment {
  const NodeConfiguration& configuration;
  const NodeEnvironment& node;
  TaskQueue& tasks;
  ChangeSupervisor& change_supervisor;
};

/// Runs on the node's thread, except where a member states otherwise.
class RoleService {
 public:
  virtual ~RoleService() = default;

  [[nodiscard]] virtual Node& get_node() = 0;
  virtual void add_routes(HttpRouter& router) = 0;
  /// These routes are also served on the unauthenticated metrics listener.
  virtual void add_metrics_routes(HttpRouter& /*router*/) {}
  /// Runs before each telemetry report.
  virtual void prepare_telemetry(TelemetryInput& /*input*/, TimePoint /*now*/) {}
  /// Thread-safe.
  virtual void add_counters(NodeReport& /*report*/) const {}
  /// Appends the active faults that are not in the node's statistics. Runs at least once a second.
  virtual void add_faults(std::vector<ComponentFault>& /*faults*/) const {}
  /// Runs twice a second on a ground node, with the address at which the others dial it.
  virtual void publish_address(const std::string& /*address*/, TimePoint /*now*/) {}
  /// Runs after each step of the event loop.
  virtual void finish_step() {}
  virtual void apply_configuration(const NodeConfiguration& /*changed*/) {}
  /// Releases the threads that wait for the node.
  virtual void close() {}
};

/// Runs again whenever the state directory has changed. A missing resource is a fault of the service, not an error.
using RoleFactory = std::function<Result<std::unique_ptr<RoleService>>(const RoleEnvironment&)>;

}  // namespace crossflow
