// Decides from the disk whether a producer has stated that a file is finished (journal/watch-by-statement.md).
#pragma once

#include "satellite/watch/checksum_markers.hpp"
#include "satellite/watch/watch_status.hpp"
#include "satellite/watch/watched_file.hpp"

namespace crossflow {

struct DeferralCause {
  EntryState state;
  std::string reason;
};

/// `status` is that of a regular file that is not ignored. A marker counts as finished, whatever its files do.
/// `records` keeps the markers that have been ahead of the clock.
tl::expected<CompletionStatement, DeferralCause> find_producer_statement(const WatchSettings& settings,
                                                                         const ChecksumMarkers& checksums,
                                                                         FingerprintIndex& records,
                                                                         const std::string& name,
                                                                         const struct stat& status);

}  // namespace crossflow
