#include "testbed/simulator/omitted_payload.hpp"

#include "transfer/source/content_copier.hpp"

namespace crossflow {
namespace {

class SizeCopier final : public ContentCopier {
 public:
  explicit SizeCopier(const CopyRequest& request)
      : request_(request), manifest_{.segmentation = {0, request.segment_bytes}} {}

  Result<bool> copy_segment() override {
    if (!request_.size) return make_error(ErrorCode::InvalidArgument, "size is required when files have no payload");
    std::uint64_t& size = manifest_.segmentation.file_size;
    const std::uint64_t count = std::min(request_.segment_bytes, *request_.size - size);
    if (request_.writer != nullptr) RETURN_IF_ERROR(request_.writer->append_zeros(count));
    size += count;
    return size < *request_.size;
  }
  [[nodiscard]] const Manifest& get_manifest() const override { return manifest_; }

 private:
  const CopyRequest request_;
  Manifest manifest_;
};

}  // namespace

const PayloadHandler& OmittedPayload::select_handler(const SymbolFormat& format) const {
  if (format.has_payload) return get_spooled_payload_handler();
  return *this;
}

ByteView OmittedPayload::get_prefix(std::uint64_t stream_id) const {
  const std::scoped_lock lock(mutex_);
  return prefixes_.at(stream_id);
}

std::unique_ptr<ContentCopier> OmittedPayload::make_copier(const CopyRequest& request) const {
  return std::make_unique<SizeCopier>(request);
}

void OmittedPayload::record_prefix(std::uint64_t stream_id, ByteView prefix) const {
  const std::scoped_lock lock(mutex_);
  prefixes_.try_emplace(stream_id, prefix.begin(), prefix.end());
}

}  // namespace crossflow
