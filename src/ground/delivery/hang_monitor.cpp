#include "ground/delivery/hang_monitor.hpp"

#include <sys/syscall.h>

#include <algorithm>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>

namespace crossflow {
namespace {

constexpr long kSyncCalls[] = {SYS_fsync, SYS_fdatasync, SYS_syncfs};
/// read() and write() are absent, because they also wait for a pipe or a terminal.
constexpr long kFileCalls[] = {
    SYS_openat,   SYS_newfstatat, SYS_fstat,   SYS_statx,     SYS_statfs,    SYS_getdents64, SYS_pread64,
    SYS_preadv,   SYS_pwrite64,   SYS_pwritev, SYS_faccessat, SYS_renameat2, SYS_mkdirat,    SYS_linkat,
    SYS_unlinkat, SYS_readlinkat, SYS_fchmod,  SYS_fchown,
#ifdef __x86_64__
    SYS_access,   SYS_rename,     SYS_mkdir,   SYS_link,      SYS_unlink,    SYS_rmdir,      SYS_readlink,
#endif
};

std::string read_kernel_file(const std::filesystem::path& path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  return text;
}

/// Returns the number of unchanged intervals for each thread that waits in a file system call. A key has the call with
/// its arguments, the thread's ID and its counts of context switches.
std::map<std::string, int> sample_threads(const std::map<std::string, int>& previous_counts,
                                          const HangHandler& handle_hang) {
  std::map<std::string, int> counts;
  std::error_code error;
  for (std::filesystem::directory_iterator thread("/proc/self/task", error), end; !error && thread != end;
       thread.increment(error)) {
    const std::string call = read_kernel_file(thread->path() / "syscall");
    const auto is_current = [&](long number) { return call.starts_with(std::to_string(number) + " "); };
    const bool is_sync = std::ranges::any_of(kSyncCalls, is_current);
    if (!is_sync && std::ranges::none_of(kFileCalls, is_current)) continue;
    const std::string status = read_kernel_file(thread->path() / "status");
    const std::size_t offset = status.find("\nvoluntary_ctxt_switches");
    if (offset == std::string::npos) continue;
    const std::string key =
        call + thread->path().string() + status.substr(offset, status.find('\n', offset + 1) - offset);
    const int count = counts[key] = previous_counts.contains(key) ? previous_counts.at(key) + 1 : 0;
    if (count > 0) handle_hang(count, is_sync);
  }
  return counts;
}

}  // namespace

std::jthread start_hang_monitor(Duration interval, HangHandler handle_hang) {
  return std::jthread([interval, handle_hang = std::move(handle_hang)](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    std::map<std::string, int> counts;
    while (!condition.wait_for(lock, stop_token, interval, [&] { return stop_token.stop_requested(); }))
      counts = sample_threads(counts, handle_hang);
  });
}

}  // namespace crossflow
