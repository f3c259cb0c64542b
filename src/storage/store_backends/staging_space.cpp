#include "storage/store_backends/staging_space.hpp"

#include <filesystem>

namespace crossflow {
namespace {

constexpr std::uint64_t kMaxReserveBytes = 16 << 20;
/// The reserve is at most this fraction of the volume.
constexpr std::uint64_t kReserveDivisor = 16;

}  // namespace

Result<> StagingSpace::check_space(std::uint64_t size) const {
  if (!has_size_) return {};
  std::error_code error;
  const std::filesystem::space_info volume = std::filesystem::space(directory_, error);
  if (error) return make_error(ErrorCode::Io, "cannot query the free space of {}: {}", directory_, error.message());
  const std::uint64_t reserve_bytes = std::min<std::uint64_t>(kMaxReserveBytes, volume.capacity / kReserveDivisor);
  if (volume.capacity == 0 || size + reserve_bytes <= volume.available) return {};  // FUSE may report no size.
  return make_error(ErrorCode::NoSpace, "No space left in {} for {} bytes: {} are free, and {} must stay free",
                    directory_, size, volume.available, reserve_bytes);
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
