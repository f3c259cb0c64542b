// Acts as the tenants: finds each released file, hashes it, and removes it unless the run keeps files.
#pragma once

#include "testbed/emulator/run_context.hpp"

namespace crossflow {

/// This base class observes nothing. It serves a host that cannot see the store.
class StoreObserver {
 public:
  virtual ~StoreObserver() = default;

  /// Call it once the time origin is set.
  virtual void start_observing() {}
  /// Looks for the file now. Call it before reading the time of an acknowledgement: if the file has been released, its
  /// recorded time of release is then not later.
  virtual void find_release(RowIndex /*row*/) {}
  /// Finds all remaining releases. Call it after the nodes have ended.
  virtual void scan_store() {}
  [[nodiscard]] virtual bool is_idle() const { return true; }
};

/// Call it after the ground nodes have created the store.
Result<std::unique_ptr<StoreObserver>> open_directory_observer(const RunContext& context);
Result<std::unique_ptr<StoreObserver>> open_s3_observer(const RunContext& context);

/// Sets the size and the hash of `release`.
Result<> hash_released_file(File& file, ObservedRelease& release);

}  // namespace crossflow
