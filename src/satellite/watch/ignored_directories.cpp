#include "satellite/watch/ignored_directories.hpp"

#include <fcntl.h>

#include <deque>
#include <filesystem>

#include "api/common/file_reader.hpp"
#include "api/common/trusted_path.hpp"
#include "daemon/runtime/log.hpp"
#include "satellite/watch/entry_rules.hpp"

namespace crossflow {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kWatchMask = IN_CREATE | IN_MOVE | IN_MOVE_SELF | IN_ONLYDIR;
constexpr std::uint32_t kWriteMask = kWatchMask | IN_MODIFY | IN_EXCL_UNLINK;
/// An eighth of the lowest default of fs.inotify.max_user_watches for each instance, so that a tree such as .git leaves
/// enough watches for the files that are sent.
constexpr std::size_t kMaxSubdirectories = 1024;
/// A further name is judged by its timestamps, which are then clearly later.
constexpr std::size_t kMaxLaterNames = 1024;

/// It waits for no file server and mounts nothing.
std::optional<std::pair<std::uint32_t, std::uint32_t>> find_device(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, 0, &status) != 0)
    return std::nullopt;
  return std::pair(status.stx_dev_major, status.stx_dev_minor);
}

/// Returns false if `names` is full.
bool update_later_names(IgnoredDirectories::LaterNames& names, const InotifyEvent& event) {
  names.erase(event.name);
  if (names.size() >= kMaxLaterNames) return false;
  if ((event.mask & (IN_CREATE | IN_MODIFY)) != 0) names.emplace(event.name, std::nullopt);
  if ((event.mask & IN_MOVED_TO) != 0) names.emplace(event.name, event);
  return true;
}

}  // namespace

void IgnoredDirectories::add_tree(const std::string& name) {
  if (!descriptor_) descriptor_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  lacks_instance_ = !descriptor_;
  if (descriptor_) return add_directories(name, Kind::Top);
  log_event(LogLevel::Warning, "watch_events_dropped",
            {{"directory", root_ + '/' + name}, {"reason", "no inotify instance; see fs.inotify.max_user_instances"}});
}

void IgnoredDirectories::mark_moved_tree(const std::string& name) {
  const std::string prefix = name + '/';
  for (auto& [watch, directory] : directories_) {
    if (!directory.prefix.starts_with(prefix)) continue;
    moved_watches_.insert(watch);
    set_kind(directory, Kind::Removed);
  }
}

void IgnoredDirectories::remove_moved_directories() {
  for (const int watch : std::exchange(moved_watches_, {})) inotify_rm_watch(descriptor_.get(), watch);
  // A rename that the tree's queue has not shown by the next read has ended in an ignored directory.
  std::erase_if(renamed_watches_, [&](int watch) {
    const auto entry = directories_.find(watch);
    if (entry == directories_.end()) return true;
    if (!std::exchange(entry->second.is_rename_old, true)) return false;
    entry->second.later_names.reset();
    return true;
  });
}

IgnoredDirectories::LaterNames IgnoredDirectories::list_later_names(
    const std::optional<FileIdentity>& directory) const {
  const WatchedDirectory* state = find_renamed_directory(directory);
  return state == nullptr ? LaterNames() : state->later_names.value_or(LaterNames());
}

bool IgnoredDirectories::has_all_later_names(const std::optional<FileIdentity>& directory) const {
  const WatchedDirectory* state = find_renamed_directory(directory);
  return state != nullptr && state->later_names && !state->lacks_later_names;
}

const IgnoredDirectories::WatchedDirectory* IgnoredDirectories::find_renamed_directory(
    const std::optional<FileIdentity>& directory) const {
  for (const int watch : moved_watches_) {
    const auto entry = directories_.find(watch);
    if (entry != directories_.end() && entry->second.identity == directory) return &entry->second;
  }
  return nullptr;
}

