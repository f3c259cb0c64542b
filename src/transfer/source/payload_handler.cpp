#include "transfer/source/payload_handler.hpp"

#include "crypto/sha256.hpp"
#include "storage/file_system/file_hash.hpp"
#include "storage/naming/delivery_key.hpp"
#include "transfer/format/manifest.hpp"
#include "wire/symbol_batch.hpp"

namespace crossflow {
namespace {

/// Small enough to stay in the L2 cache between the two hashes and the copy into the spool.
constexpr std::uint64_t kChunkBytes = 256 << 10;

/// Computes the hash of a file and of each of its segments.
class ContentHasher {
 public:
  explicit ContentHasher(std::uint64_t segment_bytes) : manifest_{.segmentation = {0, segment_bytes}} {}

  [[nodiscard]] std::uint64_t get_size() const { return manifest_.segmentation.file_size; }

  void add_bytes(ByteView bytes) {
    content_hash_.update(bytes);
    auto& [size, segment_bytes] = manifest_.segmentation;
    while (!bytes.empty()) {
      if (size > 0 && size % segment_bytes == 0) manifest_.segment_hashes.push_back(segment_hash_.finish());
      const std::size_t count = std::min<std::uint64_t>(bytes.size(), segment_bytes - size % segment_bytes);
      segment_hash_.update(bytes.first(count));
      size += count;
      bytes = bytes.subspan(count);
    }
  }
  /// Replaces add_bytes() at half the cost if the whole file is known to fit one segment.
  void add_single_segment_bytes(ByteView bytes) {
    content_hash_.update(bytes);
    manifest_.segmentation.file_size += bytes.size();
  }
  /// Returns a manifest without a name and metadata.
  Manifest finish_manifest() {
    manifest_.content_hash = content_hash_.finish();
    if (!manifest_.segment_hashes.empty()) manifest_.segment_hashes.push_back(segment_hash_.finish());
    return std::move(manifest_);
  }

 private:
  Manifest manifest_;
  Sha256 content_hash_;
  Sha256 segment_hash_;
};

class SpooledPayloadHandler final : public PayloadHandler {
 public:
  Result<Manifest> copy_contents(ContentReader& contents, std::optional<std::uint64_t> size,
                                 std::uint64_t segment_bytes, SpoolWriter* writer) const override {
    const std::uint64_t max_size = size.value_or(segment_bytes * kMaxStoredSegmentCount);
    ContentHasher hasher(segment_bytes);
    Bytes buffer(std::min(kChunkBytes, max_size + 1));
    while (true) {
      ASSIGN_OR_RETURN(const std::size_t count, contents.read_bytes(buffer));
      if (count == 0) break;
      if (hasher.get_size() + count > max_size) {
        return make_error(ErrorCode::InvalidArgument, "the contents exceed {} bytes, which is {}", max_size,
                          size ? "the declared size" : "the limit for a file without a declared size");
      }
      const ByteView chunk(buffer.data(), count);
      max_size > segment_bytes ? hasher.add_bytes(chunk) : hasher.add_single_segment_bytes(chunk);
      if (writer != nullptr) RETURN_IF_ERROR(writer->append_bytes(chunk));
    }
    if (size && hasher.get_size() != *size) {
      return make_error(ErrorCode::InvalidArgument, "the contents have {} bytes, but the declared size is {}",
                        hasher.get_size(), *size);
    }
    return hasher.finish_manifest();
  }

  Result<> verify_range(Spool& spool, const SpoolHandle& handle, std::uint64_t offset, std::uint64_t length,
                        const Digest& expected_hash) const override {
    const auto read_chunk = [&](std::uint64_t chunk_offset, MutableByteView chunk) {
      return spool.read_content(handle, offset + chunk_offset, {&chunk, 1});
    };
    ASSIGN_OR_RETURN(const Digest hash, compute_content_sha256(length, read_chunk));
    if (hash == expected_hash) return {};
    return make_error(ErrorCode::Corrupt, "the {} bytes at offset {} no longer match their SHA-256", length, offset);
  }

  [[nodiscard]] std::size_t limit_read_ahead(std::size_t symbol_count) const override { return symbol_count; }
  [[nodiscard]] bool is_batch_loaded(const SymbolBatch& batch) const override { return !batch.symbols.empty(); }
};

}  // namespace

const PayloadHandler& get_spooled_payload_handler() {
  static const SpooledPayloadHandler kHandler;
  return kHandler;
}

}  // namespace crossflow
