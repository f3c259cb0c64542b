#include "api/common/inotify_events.hpp"

#include <sys/ioctl.h>
#include <unistd.h>

namespace crossflow {

std::optional<std::vector<InotifyEvent>> read_inotify_events(int descriptor) {
  int queued_bytes = 0;
  if (ioctl(descriptor, FIONREAD, &queued_bytes) != 0) return std::nullopt;
  std::vector<char> buffer(static_cast<std::size_t>(queued_bytes));
  const ssize_t size = buffer.empty() ? 0 : read(descriptor, buffer.data(), buffer.size());
  std::vector<InotifyEvent> events;
  for (ssize_t offset = 0; offset < size;) {
    const auto* event = reinterpret_cast<const inotify_event*>(buffer.data() + offset);
    offset += static_cast<ssize_t>(sizeof(inotify_event) + event->len);
    events.push_back({event->wd, event->mask, event->cookie, event->len == 0 ? "" : event->name});
  }
  return events;
}

}  // namespace crossflow
