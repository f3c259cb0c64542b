// Tells whether another process has used a file.
#pragma once

#include <optional>
#include <string>

#include "base/core/posix.hpp"

namespace crossflow {

class AccessWatch {
 public:
  /// Returns nullopt where the kernel cannot report every access: on a network or stacked file system, before Linux
  /// 5.13 without privileges, or under a system call filter that excludes fanotify.
  static std::optional<AccessWatch> start(const std::string& path);

  /// True from the time that another process may have opened or changed the file.
  bool has_foreign_access();

 private:
  FileDescriptor events_;
  bool has_foreign_access_ = false;
};

}  // namespace crossflow
