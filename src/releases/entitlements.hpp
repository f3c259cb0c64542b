// The bytes to which the bargained shares have entitled each tenant, as one record for each day in the first store.
#pragma once

#include "storage/store/store_backend.hpp"

namespace crossflow {

using TenantBytes = std::map<std::string, double>;

/// Prorates the slots of 5 minutes in which the period starts and ends.
Result<TenantBytes> read_entitlements(StoreBackend& records, WallTime start_time, WallTime end_time);

/// Writes on a detached thread, so a store that hangs delays neither the node nor its exit. Every ground node observes
/// the same shares, so each slot keeps the largest of their sums.
class EntitlementRecorder {
 public:
  explicit EntitlementRecorder(const std::string& store_location);

  /// Does not block. Call it every few seconds, with the bytes since the previous call.
  void add_sample(const TenantBytes& bytes, WallTime wall_time, TimePoint now);

 private:
  struct State;
  const std::shared_ptr<State> state_;
  TimePoint write_time_;
};

}  // namespace crossflow
