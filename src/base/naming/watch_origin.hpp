// Which watched directory a file came from, so that a marker can wait for the files that it covers.
#pragma once

#include <cstdint>
#include <optional>

namespace crossflow {

/// The metadata of a watch's marker. Its value names the covered file or directory, and is empty for the whole tree.
inline constexpr const char* kCoveredNameKey = "crossflow.covers";

struct WatchOrigin {
  std::uint64_t watch_id = 0;  ///< Identifies the tenant and the directory. 0 if no watch has submitted the file.
  /// The spool sequence of the file's first copy, if this copy has replaced a damaged one. Otherwise 0.
  std::int64_t first_sequence = 0;
  /// Only for a marker: the length of the prefix of its name that names the covered file or directory.
  std::optional<std::uint32_t> target_length;

  bool operator==(const WatchOrigin&) const = default;
};

}  // namespace crossflow
