// What a ground node writes in the background: the indexes of queries, the exported logs, the tenants'
// entitlements, and the backup of the catalog.
#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "base/core/entitlement_sample.hpp"
#include "base/core/time.hpp"

namespace crossflow {

class Database;

/// Makes the process exit without destroying the static objects that a detached thread may still use.
void skip_exit_handlers();

/// It works on detached threads, so a catalog that hangs delays neither the node nor its exit.
class CatalogMaintenance {
 public:
  CatalogMaintenance(std::shared_ptr<Database> database, std::string node_name);
  /// Writes the last samples, and waits up to 3 s for that.
  ~CatalogMaintenance();

  /// Does not block. Call it every few seconds, with the bytes since the previous call.
  void add_sample(EntitlementSample sample, WallTime time);

 private:
  struct State;
  const std::shared_ptr<State> state_;
  std::vector<std::thread> threads_;
};

}  // namespace crossflow
