// Walks a list of buffers as if it were one range of bytes.
#pragma once

#include <algorithm>
#include <cstring>
#include <span>

#include "base/core/bytes.hpp"
#include "base/core/prefetch.hpp"

namespace crossflow {

/// `View` is ByteView or MutableByteView. The buffers must outlive the cursor.
template <typename View>
class BufferCursor {
 public:
  explicit BufferCursor(std::span<const View> buffers) : buffers_(buffers) {
    for (const View buffer : buffers) remaining_bytes_ += buffer.size();
  }

  [[nodiscard]] std::size_t get_remaining_bytes() const { return remaining_bytes_; }

  /// Consumes and returns the next contiguous bytes, at most `max_size`. At least one byte must remain.
  View take_piece(std::size_t max_size) {
    while (current_.empty()) {
      current_ = buffers_.front();
      buffers_ = buffers_.subspan(1);
      if (buffers_.size() > 1) prefetch_bytes(buffers_[1].data(), std::min(buffers_[1].size(), kMaxPrefetchBytes));
    }
    const View piece = current_.first(std::min(max_size, current_.size()));
    current_ = current_.subspan(piece.size());
    remaining_bytes_ -= piece.size();
    return piece;
  }

  /// Copies the next output.size() bytes to `output`.
  void gather_bytes(MutableByteView output) {
    while (!output.empty()) {
      const View piece = take_piece(output.size());
      std::memcpy(output.data(), piece.data(), piece.size());
      output = output.subspan(piece.size());
    }
  }

  /// Overwrites the next input.size() bytes with `input`.
  void scatter_bytes(ByteView input) {
    while (!input.empty()) {
      const View piece = take_piece(input.size());
      // A direct read leaves `input` outside the cache (journal/node-speed.md).
      const ByteView upcoming = input.subspan(std::min(input.size(), kPrefetchDistance * kMaxPrefetchBytes));
      prefetch_bytes(upcoming.data(), std::min({upcoming.size(), piece.size(), kMaxPrefetchBytes}));
      std::memcpy(piece.data(), input.data(), piece.size());
      input = input.subspan(piece.size());
    }
  }

 private:
  /// Covers a symbol at MTU 1500. Symbols are scattered, so the hardware prefetcher would start late at each one.
  static constexpr std::size_t kMaxPrefetchBytes = 1536;

  std::span<const View> buffers_;
  View current_;
  std::size_t remaining_bytes_ = 0;
};

}  // namespace crossflow
