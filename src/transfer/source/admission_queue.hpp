// Gives the space of a full spool to a tenant's refused files in the order of their priority (docs/durability.md).
#pragma once

#include <mutex>

#include "satellite/spool/spool.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {

/// A refused file keeps its position for as long as its client retries. Thread-safe.
class AdmissionQueue {
 public:
  explicit AdmissionQueue(Spool& spool) : spool_(spool) {}

  /// As Spool::create_writer(), but also fails with NoSpace while a file of higher priority waits.
  Result<std::unique_ptr<SpoolWriter>> admit_file(const SubmitRequest& request, ImportableFile* source, WallTime now);
  /// Ends the wait of the requests for `key` that were refused while another one was admitted.
  void handle_accepted(const FileKey& key);

 private:
  using WaitingFile = std::pair<Priority, std::string>;  ///< With the file's name.
  struct Refusal {
    WallTime time;
    std::optional<std::string> file_id;
  };

  Spool& spool_;
  std::mutex mutex_;
  std::map<std::string, std::map<WaitingFile, Refusal, std::greater<>>> refusals_;  ///< By tenant.
};

}  // namespace crossflow
