// Keeps the directory open in which a copy was staged, because its tenant may rename or replace it before the
// publication.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/core/posix.hpp"

namespace crossflow {

/// Thread-safe.
class StagingRoots {
 public:
  using Root = std::shared_ptr<const FileDescriptor>;

  /// Consecutive copies in one directory share a descriptor.
  void add_root(const std::string& copy_name, FileDescriptor root);
  /// Returns null unless `copy_name` has been added. Forgets a directory whose volume or handle is gone for good,
  /// because a new mount can have the copy.
  Root find_root(const std::string& copy_name);
  void remove_roots(const std::string& name_prefix);

 private:
  std::mutex mutex_;
  std::map<std::string, Root> roots_;  // By the copy's name.
  std::weak_ptr<const FileDescriptor> latest_root_;
};

}  // namespace crossflow
