#include "transfer/source/payload_handler.hpp"

#include "storage/file_system/file_hash.hpp"
#include "transfer/source/content_copier.hpp"
#include "wire/symbol_batch.hpp"

namespace crossflow {
namespace {

class SpooledPayloadHandler final : public PayloadHandler {
 public:
  [[nodiscard]] std::unique_ptr<ContentCopier> make_copier(const CopyRequest& request) const override {
    return make_hashing_copier(request);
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
