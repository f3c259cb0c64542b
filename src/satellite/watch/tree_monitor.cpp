#include "satellite/watch/tree_monitor.hpp"

#include <fcntl.h>

#include "api/common/file_reader.hpp"
#include "api/common/read_lease.hpp"
#include "api/common/trusted_path.hpp"
#include "base/naming/names.hpp"
#include "satellite/watch/entry_rules.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kWatchMask =
    IN_CREATE | IN_MODIFY | IN_CLOSE_WRITE | IN_ATTRIB | IN_MOVE | IN_DELETE | IN_ONLYDIR | IN_EXCL_UNLINK;
/// The two events of a rename can be interleaved with those of one concurrent rename for each core.
constexpr std::size_t kMaxRenameSources = 256;
/// Bounds one read while directories keep leaving the tree.
constexpr std::size_t kMaxRenameReads = 16;

/// A rename holds the lock of its source's parent until it has queued both events, and a listing needs that lock.
void wait_for_renames(const std::string& parent_path) {
  const Result<FileDescriptor> parent = open_canonical_directory(parent_path);
  std::error_code error;
  if (parent) std::ignore = fs::directory_iterator(get_descriptor_path(parent->get()), error);
}

TreeObserver::Change get_change(std::uint32_t mask) {
  using enum TreeObserver::Change;
  if ((mask & (IN_DELETE | IN_MOVED_FROM)) != 0) return Removed;
  if ((mask & IN_CREATE) != 0) return Created;
  if ((mask & IN_CLOSE_WRITE) != 0) return Closed;
  return (mask & IN_MODIFY) != 0 ? Written : Touched;
}

/// A file that is ahead of the clock was written before a backward step. With `has_all_events`, no creation or
/// write has followed the rename.
bool is_written_after(const std::string& path, Duration time, bool has_all_events) {
  const std::optional<FileTimes> times = read_file_times(path);
  if (!times) return false;
  // Unlike a write, `touch` also sets the access time. So does a creation, which events or the birth time exclude.
  const bool is_older = times->birth_time ? *times->birth_time <= time : has_all_events;
  if (times->access_time == times->modification_time && is_older) return false;
  return std::min(times->modification_time, times->change_time) > time &&
         times->change_time <= std::chrono::system_clock::now().time_since_epoch() + kMaxClockSkew;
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

bool TreeMonitor::scan_directory(const std::string& name, TreeObserver& observer, DirectoryRename* rename) {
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
    is_new_and_empty = directories_.insert_or_assign(watch, prefix).second;
    is_new_and_empty |= moved_watches_.erase(watch) != 0;
  } else if (errno == ENOSPC) {
    result = make_error(ErrorCode::NoSpace, "only scans find new files here; raise fs.inotify.max_user_watches");
  }
  IgnoredDirectories::LaterNames later_names;
  bool has_all_events = false;
  if (rename != nullptr) {
    read_ignored_directories(observer);  // The new watch reports each creation that follows this read.
    const std::optional<FileIdentity> identity = find_file_identity(path);
    later_names = ignored_directories_.list_later_names(identity);
    for (const auto& [later_name, event] : ignored_writes_.list_later_names(identity)) {
      if (!event) later_names[later_name].reset();
    }
    has_all_events = result && ignored_writes_.has_all_later_names(identity) && has_local_volume(directory->get());
  }
  bool is_complete = true;
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    is_new_and_empty = false;
    const std::string entry_name = prefix + entry->path().filename().string();
    std::error_code type_error;
    const bool is_directory = !entry->is_symlink(type_error) && entry->is_directory(type_error);
    const bool is_ignored = is_directory && is_ignored_(entry_name);
    if (is_ignored) add_ignored_directory(entry_name);
    const auto later = later_names.find(entry->path().filename());
    if (rename != nullptr &&
        (later != later_names.end() || is_written_after(entry->path(), rename->latest_time, has_all_events))) {
      rename->later_names[entry_name] = later == later_names.end() ? std::nullopt : later->second;
    } else if (is_directory && !is_ignored) {
      is_complete &= scan_directory(entry_name, observer, rename);
    } else if (rename != nullptr) {
      const std::string previous_name =
          rename->previous_name.empty() ? "" : rename->previous_name + entry_name.substr(rename->name.size());
      observer.on_renamed_entry(entry_name, previous_name, /*is_ancestor_renamed=*/true);
    } else {
      observer.on_entry(entry_name, TreeObserver::Change::Found);
    }
  }
  if (error && error != std::errc::no_such_file_or_directory)
    result = make_error(ErrorCode::Io, "cannot read the directory: {}", error.message());
  observer.on_directory(name, result, is_new_and_empty);
  return is_complete && !error;
}

void TreeMonitor::scan_renamed_directory(const std::string& name, const std::string& previous_name,
                                         TreeObserver& observer) {
  struct statx parent{};
  // FUSE can cache a change time from before the rename. The root directory of FAT has no timestamps.
  const bool has_time = statx(AT_FDCWD, fmt::format("{}/{}", root_, get_parent_name(name)).c_str(), AT_STATX_FORCE_SYNC,
                              STATX_CTIME, &parent) == 0 &&
                        parent.stx_ctime.tv_sec > 0;
  const Duration change_time = to_duration(timespec{parent.stx_ctime.tv_sec, parent.stx_ctime.tv_nsec});
  DirectoryRename rename{name, previous_name, has_time ? change_time : Duration::max()};
  scan_directory(name, observer, &rename);
  if (rename.later_names.empty()) observer.on_renamed_directory(name, previous_name);
  for (const auto& [later_name, event] : rename.later_names) {
    // After an overflow, another file can have replaced the renamed one.
    if (event && uncertain_read_count_ == 0) {
      handle_event(later_name, event->mask, event->cookie, observer);
    } else {
      observer.on_later_entry(later_name);
      scan_entry(later_name, observer);
    }
  }
}

