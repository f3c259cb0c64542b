// The ground's content operations for `simulate --no-payload`.
#pragma once

#include "base/file_system/file_system.hpp"
#include "ground/store/content_handler.hpp"

namespace crossflow {

/// Content has no pieces, matches every hash, and is stored as a hole.
class OmittedContentHandler final : public ContentHandler {
 public:
  [[nodiscard]] bool has_payload() const override { return false; }
  [[nodiscard]] Result<> validate_size(ContentPieces /*content*/, std::uint64_t /*size*/) const override { return {}; }
  [[nodiscard]] Result<> write_file(File& file, ContentPieces /*content*/, std::uint64_t size) const override {
    return file.set_size(size);
  }
  [[nodiscard]] Result<bool> verify_range(File& /*file*/, const ContentRange& /*range*/) const override { return true; }
};

inline const ContentHandler& select_content_handler(bool has_payload) {
  static const OmittedContentHandler kOmittedContentHandler;
  if (has_payload) return get_default_content_handler();
  return kOmittedContentHandler;
}

}  // namespace crossflow
