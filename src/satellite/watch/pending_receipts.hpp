// Remembers which kept files still need their receipt, so that the watch sends them again if the spool loses them.
#pragma once

#include "satellite/watch/fingerprint_index.hpp"
#include "satellite/watch/watched_file.hpp"

namespace crossflow {

/// A running spool forgets only final transfers. A file that it lacks is therefore delivered if this session has seen
/// it there, and may be lost otherwise. Write errors are only logged.
class PendingReceipts {
 public:
  static Result<PendingReceipts> open(const std::string& path, std::string tenant, const WatchEnvironment& environment);

  /// Records that the spool holds the file.
  void add_file(const std::string& file_id);
  /// Asks the spool about a recorded file, and forgets a final one. Returns false while the spool is unavailable.
  bool detect_loss(const std::string& file_id);
  /// Call it after a complete scan. It can drop the records that the scan has not used.
  void sweep_files();

 private:
  PendingReceipts(FingerprintIndex index, std::string tenant, const WatchEnvironment& environment);

  FingerprintIndex index_;  // From the hash of a file ID to the session that has last seen it, or to zeros.
  std::string tenant_;
  const WatchEnvironment& environment_;
  Bytes session_id_;
};

}  // namespace crossflow
