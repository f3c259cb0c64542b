// A library for LD_PRELOAD that turns large writes of zeros into holes, and reports every volume as 4 TiB larger.
// A RAM disk then holds a sparse file of any size. It suits only a process that never overwrites data with zeros.
#include <fcntl.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>

namespace {

constexpr std::size_t kMinHoleBytes = 64 << 10;
constexpr unsigned long kExtraVolumeBytes = 4UL << 40;

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {
ssize_t pwrite(int descriptor, const void* data, std::size_t size, off_t offset) {
  const char* bytes = static_cast<const char*>(data);
  if (size < kMinHoleBytes || bytes[0] != 0 || std::memcmp(bytes, bytes + 1, size - 1) != 0)
    return ::syscall(SYS_pwrite64, descriptor, data, size, offset);
  // The last byte extends the file, and its page is then freed.
  if (::syscall(SYS_pwrite64, descriptor, data, 1, offset + size - 1) != 1) return -1;
  ::syscall(SYS_fallocate, descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size);
  return static_cast<ssize_t>(size);
}

int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  if (mode == 0 && offset + size <= ::lseek(descriptor, 0, SEEK_END)) return 0;
  return static_cast<int>(::syscall(SYS_fallocate, descriptor, mode, offset, size));
}

int statvfs(const char* path, struct statvfs* status) {
  struct statfs volume{};
  if (::statfs(path, &volume) != 0) return -1;
  const unsigned long extra_blocks = kExtraVolumeBytes / volume.f_bsize;
  *status = {};
  status->f_bsize = status->f_frsize = volume.f_bsize;
  status->f_blocks = volume.f_blocks + extra_blocks;
  status->f_bfree = status->f_bavail = volume.f_bavail + extra_blocks;
  status->f_files = volume.f_files;
  status->f_ffree = status->f_favail = volume.f_ffree;
  return 0;
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
