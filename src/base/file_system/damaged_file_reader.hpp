// Reads every byte that a file with bad blocks, or a truncated one, still has.
#pragma once

#include <functional>

#include "base/core/content_reader.hpp"

namespace crossflow {

/// Is in the message of a Corrupt error whose bytes cannot be read. Such an error can end, unlike a wrong checksum.
inline constexpr std::string_view kPersistentReadErrorText = "reads keep failing although the volume works: ";

inline bool is_persistent_read_error(std::string_view message) {
  return message.find(kPersistentReadErrorText) != std::string_view::npos;
}

/// Returns zeros for unreadable bytes, so that the others keep their offsets, and ends where a truncated file does.
/// Fails at that end if no byte of a nonempty file was readable.
class DamagedFileReader final : public ContentReader {
 public:
  /// Fills the buffer from an offset. Fails with Corrupt for a persistent read error, and beyond the end of the file.
  using RangeReader = std::function<Result<>(std::uint64_t offset, MutableByteView buffer)>;

  DamagedFileReader(std::uint64_t size, RangeReader read_range) : size_(size), read_range_(std::move(read_range)) {}

  Result<std::size_t> read_bytes(MutableByteView buffer) override;
  [[nodiscard]] std::uint64_t get_unreadable_bytes() const { return unreadable_bytes_; }

 private:
  /// Advances offset_ over `buffer`, or over its part before the end of the file.
  Result<> fill_buffer(MutableByteView buffer);
  bool is_unreadable(std::uint64_t offset);

  std::uint64_t size_;
  RangeReader read_range_;
  std::uint64_t offset_ = 0;
  std::uint64_t unreadable_bytes_ = 0;
  Result<> damage_;  ///< The latest error with the code Corrupt.
};

}  // namespace crossflow
