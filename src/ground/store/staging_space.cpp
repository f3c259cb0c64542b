#include "ground/store/staging_space.hpp"

#include <sys/statvfs.h>

#include "base/core/posix.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMaxReserveBytes = 16 << 20;
/// The reserve is at most this fraction of the volume.
constexpr std::uint64_t kReserveDivisor = 16;
/// A delivery writes up to three records for each of about a thousand files before it removes the first.
constexpr std::uint64_t kMaxReserveInodeCount = 16384;

}  // namespace

Result<> StagingSpace::check_space(std::uint64_t size) const {
  if (!has_size_) return {};
  struct statvfs volume{};
  if (::statvfs(directory_.c_str(), &volume) != 0)
    return make_errno_error(ErrorCode::Io, "cannot query the free space of {}", directory_);
  // A volume without a limit reports 0 as its total, so that reserve is 0.
  const std::uint64_t reserve_count = std::min<std::uint64_t>(kMaxReserveInodeCount, volume.f_files / 2);
  if (volume.f_favail < reserve_count) {
    return make_error(ErrorCode::NoSpace, "No space left in {}: {} inodes are free, and {} must stay free", directory_,
                      volume.f_favail, reserve_count);
  }
  const std::uint64_t capacity_bytes = std::uint64_t{volume.f_blocks} * volume.f_frsize;
  const std::uint64_t free_bytes = std::uint64_t{volume.f_bavail} * volume.f_frsize;
  const std::uint64_t reserve_bytes = std::min(kMaxReserveBytes, capacity_bytes / kReserveDivisor);
  if (capacity_bytes == 0 || size + reserve_bytes <= free_bytes) return {};  // FUSE may report no size.
  return make_error(ErrorCode::NoSpace, "No space left in {} for {} bytes: {} are free, and {} must stay free",
                    directory_, size, free_bytes, reserve_bytes);
}

Result<> StagingSpace::allocate_file(File& file, std::uint64_t size) {
  if (!has_size_) return {};
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(check_space(size));
  RETURN_IF_ERROR(file.set_size(size));  // Otherwise allocate_range() writes zeros on a volume without fallocate().
  if (size > 0) RETURN_IF_ERROR(file.allocate_range(0, size));
  return check_space(0);  // Another ground node may have passed the first check at the same time.
}

}  // namespace crossflow
