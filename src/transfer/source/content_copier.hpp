// Copies a client's file into the spool one segment at a time, and computes its hashes (journal/streaming-intake.md).
#pragma once

#include "base/core/content_reader.hpp"
#include "satellite/spool/spool.hpp"
#include "transfer/format/manifest.hpp"

namespace crossflow {

struct CopyRequest {
  ContentReader& contents;
  std::optional<std::uint64_t> size;
  std::uint64_t segment_bytes = 0;
  SpoolWriter* writer = nullptr;  ///< If null, the contents are only hashed.
  bool may_use_threads = false;
};

class ContentCopier {
 public:
  virtual ~ContentCopier() = default;

  /// Returns false once the contents have ended. It must not be called after that, or after an error.
  virtual Result<bool> copy_segment() = 0;
  /// Describes the segments so far, without a name and metadata. Its content_hash is set at the end.
  [[nodiscard]] virtual const Manifest& get_manifest() const = 0;
};

std::unique_ptr<ContentCopier> make_hashing_copier(const CopyRequest& request);

}  // namespace crossflow
