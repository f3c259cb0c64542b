// Records the uploads whose segments leave before their acceptance, so that the node can abort them after a restart.
// Otherwise a directory store keeps their space until the lease expires.
//
//   STATE_DIRECTORY/open-uploads/UPLOAD_ID   holds TENANT/FILE_ID
#pragma once

#include <map>

#include "base/core/executor.hpp"
#include "base/file_system/file_system.hpp"
#include "transfer/source/sender.hpp"

namespace crossflow {

/// A missing record only delays the release of space, so all errors are ignored. Use it on the node's thread, except
/// for add_upload().
class UploadJournal {
 public:
  /// Blocks while it reads the records of earlier runs.
  UploadJournal(FileSystem& file_system, const std::string& state_directory, Executor& executor);

  /// Blocking and thread-safe. Call it before the upload's first segment leaves.
  void add_upload(const TransferKey& key, std::uint64_t upload_id) const;
  /// Call it after Sender::end_upload().
  void end_upload(std::uint64_t upload_id);
  /// Aborts the uploads of earlier runs, and removes records once their aborts have left. Requires a loaded spool.
  void poll(Sender& sender, TimePoint now);

 private:
  [[nodiscard]] std::string get_path(std::uint64_t upload_id) const;

  FileSystem& file_system_;
  const std::string directory_;
  Executor& executor_;
  std::map<std::uint64_t, TransferKey> interrupted_uploads_;
  std::vector<std::string> ended_paths_;
};

}  // namespace crossflow
