// The source's side of `simulate --no-payload`.
#pragma once

#include <mutex>
#include <unordered_map>

#include "base/wire/symbol.hpp"
#include "transfer/source/payload_handler.hpp"

namespace crossflow {

/// Files have a size and no bytes. The ground still needs the prefix of each stream, and takes it from here once
/// it has decoded the symbol that would hold it. The packets are then the same as with payload.
class OmittedPayload final : private PayloadHandler {
 public:
  /// Returns this object's handler, or the product's if `format` has payload.
  [[nodiscard]] const PayloadHandler& select_handler(const SymbolFormat& format) const;
  /// Thread-safe. The view is valid for the life of this object.
  [[nodiscard]] ByteView get_prefix(std::uint64_t stream_id) const;

 private:
  [[nodiscard]] std::unique_ptr<ContentCopier> make_copier(const CopyRequest& request) const override;
  Result<> verify_range(Spool& /*spool*/, const SpoolHandle& /*handle*/, std::uint64_t /*offset*/,
                        std::uint64_t /*length*/, const Digest& /*expected_hash*/) const override {
    return {};
  }
  [[nodiscard]] std::size_t limit_read_ahead(std::size_t /*symbol_count*/) const override { return 0; }
  [[nodiscard]] bool is_batch_loaded(const SymbolBatch& /*batch*/) const override { return true; }
  void record_prefix(std::uint64_t stream_id, ByteView prefix) const override;

  mutable std::mutex mutex_;
  mutable std::unordered_map<std::uint64_t, Bytes> prefixes_;
};

}  // namespace crossflow
