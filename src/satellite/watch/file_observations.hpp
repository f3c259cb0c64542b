// Dates the versions of files without the wall clock, which may have stepped back since they were written.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/core/time.hpp"

namespace crossflow {

/// Thread-safe.
class FileObservations {
 public:
  /// Blocks. Returns a time, by the current wall clock, since which the file has not changed: its change time, or the
  /// first call for this version if that is earlier. Returns nullopt if statx() fails.
  std::optional<WallTime> observe_file(const std::string& path);
  void erase_file(const std::string& path);
  /// Erases each file whose path starts with `prefix`.
  void erase_files(const std::string& prefix);

 private:
  struct Observation {
    std::tuple<std::uint64_t, std::uint64_t, WallTime> version;  // The inode number, size and change time.
    TimePoint first_time;
  };

  std::mutex mutex_;
  std::map<std::string, Observation> observations_;
};

}  // namespace crossflow
