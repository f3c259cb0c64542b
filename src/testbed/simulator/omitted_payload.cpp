#include "testbed/simulator/omitted_payload.hpp"

#include "transfer/format/manifest.hpp"

namespace crossflow {
namespace {

class OmittedPayloadHandler final : public PayloadHandler {
 public:
  Result<Manifest> copy_contents(ContentReader& /*contents*/, std::optional<std::uint64_t> size,
                                 std::uint64_t segment_bytes, SpoolWriter* writer) const override {
    if (!size) return make_error(ErrorCode::InvalidArgument, "size is required when files have no payload");
    if (writer != nullptr) RETURN_IF_ERROR(writer->append_zeros(*size));
    return Manifest{.segmentation = {*size, segment_bytes}};
  }
  Result<> verify_range(Spool& /*spool*/, const SpoolHandle& /*handle*/, std::uint64_t /*offset*/,
                        std::uint64_t /*length*/, const Digest& /*expected_hash*/) const override {
    return {};
  }
  [[nodiscard]] std::size_t limit_read_ahead(std::size_t /*symbol_count*/) const override { return 0; }
  [[nodiscard]] bool is_batch_loaded(const SymbolBatch& /*batch*/) const override { return true; }
  [[nodiscard]] ByteView get_query_prefix(ByteView prefix) const override { return prefix; }
};

}  // namespace

const PayloadHandler& select_payload_handler(const SymbolFormat& format) {
  static const OmittedPayloadHandler kOmittedPayloadHandler;
  if (format.has_payload) return get_spooled_payload_handler();
  return kOmittedPayloadHandler;
}

}  // namespace crossflow
