// One [[watch]] entry of the configuration (docs/configuration.md).
#pragma once

#include <string>
#include <vector>

#include "base/core/error.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {

/// How a producer shows that a file is finished. A file with a known writer is unfinished in every mode.
enum class CompletionMode : std::uint8_t {
  Observed,  ///< The running node sees it rename the file, or it creates a marker.
  Close,     ///< It closes the file and leaves it unchanged for settle_time.
  Rename,    ///< It gives a file a name that is not ignored only once the file is finished.
  Marker     ///< It creates a marker afterwards (satellite/watch/entry_rules.hpp).
};

inline constexpr std::string_view kCompletionModeNames[] = {"observed", "close", "rename", "marker"};

struct WatchSettings {
  std::string directory;
  std::string tenant;
  Priority priority = Priority::Normal;
  bool removes_files = false;
  CompletionMode completion = CompletionMode::Observed;
  std::string marker = ".done";
  Duration settle_time = 30s;
  Duration rescan_interval = 5min;
  /// The last pattern that matches decides, and a leading '!' makes an exception. Those here are Zarr's metadata.
  std::vector<std::string> ignore_patterns = {".*",       "*.tmp",    "*.part",   "*.partial",  "*~",
                                              "!.zarray", "!.zattrs", "!.zgroup", "!.zmetadata"};

  [[nodiscard]] bool accepts_markers() const {
    return completion == CompletionMode::Observed || completion == CompletionMode::Marker;
  }

  /// A failure stops only the watch, because a satellite that does not start cannot be reached.
  [[nodiscard]] Result<> check_ignore_patterns() const {
    for (const std::string& pattern : ignore_patterns) {
      if (pattern.find('/') == std::string::npos) continue;
      return make_error(ErrorCode::InvalidArgument,
                        "the ignore pattern {:?} has a slash, but is compared with one name at a time", pattern);
    }
    return {};
  }
};

}  // namespace crossflow
