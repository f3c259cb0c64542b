// A library for LD_PRELOAD that adds 25 ms to every sync of a process, as a network disk does.
#include <sys/syscall.h>
#include <unistd.h>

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
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
