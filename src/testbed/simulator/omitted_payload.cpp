#include "testbed/simulator/omitted_payload.hpp"

#include "transfer/format/manifest.hpp"

namespace crossflow {

const PayloadHandler& OmittedPayload::select_handler(const SymbolFormat& format) const {
  if (format.has_payload) return get_spooled_payload_handler();
  return *this;
}

ByteView OmittedPayload::get_prefix(std::uint64_t stream_id) const {
  const std::scoped_lock lock(mutex_);
  return prefixes_.at(stream_id);
}

Result<Manifest> OmittedPayload::copy_contents(ContentReader& /*contents*/, std::optional<std::uint64_t> size,
                                               std::uint64_t segment_bytes, SpoolWriter* writer) const {
  if (!size) return make_error(ErrorCode::InvalidArgument, "size is required when files have no payload");
  if (writer != nullptr) RETURN_IF_ERROR(writer->append_zeros(*size));
  return Manifest{.segmentation = {*size, segment_bytes}};
}

void OmittedPayload::record_prefix(std::uint64_t stream_id, ByteView prefix) const {
  const std::scoped_lock lock(mutex_);
  prefixes_.try_emplace(stream_id, prefix.begin(), prefix.end());
}

}  // namespace crossflow
