#include "daemon/watch/tree_monitor.hpp"

#include <fnmatch.h>
#include <sys/inotify.h>

#include <algorithm>
#include <filesystem>

#include "storage/naming/names.hpp"

namespace crossflow {
namespace {

constexpr std::uint32_t kWatchMask =
    IN_CREATE | IN_MODIFY | IN_CLOSE_WRITE | IN_ATTRIB | IN_MOVE | IN_DELETE | IN_ONLYDIR | IN_EXCL_UNLINK;

TreeObserver::Change get_change(std::uint32_t mask) {
  using enum TreeObserver::Change;
  if ((mask & (IN_DELETE | IN_MOVED_FROM)) != 0) return Removed;
  if ((mask & (IN_CLOSE_WRITE | IN_MOVED_TO)) != 0) return Closed;
  return (mask & IN_MODIFY) != 0 ? Written : Found;
}

}  // namespace

Result<TreeMonitor> TreeMonitor::open(std::string root, std::vector<std::string> ignore_patterns) {
  FileDescriptor descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!descriptor) return make_errno_error(ErrorCode::Io, "cannot watch {} (see fs.inotify.max_user_instances)", root);
  return TreeMonitor(std::move(root), std::move(ignore_patterns), std::move(descriptor));
}

TreeMonitor::TreeMonitor(std::string root, std::vector<std::string> ignore_patterns, FileDescriptor descriptor)
    : root_(std::move(root)), ignore_patterns_(std::move(ignore_patterns)), descriptor_(std::move(descriptor)) {}

bool TreeMonitor::scan_directory(const std::string& prefix, TreeObserver& observer) {
  if (static_cast<std::size_t>(std::ranges::count(prefix, '/')) >= kMaxFileNameDepth) {
    observer.on_directory_error(
        prefix, {ErrorCode::InvalidArgument, fmt::format("a name has at most {} components", kMaxFileNameDepth)});
    return true;
  }
  // The watch precedes the listing, so that no entry is missed by both.
  const std::string path = root_ + '/' + prefix;
  if (const int watch = inotify_add_watch(descriptor_.get(), path.c_str(), kWatchMask); watch >= 0) {
    watched_prefixes_[watch] = prefix;
  } else if (errno == ENOSPC) {
    observer.on_directory_error(
        prefix, {ErrorCode::NoSpace, "only scans find new files here; raise fs.inotify.max_user_watches"});
  }
  bool is_complete = true;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    const std::string entry_name = entry->path().filename();
    if (is_ignored(entry_name.c_str())) continue;
    if (std::error_code type_error; !entry->is_symlink(type_error) && entry->is_directory(type_error)) {
      is_complete &= scan_directory(prefix + entry_name + '/', observer);
    } else {
      observer.on_entry(prefix + entry_name, TreeObserver::Change::Found);
    }
  }
  if (error && (prefix.empty() || error != std::errc::no_such_file_or_directory)) {
    observer.on_directory_error(prefix, {ErrorCode::Io, fmt::format("cannot read the directory: {}", error.message())});
  }
  return is_complete && !error;
}

bool TreeMonitor::read_changes(TreeObserver& observer) {
  alignas(inotify_event) char buffer[64 << 10];
  const ssize_t size = read(descriptor_.get(), buffer, sizeof(buffer));
  bool is_complete = true;
  for (ssize_t offset = 0; offset < size;) {
    const auto* event = reinterpret_cast<const inotify_event*>(buffer + offset);
    offset += static_cast<ssize_t>(sizeof(inotify_event) + event->len);
    if ((event->mask & IN_Q_OVERFLOW) != 0) is_complete = false;
    if ((event->mask & IN_IGNORED) != 0) watched_prefixes_.erase(event->wd);
    if (event->len > 0 && !is_ignored(event->name)) handle_event(event->wd, event->mask, event->name, observer);
  }
  return is_complete;
}

void TreeMonitor::handle_event(int watch, std::uint32_t mask, const char* entry_name, TreeObserver& observer) {
  const auto prefix = watched_prefixes_.find(watch);
  if (prefix == watched_prefixes_.end()) return;
  const std::string name = prefix->second + entry_name;
  if ((mask & IN_ISDIR) == 0) {
    observer.on_entry(name, get_change(mask));
  } else if ((mask & IN_MOVED_FROM) != 0) {
    const std::string moved_prefix = name + '/';
    for (const auto& [other_watch, other_prefix] : watched_prefixes_) {
      if (other_prefix.starts_with(moved_prefix)) inotify_rm_watch(descriptor_.get(), other_watch);
    }
  } else if ((mask & IN_DELETE) == 0) {
    scan_directory(name + '/', observer);
  }
}

bool TreeMonitor::is_ignored(const char* entry_name) const {
  return std::ranges::any_of(ignore_patterns_, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), entry_name, FNM_CASEFOLD) == 0;
  });
}

}  // namespace crossflow
