// Lets a collector find the whole files that a crashed node has left in a remote store, at one request for each batch.
#pragma once

#include "ground/store/store_backend.hpp"

namespace crossflow {

/// Blocking and thread-safe. A record lists the attempts of one batch, and the next batch overwrites it. Losing a
/// record can only leave an unreleased object behind.
class BatchJournal {
 public:
  BatchJournal(StoreBackend& backend, std::uint64_t seed) : backend_(backend), record_names_(seed) {}

  /// Returns the key of the record.
  Result<std::string> record_batch(std::span<const Attempt> attempts);
  /// Allows the record to be overwritten. Requires that each of its attempts is released or discarded.
  void release_record(std::string key);
  /// Calls `retire_attempt` for each listed attempt, and removes the records for which it always returns true.
  Result<> collect_records(const std::function<Result<bool>(const Attempt&)>& retire_attempt);

 private:
  StoreBackend& backend_;
  RandomNames record_names_;
  std::mutex mutex_;
  std::vector<std::string> idle_keys_;
};

}  // namespace crossflow
