// A buffer for reading a whole file in chunks.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <memory>

#include "base/bytes.hpp"

namespace crossflow {

/// Page-aligned, so that reads can bypass the page cache without a copy.
class ReadBuffer {
 public:
  static constexpr std::uint64_t kMaxChunkBytes = 4 << 20;

  explicit ReadBuffer(std::uint64_t file_size)
      : file_size_(file_size),
        pages_(std::make_unique_for_overwrite<Page[]>(std::min(file_size, kMaxChunkBytes) / sizeof(Page) + 1)) {}

  /// Returns space for the chunk that starts at `offset` in the file.
  MutableByteView get_chunk(std::uint64_t offset) {
    return {reinterpret_cast<std::uint8_t*>(pages_.get()), std::min(file_size_ - offset, kMaxChunkBytes)};
  }

 private:
  struct alignas(4096) Page {
    std::uint8_t bytes[4096];
  };

  std::uint64_t file_size_;
  std::unique_ptr<Page[]> pages_;
};

}  // namespace crossflow
