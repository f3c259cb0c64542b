#include "daemon/runtime/process_statistics.hpp"

#include <ctime>
#include <filesystem>
#include <fstream>

namespace crossflow {

ProcessStatistics read_process_statistics(TimePoint start_time) {
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  ProcessStatistics statistics{.uptime = TimePoint::clock::now() - start_time,
                               .cpu_time = std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec)};
  // The peak that getrusage() reports includes the memory of the parent process before exec.
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    const auto parse_bytes = [&] { return std::stoull(line.substr(line.find(':') + 1)) * 1024; };
    if (line.starts_with("VmRSS:")) statistics.resident_bytes = parse_bytes();
    if (line.starts_with("VmHWM:")) statistics.max_resident_bytes = parse_bytes();
  }
  std::error_code error;
  statistics.open_descriptors =
      static_cast<std::uint64_t>(std::distance(std::filesystem::directory_iterator("/proc/self/fd", error), {}));
  return statistics;
}

}  // namespace crossflow
