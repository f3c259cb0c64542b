// Submits each finished file of one directory tree, for as long as that directory is at the watched path.
#pragma once

#include "satellite/watch/watch_status.hpp"
#include "satellite/watch/watched_file.hpp"

namespace crossflow {

/// Fails if the directory or its index cannot be opened. Otherwise calls `on_open`, and blocks until a stop is
/// requested or the directory is removed, replaced or unmounted.
Result<> run_watch_session(const WatchSettings& settings, const WatchEnvironment& environment, WatchStatus& status,
                           const std::stop_token& stop_token, const std::function<void()>& on_open);

}  // namespace crossflow
