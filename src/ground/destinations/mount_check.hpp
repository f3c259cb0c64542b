// Detects that the volume of a tenant's directory is not mounted, because the next mount would hide a copy.
#pragma once

#include <functional>
#include <mutex>

#include "base/core/error.hpp"

namespace crossflow {

/// The durable list of the mount points of a tenant's destinations, one a line.
struct MountRecord {
  std::function<Result<std::string>()> read_text;
  std::function<Result<>(const std::string& text)> write_text;
  std::string removal_hint;  ///< Tells an operator how to clear the list.
};

/// Blocking and thread-safe.
class MountCheck {
 public:
  explicit MountCheck(MountRecord record) : record_(std::move(record)) {}

  /// Fails if the canonical `directory` is at or below a recorded mount point that has no volume now.
  Result<> check_directory(const std::string& directory);

 private:
  const MountRecord record_;
  std::mutex mutex_;
  std::pair<std::string, std::string> accepted_paths_;  // A directory and its mount point.
};

}  // namespace crossflow
