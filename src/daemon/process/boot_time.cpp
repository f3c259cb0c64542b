#include "daemon/process/boot_time.hpp"

#include <ctime>
#include <fstream>

#include "base/file_system/file_system.hpp"

namespace crossflow {

BootTime read_current_boot_time() {
  timespec uptime{};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  BootTime time{.boot_id = "", .uptime_ns = uptime.tv_sec * 1'000'000'000 + uptime.tv_nsec};
  std::ifstream("/proc/sys/kernel/random/boot_id") >> time.boot_id;
  return time;
}

BootTime read_boot_time(const std::string& path) {
  BootTime time;
  std::ifstream(path) >> time.uptime_ns >> time.boot_id;
  return time;
}

Result<> write_current_boot_time(const std::string& path) {
  const BootTime time = read_current_boot_time();
  const std::string text = fmt::format("{} {}\n", time.uptime_ns, time.boot_id);
  return replace_file(get_posix_file_system(), path, as_byte_view(text));
}

}  // namespace crossflow
