#include "satellite/watch/tree_monitor.hpp"

#include "api/common/inotify_events.hpp"
#include "satellite/watch/entry_rules.hpp"

namespace crossflow {

Result<TreeMonitor> TreeMonitor::open(std::string root) {
  if (eaccess((root + '/').c_str(), R_OK | X_OK) != 0) return make_errno_error(ErrorCode::Io, "cannot watch {}", root);
  FileDescriptor descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!descriptor) return make_errno_error(ErrorCode::Io, "cannot watch {} (see fs.inotify.max_user_instances)", root);
  return TreeMonitor(std::move(root), std::move(descriptor));
}

bool TreeMonitor::has_root_at(const std::string& path) const {
  return root_identity_ && find_file_identity(path) == root_identity_ && find_file_identity(root_) == root_identity_;
}

Result<bool> TreeMonitor::add_directory(const std::string& name, const std::string& path) {
  constexpr std::uint32_t kMask =
      IN_CREATE | IN_CLOSE_WRITE | IN_ATTRIB | IN_MOVE | IN_DELETE | IN_ONLYDIR | IN_EXCL_UNLINK;
  const int watch = inotify_add_watch(descriptor_.get(), path.c_str(), kMask);
  if (watch >= 0) return directories_.insert_or_assign(watch, name).second;
  return make_errno_error(ErrorCode::Io, "only scans find new files here (see fs.inotify.max_user_watches)");
}

std::optional<TreeMonitor::Changes> TreeMonitor::read_changes() {
  const std::optional<std::vector<InotifyEvent>> events = read_inotify_events(descriptor_.get());
  if (!events) return std::nullopt;
  Changes changes;
  bool is_complete = true;
  for (const InotifyEvent& event : *events) {
    if ((event.mask & (IN_Q_OVERFLOW | IN_UNMOUNT)) != 0) is_complete = false;
    const auto directory = directories_.find(event.watch);
    if (directory == directories_.end()) continue;
    if ((event.mask & IN_IGNORED) != 0) {
      if (directory->second.empty()) root_identity_.reset();
      directories_.erase(directory);
    } else if (!event.name.empty()) {
      const std::string name = directory->second.empty() ? event.name : directory->second + '/' + event.name;
      changes[name] |= event.mask;
      if (event.mask != (IN_MOVED_FROM | IN_ISDIR)) continue;
      // If the directory is still in the tree, the scan of its new name adds it again.
      std::erase_if(directories_, [&](const auto& entry) {
        return is_within(entry.second, name) && inotify_rm_watch(descriptor_.get(), entry.first) == 0;
      });
    }
  }
  return is_complete ? std::optional(std::move(changes)) : std::nullopt;
}

}  // namespace crossflow
