#include "daemon/watch/tree_monitor.hpp"

#include <sys/inotify.h>
#include <sys/ioctl.h>

#include "api/file_reader.hpp"
#include "api/trusted_path.hpp"
#include "storage/naming/names.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kWatchMask =
    IN_CREATE | IN_MODIFY | IN_CLOSE_WRITE | IN_ATTRIB | IN_MOVE | IN_DELETE | IN_ONLYDIR | IN_EXCL_UNLINK;
/// Writes in an ignored directory must not fill the queue. IN_MASK_ADD keeps the mask of a directory of the tree.
constexpr std::uint32_t kIgnoredWatchMask = IN_MOVED_FROM | IN_ONLYDIR | IN_MASK_ADD;
/// The two events of a rename can be interleaved with those of one concurrent rename for each core.
constexpr std::size_t kMaxRenameSources = 256;

TreeObserver::Change get_change(std::uint32_t mask) {
  using enum TreeObserver::Change;
  if ((mask & (IN_DELETE | IN_MOVED_FROM)) != 0) return Removed;
  if ((mask & IN_CREATE) != 0) return Created;
  if ((mask & IN_CLOSE_WRITE) != 0) return Closed;
  return (mask & IN_MODIFY) != 0 ? Written : Touched;
}

}  // namespace

Result<TreeMonitor> TreeMonitor::open(std::string root, NameFilter is_ignored) {
  if (eaccess((root + '/').c_str(), R_OK | X_OK) != 0) return make_errno_error(ErrorCode::Io, "cannot watch {}", root);
  FileDescriptor descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!descriptor) return make_errno_error(ErrorCode::Io, "cannot watch {} (see fs.inotify.max_user_instances)", root);
  return TreeMonitor(std::move(root), std::move(is_ignored), std::move(descriptor));
}

TreeMonitor::TreeMonitor(std::string root, NameFilter is_ignored, FileDescriptor descriptor)
    : root_(std::move(root)),
      is_ignored_(std::move(is_ignored)),
      descriptor_(std::move(descriptor)),
      root_identity_(find_file_identity(root_)) {}

bool TreeMonitor::has_root_at(const std::string& path) const {
  return root_identity_ && find_file_identity(path) == root_identity_ && find_file_identity(root_) == root_identity_;
}

bool TreeMonitor::scan_entry(const std::string& name, TreeObserver& observer) {
  std::error_code error;
  if (name.empty() || (fs::is_directory(fs::symlink_status(root_ + '/' + name, error)) && !is_ignored_(name)))
    return scan_directory(name, observer);
  observer.on_entry(name, TreeObserver::Change::Found);
  return true;
}

bool TreeMonitor::scan_directory(const std::string& name, TreeObserver& observer, const std::string* previous_name) {
  const std::string prefix = name.empty() ? "" : name + '/';
  if (static_cast<std::size_t>(std::ranges::count(prefix, '/')) >= kMaxFileNameDepth) {
    observer.on_directory(name,
                          make_error(ErrorCode::InvalidArgument, "a name has at most {} components", kMaxFileNameDepth),
                          /*is_new_and_empty=*/false);
    return true;
  }
  // A symbolic link can have replaced the directory or an ancestor since its event.
  const Result<FileDescriptor> directory = open_canonical_directory(root_ + '/' + name);
  if (!directory) {
    const bool is_absent = directory.error().code == ErrorCode::NotFound;
    observer.on_directory(name, is_absent ? Result<>() : tl::make_unexpected(directory.error()),
                          /*is_new_and_empty=*/false);
    return false;
  }
  // The watch precedes the listing, so that no entry is missed by both.
  const std::string path = get_descriptor_path(directory->get());
  Result<> result;
  bool is_new_and_empty = false;
  if (const int watch = inotify_add_watch(descriptor_.get(), path.c_str(), kWatchMask); watch >= 0) {
    is_new_and_empty = directories_.insert_or_assign(watch, WatchedDirectory{prefix}).second;
  } else if (errno == ENOSPC) {
    result = make_error(ErrorCode::NoSpace, "only scans find new files here; raise fs.inotify.max_user_watches");
  }
  bool is_complete = true;
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    is_new_and_empty = false;
    const std::string entry_name = prefix + entry->path().filename().string();
    std::error_code type_error;
    const bool is_directory = !entry->is_symlink(type_error) && entry->is_directory(type_error);
    const bool is_ignored = is_directory && is_ignored_(entry_name);
    if (is_ignored) watch_ignored_directory(entry_name);
    if (is_directory && !is_ignored) {
      is_complete &= scan_directory(entry_name, observer, previous_name);
    } else if (previous_name != nullptr) {
      observer.on_renamed_entry(entry_name, *previous_name, /*is_ancestor_renamed=*/true);
    } else {
      observer.on_entry(entry_name, TreeObserver::Change::Found);
    }
  }
  if (error && error != std::errc::no_such_file_or_directory)
    result = make_error(ErrorCode::Io, "cannot read the directory: {}", error.message());
  observer.on_directory(name, result, is_new_and_empty);
  return is_complete && !error;
}

