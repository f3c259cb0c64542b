#include "base/file_system/damaged_file_reader.hpp"

#include <algorithm>

namespace crossflow {
namespace {
/// A read fails for whole pages, so a range of this size is unreadable if both of its ends are.
constexpr std::size_t kMinPageBytes = 4096;
}  // namespace

Result<std::size_t> DamagedFileReader::read_bytes(MutableByteView buffer) {
  const std::uint64_t start = offset_;
  RETURN_IF_ERROR(fill_buffer(buffer));
  if (offset_ == size_ && unreadable_bytes_ == size_) RETURN_IF_ERROR(damage_);
  return offset_ - start;
}

Result<> DamagedFileReader::fill_buffer(MutableByteView buffer) {
  buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), size_ - offset_));
  if (buffer.empty()) return {};
  if (Result<> result = read_range_(offset_, buffer); !result) {
    if (result.error().code != ErrorCode::Corrupt) return result;
    damage_ = result;
    const bool is_read_error = is_persistent_read_error(result.error().message);
    if (!is_read_error && buffer.size() == 1) {
      size_ = offset_;
      return {};
    }
    if (buffer.size() > 1 && !(is_read_error && buffer.size() <= kMinPageBytes && is_unreadable(offset_) &&
                               is_unreadable(offset_ + buffer.size() - 1))) {
      RETURN_IF_ERROR(fill_buffer(buffer.first(buffer.size() / 2)));
      return fill_buffer(buffer.subspan(buffer.size() / 2));
    }
    std::ranges::fill(buffer, 0);
    unreadable_bytes_ += buffer.size();
  }
  offset_ += buffer.size();
  return {};
}

bool DamagedFileReader::is_unreadable(std::uint64_t offset) {
  Bytes byte(1);
  const Result<> result = read_range_(offset, byte);
  return !result && is_persistent_read_error(result.error().message);
}

}  // namespace crossflow
