// A library for LD_PRELOAD that adds 25 ms to every sync of a process, as a network disk does. With
// WITHOUT_SYNCFS in the environment, the kernel appears too old for a ground node to use syncfs().
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>

namespace {

int run_slow_sync(long call_number, int descriptor) {
  ::usleep(25'000);
  return static_cast<int>(::syscall(call_number, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {
int fsync(int descriptor) { return run_slow_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_slow_sync(SYS_fdatasync, descriptor); }
int syncfs(int descriptor) { return run_slow_sync(SYS_syncfs, descriptor); }

int uname(utsname* system) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_uname, system));
  if (std::getenv("WITHOUT_SYNCFS") != nullptr) std::strncpy(system->release, "5.4.0", sizeof(system->release));
  return result;
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
