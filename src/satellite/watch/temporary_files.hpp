// Distinguishes a producer's final rename from that of an interrupted `rsync --partial`.
#pragma once

#include <map>

#include "satellite/watch/tree_monitor.hpp"
#include "satellite/watch/watch_settings.hpp"

namespace crossflow {

/// Returns true for the modification time 0, which rsync gives a partial file, and for what FAT stores instead.
bool is_partial_copy_time(const WatchSettings& settings, const std::string& name, Duration modification_time);

/// rsync creates .NAME.XXXXXX, or NAME.XXXXXX with --temp-dir. Before its first write it calls fchmod(). It renames a
/// complete and a partial file alike, but with --times first gives a complete one the original's modification time.
class TemporaryFiles {
 public:
  explicit TemporaryFiles(const WatchSettings& settings);

  /// Call it before each read of events.
  void record_read_time();
  /// Ignores a name that rsync does not use.
  void record_change(const std::string& name, TreeObserver::Change change);
  /// Call it for a file that was created within an ignored directory.
  void record_ignored_file(const std::string& name);
  /// Returns true if the renamed file can be a partial copy.
  bool record_rename(const std::string& name, const std::string& previous_name);
  /// Call it for a file that was sent, because a final name such as "scene.sha256" has the same form.
  void erase_file(const std::string& name) { files_.erase(name); }
  /// Erases a file that the previous call also found absent. Until then, the event of its rename can be queued.
  void erase_absent_files();
  /// Call it if events were dropped.
  void erase_all_files() { files_.clear(); }

 private:
  struct Observations {
    bool is_just_created = false;     ///< No event has followed its creation.
    bool has_other_producer = false;  ///< It was written in a way that rsync never uses.
    bool is_absent = false;           ///< At the last call of erase_absent_files().
    Duration earliest_creation_time{};
    std::optional<Duration> latest_write_time;
  };

  void inspect_file(const std::string& name, Observations& file) const;

  const WatchSettings& settings_;
  const bool has_birth_times_;
  std::map<std::string, Observations> files_;
  Duration read_time_{};
  Duration previous_read_time_{};  // Each event of the current read is later.
};

}  // namespace crossflow
