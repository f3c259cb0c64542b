// One [[watch]] entry of the configuration (docs/configuration.md).
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "api/common/trusted_path.hpp"
#include "base/core/error.hpp"
#include "transfer/format/transfer_types.hpp"

namespace crossflow {

/// How a producer states that a file is finished (satellite/watch/completion_rules.hpp).
enum class CompletionMode : std::uint8_t {
  Unset,     ///< As Checksum, with a fault. The name is that of the default up to 0.3.0.
  Checksum,  ///< It writes a marker with the file's SHA-256.
  Rename,    ///< It gives a file a name that is not ignored only once the file is finished.
  Marker,    ///< It creates a marker afterwards.
  Close      ///< It closes the file, and leaves it unchanged for settle_time.
};

inline constexpr std::string_view kCompletionModeNames[] = {"observed", "checksum", "rename", "marker", "close"};

struct WatchSettings {
  std::string directory;
  std::string tenant;
  Priority priority = Priority::Normal;
  RemovalTerms removal;
  bool removes_files = false;
  CompletionMode completion = CompletionMode::Unset;
  std::string marker = ".done";
  Duration settle_time = 30s;
  Duration rescan_interval = 5min;
  /// The last pattern that matches decides, and a leading '!' makes an exception. Those here are Zarr's metadata.
  std::vector<std::string> ignore_patterns = {".*",       "*.tmp",    "*.part",   "*.partial",  "*~",
                                              "!.zarray", "!.zattrs", "!.zgroup", "!.zmetadata"};
  std::string sidecar_suffix;  ///< Unless it is empty, each file needs a sidecar (satellite/watch/sidecar.hpp).
  std::string allowed_root;    ///< For a watch that a command can set: its entry of operations.watch_directories.

  /// Returns the canonical path. No symbolic link below `allowed_root` is followed, whoever owns it.
  [[nodiscard]] Result<std::string> resolve_directory() const {
    ASSIGN_OR_RETURN(std::string resolved, resolve_trusted_links(directory));
    if (allowed_root.empty()) return resolved;
    ASSIGN_OR_RETURN(const std::filesystem::path root, resolve_trusted_links(allowed_root));
    if (std::filesystem::path(resolved).lexically_relative(root) ==
        std::filesystem::path(directory).lexically_relative(allowed_root).lexically_normal())
      return resolved;
    return make_error(ErrorCode::InvalidArgument, "{} passes a symbolic link below {}", directory, allowed_root);
  }

  [[nodiscard]] bool needs_checksums() const {
    return completion == CompletionMode::Unset || completion == CompletionMode::Checksum;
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

  /// A failure is a fault of the running watch.
  [[nodiscard]] Result<> check_completion() const {
    if (completion != CompletionMode::Unset) return {};
    return make_error(ErrorCode::InvalidArgument,
                      "set the key completion of {} to checksum, rename, marker or close, or run 'crossflow fleet set "
                      "NODE watch_completion=MODE'; until then it takes only files with a checksum marker",
                      directory);
  }
};

}  // namespace crossflow
