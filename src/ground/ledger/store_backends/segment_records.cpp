#include "ground/ledger/store_backends/segment_records.hpp"

#include "base/core/field_parser.hpp"

namespace crossflow {
namespace {

std::string get_claim_key(const Attempt& attempt, std::uint64_t index) {
  return get_progress_key(attempt, fmt::format("claim_{}", index));
}

std::string get_marker_key(const Attempt& attempt, std::uint32_t index, const ContentRange& segment) {
  CROSSFLOW_CHECK(segment.checksum);
  return get_progress_key(
      attempt, fmt::format("segment_{}_{}_{}_{}", index, to_hex(segment.sha256), segment.size, *segment.checksum));
}

}  // namespace

Result<bool> claim_segment(StoreBackend& backend, const Attempt& attempt, std::uint32_t index, const Digest& hash) {
  const std::string hash_hex = to_hex(hash);
  ASSIGN_OR_RETURN(const std::string claimed_hash_hex,
                   backend.register_record(get_claim_key(attempt, index), hash_hex));
  return claimed_hash_hex == hash_hex;
}

Result<bool> has_segment_claim(StoreBackend& backend, const Attempt& attempt, std::uint64_t index) {
  return backend.has_entry(get_claim_key(attempt, index));
}

Result<> create_segment_marker(StoreBackend& backend, const Attempt& attempt, std::uint32_t index,
                               const ContentRange& segment) {
  return ignore_error(ErrorCode::AlreadyExists, backend.create_record(get_marker_key(attempt, index, segment), ""));
}

Result<bool> has_segment_marker(StoreBackend& backend, const Attempt& attempt, std::uint32_t index,
                                const ContentRange& segment) {
  return backend.has_entry(get_marker_key(attempt, index, segment));
}

StoredSegments parse_segment_markers(std::span<const std::string> progress_names) {
  StoredSegments segments;
  for (std::string_view fields : progress_names) {
    std::uint32_t index = 0;
    if (take_field(fields, '_') != "segment" || !take_number(fields, '_', index)) continue;
    const Result<Digest> hash = parse_hex(take_field(fields, '_')).and_then(to_digest);
    if (!hash) continue;
    StoredSegment& segment = segments[index] = {.hash = *hash};
    // A marker of format 1 ends after the hash.
    if (std::uint64_t checksum = 0; take_number(fields, '_', segment.size) && take_number(fields, '_', checksum))
      segment.checksum = checksum;
  }
  return segments;
}

}  // namespace crossflow
