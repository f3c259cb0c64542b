// Finds the entries of a directory tree and reports their changes, with inotify.
#pragma once

#include <functional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/posix.hpp"

namespace crossflow {

/// Each `name` is a path relative to the root. Symbolic links are reported, never followed.
class TreeObserver {
 public:
  enum class Change : std::uint8_t { Found, Written, Closed, Removed };

  virtual ~TreeObserver() = default;
  /// Reports anything but a directory.
  virtual void on_entry(const std::string& name, Change change) = 0;
  virtual void on_directory_error(const std::string& name, const Error& error) = 0;
};

class TreeMonitor {
 public:
  /// Skips each file and directory whose own name matches one of `ignore_patterns`.
  static Result<TreeMonitor> open(std::string root, std::vector<std::string> ignore_patterns);

  /// Reports every entry as Found, and watches every directory. Returns false if a directory could not be read.
  bool scan_tree(TreeObserver& observer) { return scan_directory("", observer); }
  /// Does not block. Returns false if the kernel has dropped events, so that a scan is needed.
  bool read_changes(TreeObserver& observer);
  /// Readable when read_changes() has work.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  TreeMonitor(std::string root, std::vector<std::string> ignore_patterns, FileDescriptor descriptor);
  /// `prefix` is empty or ends with a slash.
  bool scan_directory(const std::string& prefix, TreeObserver& observer);
  void handle_event(int watch, std::uint32_t mask, const char* entry_name, TreeObserver& observer);
  [[nodiscard]] bool is_ignored(const char* entry_name) const;

  std::string root_;
  std::vector<std::string> ignore_patterns_;
  FileDescriptor descriptor_;
  std::unordered_map<int, std::string> watched_prefixes_;
};

}  // namespace crossflow
