// Lets the node that commits a file finish its SHA-256 without reading the segments again (journal/byte-cost.md).
#pragma once

#include <map>

#include "base/crypto/sha256.hpp"
#include "ground/store/content_handler.hpp"

namespace crossflow {

/// Covers everything but the chaining value that a step's output depends on.
inline Digest compute_segment_id(const Digest& segment_hash, std::uint64_t offset, std::uint64_t file_size) {
  return compute_sha256(as_byte_view(fmt::format("{}/{}/{}", to_hex(segment_hash), offset, file_size)));
}

/// The steps that ground nodes have computed for one file. A step is a fact about the bytes with a given SHA-256, so it
/// cannot become stale, and losing it only costs a read.
struct FileHashSteps {
  /// If the step from `hash` over `segment` is known, returns its output.
  [[nodiscard]] std::optional<Digest> find_output(const Sha256& hash, const ContentRange& segment) const {
    auto [position, end] = steps.equal_range(compute_segment_id(segment.sha256, segment.offset, file_size));
    for (; position != end; ++position) {
      if (position->second.input == hash.get_chaining_value()) return position->second.output;
    }
    return std::nullopt;
  }

  std::uint64_t file_size = 0;
  std::multimap<Digest, HashStep> steps;  ///< By segment ID.
};

}  // namespace crossflow
