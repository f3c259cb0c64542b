// Submits each finished file that appears in a directory tree (docs/sending.md).
#pragma once

#include <memory>

#include "api/driver_statistics.hpp"
#include "daemon/watch/watched_file.hpp"

namespace crossflow {

/// Works on its own threads until it is destroyed.
class DirectoryWatcher {
 public:
  /// `settings.directory` must be a canonical path.
  static Result<std::unique_ptr<DirectoryWatcher>> start(const WatchSettings& settings,
                                                         const WatchEnvironment& environment);
  virtual ~DirectoryWatcher() = default;

  /// Thread-safe.
  virtual void add_counters(IntakeCounters& counters) const = 0;
};

}  // namespace crossflow
