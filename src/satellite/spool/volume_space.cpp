#include "satellite/spool/volume_space.hpp"

#include <algorithm>
#include <array>
#include <tuple>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {
constexpr std::uint64_t kRefillStepBytes = 64 << 10;
/// Empty files that hold the inodes for a content file and its pack.
constexpr std::array<std::string_view, 2> kInodeReserveSuffixes{"-content", "-pack"};
}  // namespace

Result<> VolumeSpace::reserve_bytes(std::uint64_t byte_count, std::uint64_t margin_bytes, std::uint64_t evicted_bytes) {
  const std::lock_guard lock(mutex_);
  ASSIGN_OR_RETURN(const std::uint64_t free_bytes, read_free_bytes());
  if (free_bytes + evicted_bytes < margin_bytes + byte_count) {
    return make_error(ErrorCode::NoSpace,
                      "the spool's volume is full: {} bytes are free, {} must stay free, and the file needs {}",
                      free_bytes, margin_bytes, byte_count);
  }
  unwritten_bytes_ += byte_count;
  return {};
}

Result<std::uint64_t> VolumeSpace::get_free_bytes() {
  const std::lock_guard lock(mutex_);
  return read_free_bytes();
}

Result<std::uint64_t> VolumeSpace::read_free_bytes() {
  ASSIGN_OR_RETURN(const std::uint64_t available_bytes, file_system_.get_available_bytes(directory_));
  return subtract_saturating(available_bytes, unwritten_bytes_);
}

void VolumeSpace::release_bytes(std::uint64_t byte_count) {
  if (byte_count == 0) return;
  const std::lock_guard lock(mutex_);
  CROSSFLOW_CHECK(byte_count <= unwritten_bytes_);
  unwritten_bytes_ -= byte_count;
}

Result<> VolumeSpace::run_with_reserve(const std::function<Result<>()>& write) {
  Result<> result = write();
  if (result || result.error().code != ErrorCode::NoSpace || reserve_file_bytes_ == 0) return result;
  const std::lock_guard lock(reserve_mutex_);
  has_inode_reserve_ = false;
  for (const std::string_view suffix : kInodeReserveSuffixes)
    std::ignore = file_system_.remove_path(get_reserve_path(suffix));
  if (const auto file = file_system_.open_file(get_reserve_path(), OpenMode::Write); file && (*file)->set_size(0)) {
    allocated_bytes_ = 0;
    std::ignore = (*file)->sync_data();
  }
  return write();
}

void VolumeSpace::refill_reserve() {
  const std::unique_lock lock(reserve_mutex_, std::try_to_lock);
  if (!lock || reserve_file_bytes_ == 0) return;
  has_inode_reserve_ =
      has_inode_reserve_ || std::ranges::all_of(kInodeReserveSuffixes, [this](std::string_view suffix) {
        return file_system_.open_file(get_reserve_path(suffix), OpenMode::Create).has_value();
      });
  if (allocated_bytes_ >= reserve_file_bytes_) return;
  const auto file = file_system_.open_file(get_reserve_path(), OpenMode::Create);
  while (file && allocated_bytes_ < reserve_file_bytes_ && (*file)->allocate_range(allocated_bytes_, kRefillStepBytes))
    allocated_bytes_ += kRefillStepBytes;
}

std::string VolumeSpace::get_reserve_path(std::string_view suffix) const {
  return fmt::format("{}/reserve{}", get_parent_path(directory_), suffix);
}

}  // namespace crossflow
