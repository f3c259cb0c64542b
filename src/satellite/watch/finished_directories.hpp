// Removes the directories that a moving watch has emptied, if their producer has finished them.
#pragma once

#include "satellite/watch/watched_file.hpp"

namespace crossflow {

/// A directory is finished if a marker is named after it, or if it has arrived with its files by a rename. The disk
/// does not show the latter, so that takes an event. It decides no file, and a lost event leaves an empty directory.
class FinishedDirectories {
 public:
  explicit FinishedDirectories(const WatchSettings& settings) : settings_(settings) {}

  /// `mask` is from TreeMonitor::Changes.
  void record_change(const std::string& name, std::uint32_t mask, bool has_files);
  void forget_renames() { renamed_names_.clear(); }
  void erase_absent_directories();
  /// Call it after the removal of `file`.
  void remove_emptied_directories(const WatchedFile& file);

 private:
  const WatchSettings& settings_;
  std::set<std::string> renamed_names_;
};

}  // namespace crossflow