/// After a failure, a rename from this directory looks like one from outside the tree.
void TreeMonitor::watch_ignored_directory(const std::string& name) {
  const Result<FileDescriptor> directory = open_canonical_directory(root_ + '/' + name);
  if (!directory) return;
  const int watch =
      inotify_add_watch(descriptor_.get(), get_descriptor_path(directory->get()).c_str(), kIgnoredWatchMask);
  // A bind mount can show a directory of the tree under an ignored name too.
  if (watch >= 0) directories_.try_emplace(watch, WatchedDirectory{name + '/', true});
}

void TreeMonitor::add_rename_source(std::uint32_t cookie, const std::string& name) {
  if (rename_sources_.size() == kMaxRenameSources) rename_sources_.erase(rename_sources_.begin());
  rename_sources_[cookie] = name;
}

bool TreeMonitor::read_changes(TreeObserver& observer) {
  if (read_queued_events(observer)) return true;
  // The kernel reports no further gap while its overflow event is queued, so the events behind it can have gaps too.
  read_queued_events(observer);
  return false;
}

bool TreeMonitor::read_queued_events(TreeObserver& observer) {
  int queued_bytes = 0;
  if (ioctl(descriptor_.get(), FIONREAD, &queued_bytes) != 0) return false;
  if (queued_bytes == 0) return true;
  std::vector<char> buffer(static_cast<std::size_t>(queued_bytes));
  const ssize_t size = read(descriptor_.get(), buffer.data(), buffer.size());
  bool is_complete = true;
  for (ssize_t offset = 0; offset < size;) {
    const auto* event = reinterpret_cast<const inotify_event*>(buffer.data() + offset);
    offset += static_cast<ssize_t>(sizeof(inotify_event) + event->len);
    const auto directory = directories_.find(event->wd);
    const bool is_ignored = directory != directories_.end() && directory->second.is_ignored;
    if ((event->mask & (IN_Q_OVERFLOW | IN_UNMOUNT)) != 0 && !is_ignored) is_complete = false;
    if (directory == directories_.end()) continue;
    if ((event->mask & IN_IGNORED) != 0) {
      if (directory->second.prefix.empty()) root_identity_.reset();
      directories_.erase(directory);
      continue;
    }
    if (event->len == 0) continue;
    const std::string name = directory->second.prefix + event->name;
    if (!is_ignored) {
      handle_event(name, event->mask, event->cookie, observer);
    } else if ((event->mask & (IN_MOVED_FROM | IN_ISDIR)) == IN_MOVED_FROM) {
      add_rename_source(event->cookie, name);
    }
  }
  return is_complete;
}

void TreeMonitor::handle_event(const std::string& name, std::uint32_t mask, std::uint32_t cookie,
                               TreeObserver& observer) {
  const bool is_directory = (mask & IN_ISDIR) != 0 && !is_ignored_(name);
  if ((mask & IN_MOVED_FROM) != 0) add_rename_source(cookie, name);
  if ((mask & IN_MOVED_FROM) != 0 && (mask & IN_ISDIR) != 0) {
    const std::string moved_prefix = name + '/';
    for (const auto& [watch, directory] : directories_) {
      if (directory.prefix.starts_with(moved_prefix)) inotify_rm_watch(descriptor_.get(), watch);
    }
  }
  const bool is_renamed = (mask & IN_MOVED_TO) != 0;
  const std::string previous_name = is_renamed && rename_sources_.contains(cookie) ? rename_sources_[cookie] : "";
  const TreeObserver::Change change = get_change(mask);
  if ((mask & IN_ISDIR) != 0 && !is_directory && change != TreeObserver::Change::Removed) watch_ignored_directory(name);
  if (is_directory && change != TreeObserver::Change::Removed) {
    scan_directory(name, observer, is_renamed ? &previous_name : nullptr);
    if (is_renamed) observer.on_renamed_directory(name, previous_name);
  } else if (is_renamed) {
    observer.on_renamed_entry(name, previous_name, /*is_ancestor_renamed=*/false);
  } else {
    observer.on_entry(name, change);
  }
}

}  // namespace crossflow
