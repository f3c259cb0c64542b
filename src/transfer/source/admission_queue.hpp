// Gives the space of a full spool to a tenant's refused files in the order of their priority (docs/durability.md).
#pragma once

#include <mutex>

#include "storage/spool/spool.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {

/// A refused file keeps its position for as long as its client retries. Thread-safe.
class AdmissionQueue {
 public:
  explicit AdmissionQueue(Spool& spool) : spool_(spool) {}

  /// As Spool::create_writer(), but also fails with NoSpace while a file of higher priority waits.
  Result<std::unique_ptr<SpoolWriter>> admit_file(const SubmitRequest& request, ImportableFile* source, WallTime now);

 private:
  using WaitingFile = std::pair<Priority, std::string>;  ///< With the file's name.

  Spool& spool_;
  std::mutex mutex_;
  std::map<std::string, std::map<WaitingFile, WallTime, std::greater<>>> refusal_times_;  ///< By tenant.
};

}  // namespace crossflow
