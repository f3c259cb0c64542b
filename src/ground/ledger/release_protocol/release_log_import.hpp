// Adds the releases that the log lacks: those of earlier versions and of an adopted store, which have no log position,
// and those that a backup has read from the ledger later than it read the log.
#pragma once

#include <set>

#include "ground/ledger/release_protocol/release_log_writer.hpp"

namespace crossflow {

/// Blocking. It runs once for each identity and each copy of a store, and once for each node that used it with an
/// earlier version.
class ReleaseLogImport {
 public:
  ReleaseLogImport(StoreBackend& backend, DeliveryStore& store, ReleaseLogWriter& log)
      : backend_(backend), store_(store), log_(log) {}

  Result<> start_import(std::uint64_t store_id, const std::string& copy_id, NodeId node, bool has_earlier_session);
  /// Makes a bounded number of reads.
  Result<> advance_import();
  /// Returns whether this import will add each release that its own chain lacks. Any thread may call it.
  [[nodiscard]] bool is_completing_chains() const { return is_running_ && is_new_copy_; }

 private:
  /// Returns whether the tenant is complete.
  Result<bool> advance_tenant(const std::string& tenant);

  StoreBackend& backend_;
  DeliveryStore& store_;
  ReleaseLogWriter& log_;
  bool is_new_copy_ = false;
  std::atomic<bool> is_running_ = false;
  std::vector<std::string> completion_keys_;
  std::vector<std::string> remaining_tenants_;  // The last one is in progress.
  std::optional<ReleaseLogReader> reader_;
  std::set<std::string> unlogged_ids_;
};

}  // namespace crossflow
