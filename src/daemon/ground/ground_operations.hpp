// A ground node's view of the fleet, its queue of commands, and their API (docs/operations.md).
#pragma once

#include <map>

#include "daemon/process/role_service.hpp"

namespace crossflow {

/// Runs on the node's thread. `node` and the objects of `environment` must outlive it.
class GroundOperations {
 public:
  GroundOperations(Node& node, const RoleEnvironment& environment);
  ~GroundOperations();

  void add_routes(HttpRouter& router);
  void add_metrics_routes(HttpRouter& router);
  /// Follows a step of the wall clock.
  void update_wall_clock();
  /// As FleetTable::sample_entitlements().
  std::map<std::string, double> sample_entitlements(TimePoint now);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace crossflow
