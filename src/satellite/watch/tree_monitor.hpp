// Finds the entries of a directory tree and reports their changes, with inotify.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <unordered_map>

#include "api/common/file_identity.hpp"
#include "base/core/time.hpp"
#include "satellite/watch/ignored_directories.hpp"

namespace crossflow {

/// Each `name` is a path relative to the root. Symbolic links are reported, never followed.
class TreeObserver {
 public:
  enum class Change : std::uint8_t {
    Found,  ///< By a scan.
    Created,
    Touched,  ///< Its attributes were changed.
    Written,
    Closed,  ///< By a writer.
    Removed
  };

  virtual ~TreeObserver() = default;
  /// Reports anything but a directory. Also reports an ignored directory, and the removal of any.
  virtual void on_entry(const std::string& name, Change change) = 0;
  /// As on_entry(), for an entry that a rename has put at `name`. `previous_name` is its former name, and is empty
  /// if that was outside the tree. Within an ignored directory, only a file's name is known.
  virtual void on_renamed_entry(const std::string& name, const std::string& previous_name,
                                bool is_ancestor_renamed) = 0;
  /// Precedes the Found report of an entry that was created or written after the rename of its directory.
  virtual void on_later_entry(const std::string& name) = 0;
  /// Reports the creation of a file within an ignored directory.
  virtual void on_ignored_file(const std::string& name) = 0;
  /// Follows the reports of the entries of a directory that a rename has put at `name`, unless one of them is later.
  virtual void on_renamed_directory(const std::string& name, const std::string& previous_name) = 0;
  /// Follows the reports of the directory's entries. The name of the root is empty.
  virtual void on_directory(const std::string& name, const Result<>& result, bool is_new_and_empty) = 0;
};

class TreeMonitor {
 public:
  using NameFilter = std::function<bool(std::string_view name)>;

  /// Does not list a directory for which `is_ignored` is true. Fails unless `root` is a readable directory.
  static Result<TreeMonitor> open(std::string root, NameFilter is_ignored);

  /// Reports `name` and everything below it as Found, and watches every directory. An empty `name` selects the whole
  /// tree. Returns false if a directory could not be read.
  bool scan_entry(const std::string& name, TreeObserver& observer);
  /// Reports all changes before the call, without blocking. Returns false if the kernel has dropped events, so that a
  /// scan is needed.
  bool read_changes(TreeObserver& observer);
  /// One is readable when read_changes() has work. A negative one is unused.
  [[nodiscard]] std::array<int, 2> get_descriptors() const {
    return {descriptor_.get(), ignored_directories_.get_descriptor()};
  }
  /// Returns false once `path` no longer leads to the directory that open() found.
  [[nodiscard]] bool has_root_at(const std::string& path) const;

 private:
  struct DirectoryRename {
    std::string name;
    std::string previous_name;
    Duration latest_time;                        ///< At which the rename can have happened.
    IgnoredDirectories::LaterNames later_names;  ///< Of the entries that were created or written after it.
  };

  TreeMonitor(std::string root, NameFilter is_ignored, FileDescriptor descriptor);
  /// With `rename`, reports the entries as renamed, or adds them to its later_names.
  bool scan_directory(const std::string& name, TreeObserver& observer, DirectoryRename* rename = nullptr);
  void scan_renamed_directory(const std::string& name, const std::string& previous_name, TreeObserver& observer);
  void add_ignored_directory(const std::string& name);
  void read_ignored_directories(TreeObserver& observer);
  bool read_queued_events(TreeObserver& observer);
  /// Reads on until `events` has both events of each rename of a directory within the tree. A directory with only the
  /// first one loses its watch, and with it the order of the rename and the next files.
  void complete_directory_renames(std::vector<InotifyEvent>& events) const;
  void handle_event(const std::string& name, std::uint32_t mask, std::uint32_t cookie, TreeObserver& observer);

  std::string root_;
  NameFilter is_ignored_;
  FileDescriptor descriptor_;
  std::optional<FileIdentity>
      root_identity_;  // Reset when the root is deleted, because its inode number is then reused.
  std::unordered_map<int, std::string> directories_;     // The prefix of each one's names, by watch descriptor.
  std::map<std::uint32_t, std::string> rename_sources_;  // The names of recent IN_MOVED_FROM events, by cookie.
  std::size_t new_source_count_ = 0;                     // Of those from ignored directories, in this read.
  /// Removed at the end of a read, unless a scan has found them again. Their later events then have the new names.
  std::set<int> moved_watches_;
  IgnoredDirectories ignored_directories_{root_, /*observes_writes=*/false};
  /// Orders writes and the rename of their directory. Its events wake nobody, and after an overflow timestamps decide.
  IgnoredDirectories ignored_writes_{root_, /*observes_writes=*/true};
  int uncertain_read_count_ = 0;  // In this many reads, a rename without a source can come from an ignored directory.
};

}  // namespace crossflow
