// How a source and the delivery store identify a file and its segments.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"
#include "storage/naming/names.hpp"

namespace crossflow {

/// S3's limits on the parts of an upload. The minimum does not apply to the last segment, or to the directory store.
inline constexpr std::uint32_t kMaxStoredSegmentCount = 10'000;
inline constexpr std::uint64_t kMinS3SegmentBytes = 5 << 20;

/// Keys all ground state, so that two files with one ID never mix.
struct DeliveryKey {
  FileKey file;
  Digest manifest_hash{};

  auto operator<=>(const DeliveryKey&) const = default;
};

}  // namespace crossflow
