#include "api/common/read_lease.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <mutex>

namespace crossflow {
namespace {

constexpr std::uint32_t kZfsMagic = 0x2FC12FC1;
constexpr std::uint32_t kUbifsMagic = 0x24051905;
constexpr std::uint32_t kExfatMagic = 0x2011BAB0;
/// Only here does every writer hold the inode that has the lease. A network file system hides the writers of other
/// machines, and a stacked one such as overlayfs hides shared mappings.
constexpr std::uint32_t kLocalFileSystems[] = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                                               TMPFS_MAGIC,      RAMFS_MAGIC,     JFFS2_SUPER_MAGIC, MSDOS_SUPER_MAGIC,
                                               kZfsMagic,        kUbifsMagic,     kExfatMagic};

/// The writer's open(2) blocks until the lease ends, so the handler ends it even while the reading thread waits.
void release_lease(int /*signal_number*/, siginfo_t* details, void* /*context*/) {
  const int saved_errno = errno;
  release_read_lease(details->si_fd);
  errno = saved_errno;
}

void install_signal_handler() {
  struct sigaction action{};
  action.sa_sigaction = release_lease;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGRTMIN, &action, nullptr);
  std::signal(SIGIO, SIG_IGN);  // The kernel raises this instead if the signal queue is full.
}

}  // namespace

bool has_local_volume(int descriptor) {
  struct statfs volume{};
  return fstatfs(descriptor, &volume) == 0 &&
         std::ranges::count(kLocalFileSystems, static_cast<std::uint32_t>(volume.f_type)) != 0;
}

WriterState acquire_read_lease(int descriptor) {
  static std::once_flag installation;
  std::call_once(installation, install_signal_handler);
  if (!has_local_volume(descriptor) || fcntl(descriptor, F_SETSIG, SIGRTMIN) != 0) return WriterState::Unknown;
  if (fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0) return WriterState::Absent;
  return errno == EAGAIN ? WriterState::Present : WriterState::Unknown;
}

WriterState detect_writer(int descriptor) {
  const WriterState state = acquire_read_lease(descriptor);
  if (state == WriterState::Absent) release_read_lease(descriptor);
  return state;
}

void release_read_lease(int descriptor) { fcntl(descriptor, F_SETLEASE, F_UNLCK); }

bool has_read_lease(int descriptor) { return fcntl(descriptor, F_GETLEASE) == F_RDLCK; }

bool has_untimed_mappings(int descriptor) {
  struct statfs volume{};
  if (fstatfs(descriptor, &volume) != 0) return false;
  const auto type = static_cast<std::uint32_t>(volume.f_type);
  return type == TMPFS_MAGIC || type == RAMFS_MAGIC;
}

}  // namespace crossflow
