// Everything that a source does with the bytes of a file. The simulator substitutes a handler that omits them.
#pragma once

#include "base/core/content_reader.hpp"
#include "satellite/spool/spool.hpp"

namespace crossflow {

class ContentCopier;
struct CopyRequest;
struct SymbolBatch;

/// Thread-safe.
class PayloadHandler {
 public:
  virtual ~PayloadHandler() = default;

  [[nodiscard]] virtual std::unique_ptr<ContentCopier> make_copier(const CopyRequest& request) const = 0;
  /// Fails with Corrupt unless the `length` spooled bytes at `offset` have `expected_hash`.
  virtual Result<> verify_range(Spool& spool, const SpoolHandle& handle, std::uint64_t offset, std::uint64_t length,
                                const Digest& expected_hash) const = 0;
  /// Returns how many of a file's next `symbol_count` symbols must be read from the spool.
  [[nodiscard]] virtual std::size_t limit_read_ahead(std::size_t symbol_count) const = 0;
  [[nodiscard]] virtual bool is_batch_loaded(const SymbolBatch& batch) const = 0;
  /// Receives the header and the manifest of each new stream, which are also its first bytes.
  virtual void record_prefix(std::uint64_t /*stream_id*/, ByteView /*prefix*/) const {}
};

/// Returns the handler that hashes, stores and sends every byte.
const PayloadHandler& get_spooled_payload_handler();

}  // namespace crossflow
