#include "transfer/source/payload_handler.hpp"

#include "base/crypto/sha256.hpp"
#include "base/wire/symbol_batch.hpp"
#include "transfer/source/content_copier.hpp"

namespace crossflow {
namespace {

class SpooledPayloadHandler final : public PayloadHandler {
 public:
  [[nodiscard]] std::unique_ptr<ContentCopier> make_copier(const CopyRequest& request) const override {
    return make_hashing_copier(request);
  }

  Result<> verify_range(Spool& spool, const SpoolHandle& handle, std::uint64_t offset, std::uint64_t length,
                        const Digest& expected_hash) const override {
    // An unaligned read would allocate a buffer that its thread keeps, beyond the upload's reservation.
    constexpr std::uint64_t kChunkBytes = 1 << 20;
    const AlignedBuffer buffer(std::min(length, kChunkBytes));
    Sha256 hash;
    for (std::uint64_t chunk_offset = 0; chunk_offset < length; chunk_offset += kChunkBytes) {
      const MutableByteView chunk = buffer.get_bytes().first(std::min(kChunkBytes, length - chunk_offset));
      RETURN_IF_ERROR(spool.read_content(handle, offset + chunk_offset, {&chunk, 1}));
      hash.update(chunk);
    }
    if (hash.finish() == expected_hash) return {};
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
