#include "transfer/source/content_copier.hpp"

#include "base/core/parallel_loop.hpp"
#include "base/crypto/sha256.hpp"
#include "base/naming/delivery_key.hpp"

namespace crossflow {
namespace {

/// The spool writes an aligned buffer of this size directly, without another copy.
constexpr std::uint64_t kChunkBytes = 1 << 20;
/// Takes about 2 ms to hash, so that waking the threads costs little.
constexpr std::uint64_t kPipelinedChunkBytes = 4 << 20;

/// Each round hashes and writes one chunk, and reads the next. With threads, these stages overlap.
class HashingCopier final : public ContentCopier {
 public:
  explicit HashingCopier(const CopyRequest& request)
      : request_(request),
        max_size_(request.size.value_or(request.segment_bytes * kMaxStoredSegmentCount)),
        is_pipelined_(request.may_use_threads && request.size > 2 * kPipelinedChunkBytes),
        threads_(is_pipelined_ ? kStageCount : 1),
        manifest_{.segmentation = {0, request.segment_bytes}},
        memory_(is_pipelined_ ? AlignedBuffer(2 * kPipelinedChunkBytes, AlignedBuffer::PageSize::Huge)
                              : AlignedBuffer(std::min(kChunkBytes, max_size_ + 1))) {
    const MutableByteView bytes = memory_.get_bytes();
    const std::size_t chunk_bytes = is_pipelined_ ? kPipelinedChunkBytes : bytes.size();
    buffers_ = {bytes.first(chunk_bytes), bytes.last(chunk_bytes)};
  }

  Result<bool> copy_segment() override {
    auto& [size, segment_bytes] = manifest_.segmentation;
    if (size == 0) RETURN_IF_ERROR(read_next_chunk());
    do {
      RETURN_IF_ERROR(run_round());
    } while (!next_chunk_.empty() && size % segment_bytes != 0);
    const bool has_more = !next_chunk_.empty();
    if (has_more || size > segment_bytes) manifest_.segment_hashes.push_back(segment_hash_.finish());
    if (has_more) {
      if (segment_bytes % Sha256::kBlockBytes == 0)
        manifest_.chaining_values.push_back(content_hash_.get_chaining_value().value());
      return true;
    }
    if (request_.size && size != *request_.size) {
      return make_error(ErrorCode::InvalidArgument, "the contents have {} bytes, but the declared size is {}", size,
                        *request_.size);
    }
    manifest_.content_hash = content_hash_.finish();
    return false;
  }

  [[nodiscard]] const Manifest& get_manifest() const override { return manifest_; }

 private:
  /// The read is last, because without threads it reuses the chunk's buffer.
  enum Stage : std::uint8_t { Hash, Write, Read };
  static constexpr std::size_t kStageCount = Read + 1;

  Result<> run_round() {
    const ByteView chunk = next_chunk_;
    manifest_.segmentation.file_size += chunk.size();
    Result<> written;
    Result<> read;
    threads_.run_tasks(kStageCount, [&](std::size_t stage, std::size_t /*worker_index*/) {
      if (stage == Hash) hash_chunk(chunk);
      if (stage == Write && request_.writer != nullptr) written = request_.writer->append_bytes(chunk);
      if (stage == Read) read = read_next_chunk();
    });
    return written ? read : written;
  }

  /// In the first segment, both hashes are equal.
  void hash_chunk(ByteView chunk) {
    const auto [size, segment_bytes] = manifest_.segmentation;
    if (size > segment_bytes) return Sha256::update_pair(content_hash_, segment_hash_, chunk);
    content_hash_.update(chunk);
    segment_hash_ = content_hash_;
  }

  /// A chunk ends at or before the end of its segment, and is empty only at the end of the contents.
  Result<> read_next_chunk() {
    const auto [offset, segment_bytes] = manifest_.segmentation;
    std::swap(buffers_[0], buffers_[1]);
    const MutableByteView buffer =
        buffers_[0].first(std::min(buffers_[0].size(), segment_bytes - offset % segment_bytes));
    std::size_t size = 0;
    while (size < buffer.size() && !is_at_end_) {
      ASSIGN_OR_RETURN(const std::size_t count, request_.contents.read_bytes(buffer.subspan(size)));
      size += count;
      is_at_end_ = count == 0;
    }
    next_chunk_ = buffer.first(size);
    if (offset + size <= max_size_) return {};
    return make_error(ErrorCode::InvalidArgument, "the contents exceed {} bytes, which is {}", max_size_,
                      request_.size ? "the declared size" : "the limit for a file without a declared size");
  }

  const CopyRequest request_;
  const std::uint64_t max_size_;
  const bool is_pipelined_;
  ParallelLoop threads_;
  Manifest manifest_;
  Sha256 content_hash_;
  Sha256 segment_hash_;
  AlignedBuffer memory_;
  std::array<MutableByteView, 2> buffers_;
  ByteView next_chunk_;
  bool is_at_end_ = false;
};

}  // namespace

std::unique_ptr<ContentCopier> make_hashing_copier(const CopyRequest& request) {
  return std::make_unique<HashingCopier>(request);
}

}  // namespace crossflow
