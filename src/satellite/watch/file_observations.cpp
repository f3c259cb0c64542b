#include "satellite/watch/file_observations.hpp"

#include <sys/stat.h>

#include "satellite/watch/entry_rules.hpp"

namespace crossflow {

std::optional<WallTime> FileObservations::observe_file(const std::string& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return std::nullopt;
  WallTime change_time(status.st_ctim.tv_sec * 1s + status.st_ctim.tv_nsec * 1ns);
  if (const auto times = status.st_ctim.tv_nsec == 0 ? read_file_times(path) : std::nullopt;
      times && times->is_backdated)
    change_time = WallTime(times->birth_time.value_or(Duration()));
  const Observation current{{status.st_ino, status.st_size, change_time}, TimePoint::clock::now()};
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
  for (auto entry = observations_.lower_bound(prefix);
       entry != observations_.end() && entry->first.starts_with(prefix);)
    entry = observations_.erase(entry);
}

}  // namespace crossflow
