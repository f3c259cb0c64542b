// Reads the queue of an inotify instance.
#pragma once

#include <sys/inotify.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace crossflow {

struct InotifyEvent {
  int watch;
  std::uint32_t mask;
  std::uint32_t cookie;
  std::string name;  ///< Empty for an event of the watched directory itself.
};

/// Returns all events that were queued before the call, or nullopt after a failure.
std::optional<std::vector<InotifyEvent>> read_inotify_events(int descriptor);

}  // namespace crossflow