bool TreeMonitor::read_changes(TreeObserver& observer) {
  const bool is_complete = read_queued_events(observer);
  if (is_complete && uncertain_read_count_ == 0) return true;
  // The kernel reports no further gap while its overflow event is queued, so the events behind it can have gaps too.
  // This read also ends the uncertainty about sources, before it can affect a later rename.
  return read_queued_events(observer) && is_complete;
}

bool TreeMonitor::read_queued_events(TreeObserver& observer) {
  std::optional<std::vector<InotifyEvent>> events = read_inotify_events(descriptor_.get());
  if (!events) return false;
  complete_directory_renames(*events);
  // The source of a rename is queued first, so this order finds that of each event.
  uncertain_read_count_ = std::max(uncertain_read_count_ - 1, 0);
  read_ignored_directories(observer);
  bool is_complete = true;
  for (const InotifyEvent& event : *events) {
    if ((event.mask & (IN_Q_OVERFLOW | IN_UNMOUNT)) != 0) is_complete = false;
    const auto directory = directories_.find(event.watch);
    if (directory == directories_.end()) continue;
    if ((event.mask & IN_IGNORED) != 0) {
      if (directory->second.empty()) root_identity_.reset();
      directories_.erase(directory);
    } else if (!event.name.empty()) {
      handle_event(directory->second + event.name, event.mask, event.cookie, observer);
    }
  }
  for (const int watch : std::exchange(moved_watches_, {})) inotify_rm_watch(descriptor_.get(), watch);
  ignored_directories_.remove_moved_directories();
  ignored_writes_.remove_moved_directories();
  const std::size_t new_source_count = std::exchange(new_source_count_, 0);
  // The next read can have the other event of each new source.
  while (rename_sources_.size() > kMaxRenameSources + new_source_count) rename_sources_.erase(rename_sources_.begin());
  return is_complete;
}

void TreeMonitor::complete_directory_renames(std::vector<InotifyEvent>& events) const {
  for (std::size_t read_count = 0, index = 0; read_count < kMaxRenameReads; ++read_count) {
    std::map<std::uint32_t, int> source_watches;  // By cookie.
    for (; index < events.size(); ++index) {
      const InotifyEvent& event = events[index];
      if (event.mask == (IN_MOVED_FROM | IN_ISDIR)) source_watches[event.cookie] = event.watch;
      if (event.mask == (IN_MOVED_TO | IN_ISDIR)) source_watches.erase(event.cookie);
    }
    if (source_watches.empty()) return;
    for (const auto& [cookie, watch] : source_watches) {
      if (const auto parent = directories_.find(watch); parent != directories_.end())
        wait_for_renames(root_ + '/' + parent->second);
    }
    const auto later_events = read_inotify_events(descriptor_.get());
    if (later_events) events.insert(events.end(), later_events->begin(), later_events->end());
  }
}

void TreeMonitor::add_ignored_directory(const std::string& name) {
  ignored_directories_.add_tree(name);
  ignored_writes_.add_tree(name);
}

void TreeMonitor::read_ignored_directories(TreeObserver& observer) {
  const bool is_complete = ignored_directories_.read_changes([&](const std::string& name, const InotifyEvent& event) {
    if ((event.mask & IN_CREATE) != 0) return observer.on_ignored_file(name);
    rename_sources_[event.cookie] = name;
    ++new_source_count_;
  });
  if (!is_complete) uncertain_read_count_ = 2;
  // This read is the later one, so it includes each rename that the first has shown.
  ignored_writes_.read_changes([](const std::string& /*name*/, const InotifyEvent& /*event*/) {});
}

void TreeMonitor::handle_event(const std::string& name, std::uint32_t mask, std::uint32_t cookie,
                               TreeObserver& observer) {
  const bool is_directory = (mask & IN_ISDIR) != 0 && !is_ignored_(name);
  if ((mask & IN_MOVED_FROM) != 0) rename_sources_[cookie] = name;
  if ((mask & IN_MOVED_FROM) != 0 && (mask & IN_ISDIR) != 0) {
    const std::string moved_prefix = name + '/';
    for (const auto& [watch, prefix] : directories_) {
      if (prefix.starts_with(moved_prefix)) moved_watches_.insert(watch);
    }
    ignored_directories_.mark_moved_tree(name);
    ignored_writes_.mark_moved_tree(name);
  }
  const bool is_renamed = (mask & IN_MOVED_TO) != 0;
  const std::string previous_name = is_renamed && rename_sources_.contains(cookie) ? rename_sources_[cookie] : "";
  const TreeObserver::Change change = get_change(mask);
  if ((mask & IN_ISDIR) != 0 && !is_directory && change != TreeObserver::Change::Removed) add_ignored_directory(name);
  if (is_directory && is_renamed) {
    scan_renamed_directory(name, previous_name, observer);
  } else if (is_directory && change != TreeObserver::Change::Removed) {
    scan_directory(name, observer);
  } else if (is_renamed && previous_name.empty() && uncertain_read_count_ > 0) {
    observer.on_entry(name, TreeObserver::Change::Created);  // Its former name can have been that of a partial copy.
  } else if (is_renamed) {
    observer.on_renamed_entry(name, previous_name, /*is_ancestor_renamed=*/false);
  } else {
    observer.on_entry(name, change);
  }
}

}  // namespace crossflow
