// The records by which a directory store knows the segments of an upload. S3 lists an upload's parts itself.
#pragma once

#include "ground/store/store_backend.hpp"

namespace crossflow {

/// Makes all writers of a segment write the same bytes, however late one of them wakes. Returns false if `index`
/// has been claimed for another hash.
Result<bool> claim_segment(StoreBackend& backend, const Attempt& attempt, std::uint32_t index, const Digest& hash);
/// False shows that the segment is not stored.
Result<bool> has_segment_claim(StoreBackend& backend, const Attempt& attempt, std::uint64_t index);

/// Records that `segment` is durable. The marker itself becomes durable with the attempt's next claim or decision.
Result<> create_segment_marker(StoreBackend& backend, const Attempt& attempt, std::uint32_t index,
                               const ContentRange& segment);
Result<bool> has_segment_marker(StoreBackend& backend, const Attempt& attempt, std::uint32_t index,
                                const ContentRange& segment);
/// Returns the markers among the names in an attempt's progress directory.
StoredSegments parse_segment_markers(std::span<const std::string> progress_names);

}  // namespace crossflow
