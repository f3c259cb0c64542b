// All that the store's code knows of format 1, which version 0.1.0 wrote. Its attempts finish as they were started.
#pragma once

#include <string_view>

namespace crossflow::store_format_1 {

/// Format 1 differs from format 2 only in what it lacks. The upgrade excludes ground nodes that would write no history.
inline constexpr std::string_view kFormatLine = "crossflow delivery store, format 1\n";

/// Has TENANT/FILE_ID for a release in a directory store that the release log may list before its publication.
inline constexpr std::string_view kLateReleaseArea = "late-releases";

inline bool is_shared_attempt(std::string_view attempt_id) { return attempt_id.starts_with('e'); }

/// Such an attempt has a staged manifest without a checksum, and no proof of its publication. On S3, it always has a
/// staging entry, and its parts have no checksums.
inline bool has_started_attempt(std::string_view attempt_id) {
  return attempt_id.starts_with('p') || is_shared_attempt(attempt_id);
}

}  // namespace crossflow::store_format_1
