#include "daemon/runtime/resource_limits.hpp"

#include <malloc.h>
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace crossflow {
namespace {

constexpr std::size_t kLimitedStackBytes = 1 << 20;
/// The smallest default of relay_buffer_bytes.
constexpr std::size_t kSpareAddressBytes = 128 << 20;

/// Both limits count the untouched pages of a thread's stack.
std::uint64_t read_mapping_limit_bytes() {
  std::uint64_t limit_bytes = UINT64_MAX;
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY)
      limit_bytes = std::min<std::uint64_t>(limit_bytes, limit.rlim_cur);
  }
  return limit_bytes;
}

bool has_address_space_limit() { return read_mapping_limit_bytes() != UINT64_MAX; }

}  // namespace

void adapt_to_resource_limits() {
  // Each upload holds two descriptors, and the usual soft limit is 1,024.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  if (!has_address_space_limit()) return;
  // By default, a thread reserves 8 MiB for its stack and 64 MiB for its malloc arena.
  mallopt(M_ARENA_MAX, 1);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kLimitedStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

std::uint64_t read_memory_limit_bytes() {
  const auto physical_bytes = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  std::uint64_t limit_bytes = std::min(physical_bytes, read_mapping_limit_bytes());
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool is_version_2 = line.starts_with("0::/");
    if (!is_version_2 && line.find(":memory:/") == std::string::npos) continue;
    const std::filesystem::path root = is_version_2 ? "/sys/fs/cgroup" : "/sys/fs/cgroup/memory";
    for (std::filesystem::path group = line.substr(line.find('/') + 1);; group = group.parent_path()) {
      std::ifstream file(root / group / (is_version_2 ? "memory.max" : "memory.limit_in_bytes"));
      if (std::uint64_t group_bytes = 0; file >> group_bytes) limit_bytes = std::min(limit_bytes, group_bytes);
      if (group.empty()) break;
    }
  }
  return limit_bytes;
}

std::size_t count_usable_cores() {
  cpu_set_t cores;
  // The call fails only if the machine has more cores than a cpu_set_t.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

bool has_spare_address_space() {
  if (!has_address_space_limit()) return true;
  void* mapping = mmap(nullptr, kSpareAddressBytes, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return mapping != MAP_FAILED && munmap(mapping, kSpareAddressBytes) == 0;
}

}  // namespace crossflow
