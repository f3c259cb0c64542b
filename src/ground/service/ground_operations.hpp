// A ground node's view of the fleet, its queue of commands, and their API (docs/operations.md).
#pragma once

#include "daemon/process/role_service.hpp"
#include "fleet/operations/record_store.hpp"

namespace crossflow {

class StoreSupervisor;

/// Runs on the node's thread. The referenced objects must outlive it.
class GroundOperations {
 public:
  GroundOperations(Node& node, StoreSupervisor& stores, const RoleEnvironment& environment);
  ~GroundOperations();

  void add_routes(HttpRouter& router);
  void add_metrics_routes(HttpRouter& router);
  /// Follows a step of the wall clock, and passes new satellites to the command log. Call it every few seconds.
  void refresh_state();
  [[nodiscard]] const StoreAccess& get_store_access() const;
  void add_faults(std::vector<ComponentFault>& faults) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace crossflow
