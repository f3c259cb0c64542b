// One sync for many files and directories of one volume. journal/small-files.md has the measurements.
#pragma once

#include "base/file_system/file_system.hpp"

namespace crossflow {

class GroupSync {
 public:
  virtual ~GroupSync() = default;

  /// Makes every change to the volume since this object's creation durable. A failure is one of File::sync_data() for
  /// each changed file.
  virtual Result<> sync_changes() = 0;
};

/// A FileSystem other than the operating system's derives from this to support start_group_sync().
class GroupSyncProvider {
 public:
  virtual ~GroupSyncProvider() = default;

  virtual std::unique_ptr<GroupSync> start_group_sync(const std::string& directory) = 0;
};

/// Call it before the changes. Returns null if the volume of `directory` needs separate syncs, or if they are faster.
std::unique_ptr<GroupSync> start_group_sync(FileSystem& file_system, const std::string& directory);

/// Returns whether syncfs() reports every error in `kernel_release`, and would wait for little data of other programs
/// according to `memory_information`, the text of /proc/meminfo.
bool should_sync_volume(std::string_view kernel_release, std::string_view memory_information);

/// As start_group_sync(), but returns null for a `file_count` that separate syncs serve better.
std::unique_ptr<GroupSync> start_batch_sync(FileSystem& file_system, const std::string& directory,
                                            std::size_t file_count);

}  // namespace crossflow
