// The bytes to which the bargained shares have entitled each tenant, as records for each day in the first store.
#pragma once

#include "base/core/entitlement_sample.hpp"
#include "ground/store/store_backend.hpp"

namespace crossflow {

/// Prorates the slots of 5 minutes in which the period starts and ends.
Result<TenantBytes> read_entitlements(StoreBackend& records, WallTime start_time, WallTime end_time);

/// Writes on a detached thread, so a store that hangs does not delay the node. Each process has a record of its
/// EntitlementGroups. A shared record, which earlier versions also use, has the largest total of one node.
class EntitlementRecorder {
 public:
  EntitlementRecorder(const std::string& store_location, const std::string& node_name);
  /// Writes the last samples, and waits up to 3 s for that.
  ~EntitlementRecorder();

  /// Does not block. Call it every few seconds, with the bytes since the previous call.
  void add_sample(const EntitlementSample& sample, WallTime wall_time, TimePoint now);

 private:
  struct State;
  const std::shared_ptr<State> state_;
  TimePoint write_time_;
  std::uint32_t slot_number_ = 0;  // Of the last sample.
};

}  // namespace crossflow
