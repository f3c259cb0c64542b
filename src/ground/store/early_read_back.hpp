// Lets the read-back of a fast upload overlap its transfer (journal/store-speed.md).
#pragma once

#include <set>

#include "base/file_system/access_watch.hpp"
#include "ground/store/attempt.hpp"

namespace crossflow {

/// Thread-safe. Remembers the segments that were read back directly after their write. They count only while they are
/// recent, and while no other process has used the file.
class EarlyReadBack {
 public:
  /// A smaller file is read back in the time that the kernel takes to end a watch.
  static constexpr std::uint64_t kMinFileBytes = 128 << 20;

  /// Call it before the first write to `path`, a file of the operating system. It may have no effect.
  void watch_upload(const Attempt& attempt, const std::string& path, std::uint64_t size);
  [[nodiscard]] bool is_watched(const Attempt& attempt);
  void set_verified(const Attempt& attempt, std::uint32_t index, bool is_verified);
  /// Ends the watch. Returns whether all segments count as read back.
  bool finish_upload(const Attempt& attempt, std::uint64_t segment_count);

 private:
  struct WatchedUpload {
    AccessWatch watch;
    TimePoint expiry_time;
    std::set<std::uint32_t> verified_indices;
  };

  std::mutex mutex_;
  std::map<std::string, WatchedUpload> uploads_;  // By attempt ID.
};

}  // namespace crossflow
