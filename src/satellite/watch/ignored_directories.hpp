// Observes the ignored directories of a tree, because the former name of a file can show that it is a partial copy.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <unordered_map>

#include "api/common/file_identity.hpp"
#include "api/common/inotify_events.hpp"
#include "base/core/posix.hpp"

namespace crossflow {

/// It has its own inotify instance, so that no work in these directories drops an event of the tree. Each `name` is a
/// path relative to the root.
class IgnoredDirectories {
 public:
  /// Gets the IN_CREATE, IN_MODIFY and IN_MOVED_FROM events of anything but a directory.
  using FileHandler = std::function<void(const std::string& name, const InotifyEvent& event)>;
  /// Has the IN_MOVED_TO event of each name whose last change was a rename.
  using LaterNames = std::map<std::string, std::optional<InotifyEvent>>;

  /// Writes easily overflow the queue, so use an object with `observes_writes` only for its later names.
  IgnoredDirectories(std::string root, bool observes_writes)
      : root_(std::move(root)), observes_writes_(observes_writes) {}

  /// Watches the ignored directory `name`, and the directories below it up to a limit.
  void add_tree(const std::string& name);
  /// Selects `name` and the directories below it for remove_moved_directories(), unless they are added again.
  void mark_moved_tree(const std::string& name);
  /// Call it at the end of each read of the tree's events.
  void remove_moved_directories();
  /// Returns the names that were added to `directory`, or written, after it or an ancestor had been renamed.
  [[nodiscard]] LaterNames list_later_names(const std::optional<FileIdentity>& directory) const;
  /// Returns true if `directory` was watched during that rename, and no later event was dropped.
  [[nodiscard]] bool has_all_later_names(const std::optional<FileIdentity>& directory) const;
  /// Returns false if it can have missed an event.
  bool read_changes(const FileHandler& handle_file);
  /// Readable when read_changes() has work. Negative until the first directory is watched.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  enum class Kind : std::uint8_t { Top, Subdirectory, Removed };
  struct WatchedDirectory {
    std::string prefix;
    Kind kind = Kind::Removed;
    std::optional<FileIdentity> identity;
    std::optional<LaterNames> later_names;  ///< Set once the queue has shown its rename, or an ancestor's.
    bool is_rename_old = false;             ///< That was before the current read.
    bool lacks_later_names = false;
  };

  [[nodiscard]] const WatchedDirectory* find_renamed_directory(const std::optional<FileIdentity>& directory) const;
  void add_directories(const std::string& name, Kind kind);
  /// Returns the names of its subdirectories.
  std::vector<std::string> add_directory(const std::string& name, Kind kind);
  void set_kind(WatchedDirectory& directory, Kind kind);

  std::string root_;
  bool observes_writes_;
  FileDescriptor descriptor_;
  bool lacks_instance_ = false;
  std::unordered_map<int, WatchedDirectory> directories_;  // By watch descriptor.
  std::size_t subdirectory_count_ = 0;
  std::set<int> moved_watches_;
  std::set<int> renamed_watches_;  // Of the directories with later_names.
};

}  // namespace crossflow
