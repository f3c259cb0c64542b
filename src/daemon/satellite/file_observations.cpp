#include "daemon/satellite/file_observations.hpp"

#include <sys/stat.h>
#include <unistd.h>

namespace crossflow {

std::optional<WallTime> FileObservations::observe_file(const std::string& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return std::nullopt;
  const WallTime change_time(status.st_ctim.tv_sec * 1s + status.st_ctim.tv_nsec * 1ns);
  const Observation current{{status.st_ino, status.st_size, change_time}, TimePoint::clock::now()};
  Observation& observation = observations_.try_emplace(path, current).first->second;
  if (observation.version != current.version) observation = current;
  return std::min<WallTime>(change_time, WallTime::clock::now() - (current.first_time - observation.first_time));
}

void FileObservations::erase_absent_files() {
  std::erase_if(observations_, [](const auto& entry) { return access(entry.first.c_str(), F_OK) != 0; });
}

}  // namespace crossflow
