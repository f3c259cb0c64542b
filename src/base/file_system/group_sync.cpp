#include "base/file_system/group_sync.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/utsname.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>

#include "base/core/field_parser.hpp"
#include "base/core/posix.hpp"

namespace crossflow {
namespace {

/// Before Linux 5.17, syncfs() succeeded after a failed journal commit.
constexpr std::pair kMinKernelVersion(5U, 17U);
/// syncfs() also writes other programs' data. This much delays it by about a quarter of a second on an SSD.
constexpr std::uint64_t kMaxUnwrittenBytes = 256 << 20;
/// A group sync can wait for other programs' data, so a few files, which may be urgent, are synced separately.
constexpr std::size_t kMaxSeparateSyncCount = 8;

class VolumeSync final : public GroupSync {
 public:
  VolumeSync(FileDescriptor descriptor, std::string directory)
      : descriptor_(std::move(descriptor)), directory_(std::move(directory)) {}

  Result<> sync_changes() override {
    // Without a journal, ext4 can write metadata after the cache flush of syncfs(), so fsync() flushes again.
    if (::syncfs(descriptor_.get()) == 0 && ::fsync(descriptor_.get()) == 0) return {};
    return make_errno_error(errno == ENOSPC || errno == EDQUOT ? ErrorCode::NoSpace : ErrorCode::Io,
                            "cannot sync the volume of {}", directory_);
  }

 private:
  const FileDescriptor descriptor_;  // syncfs() reports the volume's writeback errors since its opening.
  const std::string directory_;
};

std::optional<std::uint64_t> find_byte_count(std::string_view memory_information, std::string_view label) {
  const std::size_t offset = memory_information.find_first_of("0123456789", memory_information.find(label));
  std::string_view fields = memory_information.substr(std::min(offset, memory_information.size()));
  std::uint64_t kibibytes = 0;
  return take_number(fields, ' ', kibibytes) ? std::optional(kibibytes << 10) : std::nullopt;
}

}  // namespace

bool should_sync_volume(std::string_view kernel_release, std::string_view memory_information) {
  std::pair version(0U, 0U);
  const auto dirty_bytes = find_byte_count(memory_information, "\nDirty:");
  const auto writeback_bytes = find_byte_count(memory_information, "\nWriteback:");
  return take_number(kernel_release, '.', version.first) && take_number(kernel_release, '.', version.second) &&
         version >= kMinKernelVersion && dirty_bytes && writeback_bytes &&
         *dirty_bytes + *writeback_bytes <= kMaxUnwrittenBytes;
}

std::unique_ptr<GroupSync> start_group_sync(FileSystem& file_system, const std::string& directory) {
  if (auto* provider = dynamic_cast<GroupSyncProvider*>(&file_system)) return provider->start_group_sync(directory);
  if (&file_system != &get_posix_file_system()) return nullptr;
  FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // FUSE and some network file systems do not pass syncfs() on to their servers.
  if (struct statfs volume{};
      ::fstatfs(descriptor.get(), &volume) != 0 ||
      (volume.f_type != EXT4_SUPER_MAGIC && volume.f_type != XFS_SUPER_MAGIC && volume.f_type != TMPFS_MAGIC))
    return nullptr;
  std::string memory_information;
  std::getline(std::ifstream("/proc/meminfo"), memory_information, '\0');
  if (utsname system{}; ::uname(&system) != 0 || !should_sync_volume(system.release, memory_information))
    return nullptr;
  return std::make_unique<VolumeSync>(std::move(descriptor), directory);
}

std::unique_ptr<GroupSync> start_batch_sync(FileSystem& file_system, const std::string& directory,
                                            std::size_t file_count) {
  return file_count > kMaxSeparateSyncCount ? start_group_sync(file_system, directory) : nullptr;
}

}  // namespace crossflow
