#include "base/file_system/detached_mounts.hpp"

#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <mutex>
#include <sstream>

#include "base/core/time.hpp"

namespace crossflow {
namespace {

constexpr Duration kCheckInterval = 500ms;

/// Returns, by mount point and mount ID, whether each mount has a master.
std::map<std::pair<std::string, std::string>, bool> read_mounts() {
  std::map<std::pair<std::string, std::string>, bool> mounts;
  std::ifstream input("/proc/self/mountinfo");
  for (std::string line; std::getline(input, line);) {
    std::string id;
    std::string field;
    std::string mount_point;
    // The optional fields, such as the master, precede the separator.
    const std::size_t separator_offset = line.find(" - ");
    if (separator_offset != std::string::npos &&
        std::istringstream(line) >> id >> field >> field >> field >> mount_point)
      mounts[{mount_point, id}] = line.find(" master:") < separator_offset;
  }
  return mounts;
}

}  // namespace

DetachedMountCheck::DetachedMountCheck() : initial_mounts_(read_mounts()) {}

std::vector<std::string> DetachedMountCheck::list_detached_mounts() const {
  std::vector<std::string> mount_points;
  for (const auto& [key, has_master] : read_mounts()) {
    if (!has_master && initial_mounts_.contains(key) && initial_mounts_.at(key)) mount_points.push_back(key.first);
  }
  return mount_points;
}

bool is_restarted_on_exit() {
  const char* const value = std::getenv("CROSSFLOW_RESTARTS_ON_EXIT");
  return value != nullptr && std::string_view(value) == "1";
}

std::jthread start_detached_mount_monitor(std::function<void(const std::string&)> report_restart) {
  if (!is_restarted_on_exit()) return {};
  return std::jthread(
      [check = DetachedMountCheck(), report_restart = std::move(report_restart)](const std::stop_token& stop_token) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any condition;
        while (!condition.wait_for(lock, stop_token, kCheckInterval, [&] { return stop_token.stop_requested(); })) {
          const std::vector<std::string> mount_points = check.list_detached_mounts();
          if (mount_points.empty()) continue;
          report_restart("the host has unmounted " + mount_points[0]);
          ::kill(::getpid(), SIGTERM);
          return;
        }
      });
}

}  // namespace crossflow
