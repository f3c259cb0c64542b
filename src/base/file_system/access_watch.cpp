#include "base/file_system/access_watch.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/fanotify.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>

namespace crossflow {

std::optional<AccessWatch> AccessWatch::start(const std::string& path) {
  constexpr std::uint32_t kLocalTypes[] = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC};
  if (struct statfs volume{}; ::statfs(path.c_str(), &volume) != 0 ||
                              std::ranges::count(kLocalTypes, static_cast<std::uint32_t>(volume.f_type)) == 0)
    return std::nullopt;
  AccessWatch watch;
  watch.events_ = FileDescriptor(::fanotify_init(FAN_REPORT_FID | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY));
  // A write through a memory mapping has no event, but needs an open first.
  if (!watch.events_ ||
      ::fanotify_mark(watch.events_.get(), FAN_MARK_ADD, FAN_OPEN | FAN_MODIFY, AT_FDCWD, path.c_str()) != 0)
    return std::nullopt;
  return watch;
}

bool AccessWatch::has_foreign_access() {
  std::array<char, 4096> buffer{};
  while (!has_foreign_access_) {
    const ssize_t size = ::read(events_.get(), buffer.data(), buffer.size());
    if (size < 0 && errno == EAGAIN) break;
    has_foreign_access_ = size <= 0;
    fanotify_event_metadata event{};
    for (ssize_t offset = 0; offset < size; offset += event.event_len) {
      std::memcpy(&event, &buffer[offset], sizeof(event));
      has_foreign_access_ |= event.pid != ::getpid() || (event.mask & FAN_Q_OVERFLOW) != 0;
    }
  }
  return has_foreign_access_;
}

}  // namespace crossflow
