#include "satellite/watch/file_observations.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "satellite/watch/entry_rules.hpp"

namespace crossflow {

std::optional<WallTime> FileObservations::observe_file(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &status) != 0)
    return std::nullopt;
  const auto to_time = [](const statx_timestamp& time) { return WallTime(time.tv_sec * 1s + time.tv_nsec * 1ns); };
  // FAT reports the modification time as the change time, so a producer can set it to before the birth.
  const WallTime change_time = std::max(to_time(status.stx_ctime), to_time(status.stx_btime));
  const Observation current{{status.stx_ino, status.stx_size, change_time}, TimePoint::clock::now()};
  const std::scoped_lock lock(mutex_);
  Observation& observation = observations_.try_emplace(path, current).first->second;
  if (observation.version != current.version) observation = current;
  return std::min<WallTime>(change_time, WallTime::clock::now() - (current.first_time - observation.first_time));
}

void FileObservations::erase_file(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  observations_.erase(path);
}

void FileObservations::erase_files(const std::string& prefix) {
  const std::scoped_lock lock(mutex_);
  erase_prefixed_entries(observations_, prefix);
}

}  // namespace crossflow