bool IgnoredDirectories::read_changes(const FileHandler& handle_file) {
  if (!descriptor_) return !lacks_instance_;
  const std::optional<std::vector<InotifyEvent>> events = read_inotify_events(descriptor_.get());
  if (!events) return false;
  bool is_complete = true;
  for (const InotifyEvent& event : *events) {
    if ((event.mask & IN_Q_OVERFLOW) != 0) is_complete = false;
    const auto directory = directories_.find(event.watch);
    if (directory == directories_.end() || event.mask == (IN_MODIFY | IN_ISDIR)) continue;
    WatchedDirectory& state = directory->second;
    if ((event.mask & IN_MOVE_SELF) != 0) {
      for (auto& [watch, other] : directories_) {
        if (!other.prefix.starts_with(state.prefix)) continue;
        other.later_names.emplace();
        other.is_rename_old = other.lacks_later_names = false;
        renamed_watches_.insert(watch);
      }
    }
    if (state.later_names && !update_later_names(*state.later_names, event)) state.lacks_later_names = true;
    if ((event.mask & IN_IGNORED) != 0) {
      set_kind(state, Kind::Removed);
      directories_.erase(directory);
    }
    if (event.name.empty()) continue;
    const std::string name = state.prefix + event.name;
    if ((event.mask & IN_ISDIR) == 0) {
      if ((event.mask & IN_MOVED_TO) == 0) handle_file(name, event);
    } else if ((event.mask & IN_MOVED_FROM) != 0) {
      mark_moved_tree(name);
    } else {
      add_directories(name, Kind::Subdirectory);
    }
  }
  if (is_complete) return true;
  for (auto& [watch, directory] : directories_) directory.lacks_later_names = true;
  if (observes_writes_) return false;  // The next scan adds the missed directories.
  log_event(LogLevel::Warning, "watch_events_dropped",
            {{"directory", root_}, {"reason", "too many events in its ignored directories"}});
  for (const auto& [watch, directory] : std::unordered_map(directories_)) {
    if (directory.kind == Kind::Top) add_tree(std::string(get_parent_name(directory.prefix)));
  }
  return false;
}

/// Breadth first, so that the limit omits the deepest directories.
void IgnoredDirectories::add_directories(const std::string& name, Kind kind) {
  std::deque<std::string> names = {name};
  for (; !names.empty(); names.pop_front(), kind = Kind::Subdirectory) {
    if (kind == Kind::Subdirectory && subdirectory_count_ >= kMaxSubdirectories) return;
    for (std::string& subdirectory : add_directory(names.front(), kind)) {
      if (names.size() <= kMaxSubdirectories) names.push_back(std::move(subdirectory));
    }
  }
}

std::vector<std::string> IgnoredDirectories::add_directory(const std::string& name, Kind kind) {
  // No rename leads out of another volume.
  if (find_device(root_ + '/' + name) != find_device(fmt::format("{}/{}", root_, get_parent_name(name)))) return {};
  const Result<FileDescriptor> directory = open_canonical_directory(root_ + '/' + name);
  if (!directory) return {};
  // The watch precedes the listing, so that no subdirectory is missed by both.
  const std::string path = get_descriptor_path(directory->get());
  const int watch = inotify_add_watch(descriptor_.get(), path.c_str(), observes_writes_ ? kWriteMask : kWatchMask);
  if (watch < 0) return {};
  WatchedDirectory& state = directories_[watch];
  state.prefix = name + '/';
  state.identity = find_file_identity(path);
  state.later_names.reset();
  set_kind(state, kind);
  moved_watches_.erase(watch);

  std::vector<std::string> names;
  std::error_code error;
  // Each subdirectory adds a link, unless the volume reports only one.
  if (subdirectory_count_ >= kMaxSubdirectories || fs::hard_link_count(path, error) == 2) return names;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    if (std::error_code type_error; !entry->is_symlink(type_error) && entry->is_directory(type_error))
      names.push_back(name + '/' + entry->path().filename().string());
  }
  return names;
}

void IgnoredDirectories::set_kind(WatchedDirectory& directory, Kind kind) {
  if (std::exchange(directory.kind, kind) == Kind::Subdirectory) --subdirectory_count_;
  if (kind == Kind::Subdirectory) ++subdirectory_count_;
}

}  // namespace crossflow
