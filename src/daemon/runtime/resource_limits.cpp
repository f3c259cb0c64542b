#include "daemon/runtime/resource_limits.hpp"

#include <malloc.h>
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <cstddef>

namespace crossflow {
namespace {

constexpr std::size_t kLimitedStackBytes = 1 << 20;
/// The smallest default of relay_buffer_bytes.
constexpr std::size_t kSpareAddressBytes = 128 << 20;

bool has_address_space_limit() {
  rlimit limit{};
  return getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
}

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

std::size_t count_usable_cores() {
  cpu_set_t cores;
  // The call fails only if the machine has more cores than a cpu_set_t.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

bool has_spare_address_space() {
  if (!has_address_space_limit()) return true;
  void* mapping = mmap(nullptr, kSpareAddressBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return mapping != MAP_FAILED && munmap(mapping, kSpareAddressBytes) == 0;
}

}  // namespace crossflow
