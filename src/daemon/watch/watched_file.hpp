// Submits one file of a watched directory.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <stop_token>

#include "api/api_types.hpp"
#include "daemon/watch/watch_settings.hpp"
#include "transfer/source/intake.hpp"

namespace crossflow {

struct WatchEnvironment {
  std::string node_name;
  std::string index_directory;
  /// Blocking and thread-safe.
  std::function<Result<SubmitResponse>(const SubmitRequest&, ContentReader&)> submit_file;
};

struct WatchedFile {
  std::string name;    ///< Relative to the watched directory.
  Digest fingerprint;  ///< From when the file was found to be unchanged.
  /// Applies if the kernel does not say whether the file is open for writing.
  bool has_presumed_writer = false;
};

/// Changes with every change to the file or its attributes.
Digest compute_fingerprint(std::string_view name, const struct stat& status);

/// Blocks. Fails with Unavailable if the file is not finished or a stop is requested.
Result<> submit_watched_file(const WatchSettings& settings, const WatchEnvironment& environment,
                             const WatchedFile& file, const std::stop_token& stop_token);

}  // namespace crossflow
