#include "ground/store/content_handler.hpp"

#include <isa-l/crc64.h>

#include "base/file_system/buffer_cursor.hpp"
#include "base/file_system/file_hash.hpp"

namespace crossflow {
namespace {

class DefaultContentHandler final : public ContentHandler {
 public:
  [[nodiscard]] Result<> validate_size(ContentPieces content, std::uint64_t size) const override {
    const std::uint64_t actual_size = BufferCursor(content).get_remaining_bytes();
    if (actual_size == size) return {};
    return make_error(ErrorCode::InvalidArgument, "the content has {} bytes, expected {}", actual_size, size);
  }

  [[nodiscard]] Result<> write_file(File& file, ContentPieces content, std::uint64_t /*size*/) const override {
    return file.write_vectored(0, content);
  }

  [[nodiscard]] Result<bool> verify_range(File& file, const ContentRange& range) const override {
    if (!range.checksum) {
      ASSIGN_OR_RETURN(const Digest sha256, compute_file_sha256(file, range.offset, range.size));
      return sha256 == range.sha256;
    }
    constexpr std::uint64_t kChunkBytes = 2 << 20;
    // A new buffer would cost a page fault for each of its pages.
    thread_local const AlignedBuffer buffer(kChunkBytes, AlignedBuffer::PageSize::Huge);
    std::uint64_t checksum = 0;
    for (std::uint64_t offset = 0; offset < range.size; offset += kChunkBytes) {
      const MutableByteView chunk = buffer.get_bytes().first(std::min(kChunkBytes, range.size - offset));
      RETURN_IF_ERROR(file.read_bytes(range.offset + offset, chunk));
      checksum = crc64_ecma_refl(checksum, chunk.data(), chunk.size());
    }
    return checksum == range.checksum;
  }
};

}  // namespace

const ContentHandler& get_default_content_handler() {
  static const DefaultContentHandler kHandler;
  return kHandler;
}

std::uint64_t compute_content_checksum(ContentPieces content) {
  std::uint64_t checksum = 0;
  for (BufferCursor cursor(content); cursor.get_remaining_bytes() > 0;) {
    const ByteView piece = cursor.take_piece(SIZE_MAX);  // The cursor prefetches the next symbols.
    checksum = crc64_ecma_refl(checksum, piece.data(), piece.size());
  }
  return checksum;
}

}  // namespace crossflow
