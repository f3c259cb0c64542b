// Observes the ignored directories of a tree, because the former name of a file can show that it is a partial copy.
#pragma once

#include <functional>
#include <unordered_map>

#include "base/posix.hpp"
#include "daemon/watch/inotify_events.hpp"

namespace crossflow {

/// It has its own inotify instance, so that no work in these directories drops an event of the tree. Each `name` is a
/// path relative to the root.
class IgnoredDirectories {
 public:
  /// Gets the IN_CREATE and IN_MOVED_FROM events of anything but a directory.
  using FileHandler = std::function<void(const std::string& name, const InotifyEvent& event)>;

  explicit IgnoredDirectories(std::string root) : root_(std::move(root)) {}

  /// Watches the ignored directory `name`, and the directories below it up to a limit.
  void add_tree(const std::string& name);
  /// Stops watching `name` and the directories below it.
  void remove_tree(const std::string& name);
  /// Returns false if it can have missed an event.
  bool read_changes(const FileHandler& handle_file);
  /// Readable when read_changes() has work. Negative until the first directory is watched.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  /// A Removed directory can still have queued events.
  enum class Kind : std::uint8_t { Top, Subdirectory, Removed };
  struct WatchedDirectory {
    std::string prefix;
    Kind kind = Kind::Removed;
  };

  void add_directories(const std::string& name, Kind kind);
  /// Returns the names of its subdirectories.
  std::vector<std::string> add_directory(const std::string& name, Kind kind);
  void set_kind(WatchedDirectory& directory, Kind kind);

  std::string root_;
  FileDescriptor descriptor_;
  bool lacks_instance_ = false;
  std::unordered_map<int, WatchedDirectory> directories_;  // By watch descriptor.
  std::size_t subdirectory_count_ = 0;
};

}  // namespace crossflow
