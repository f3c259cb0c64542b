// What the name of a watched entry means. Each `name` is a path relative to the watched directory.
#pragma once

#include <sys/stat.h>

#include "satellite/watch/file_ids.hpp"
#include "satellite/watch/watch_settings.hpp"

namespace crossflow {

/// The clock of a file server may be ahead by this much.
inline constexpr Duration kMaxClockSkew = 1s;

struct FileTimes {
  std::optional<Duration> birth_time;
  Duration modification_time;
  Duration change_time;
  Duration access_time;
  /// The volume reports the modification time as the change time, as FAT does, and a producer has set it to before the
  /// birth. change_time is then the birth time, rounded down as a write's time is.
  bool is_backdated = false;
};

/// Follows no symbolic link, in any component.
std::optional<struct stat> read_entry_status(const WatchSettings& settings, const std::string& name);

/// Returns nullopt unless the entry is a regular file.
std::optional<FileTimes> read_file_times(const WatchSettings& settings, const std::string& name);
std::optional<FileTimes> read_file_times(const std::string& path);

/// Replaces an inode number of FAT, which changes with each mount, by the birth time. Returns nullopt on other volumes.
std::optional<Digest> compute_stable_fingerprint(const WatchSettings& settings, const std::string& name,
                                                 const struct stat& status);

/// Returns true if it has removed the directory.
bool remove_empty_directory(const WatchSettings& settings, const std::string& name);

/// Tests only the last component. A marker and a name with kRemovalPrefix are never ignored, and a deleted file
/// always is.
bool is_ignored(const WatchSettings& settings, std::string_view name);
/// A directory is no marker, whatever its name.
bool is_ignored_directory(const WatchSettings& settings, std::string_view name);

/// Returns the file or directory that the marker `name` declares finished, or nullopt if `name` is no marker. With the
/// marker ".done", both "a/b.done" and "a/b/.done" give "a/b". A name that is ignored with and without the suffix is no
/// marker.
std::optional<std::string> find_marker_target(const WatchSettings& settings, std::string_view name);

std::string_view get_last_component(std::string_view name);

/// Returns "" for an entry of the watched directory itself.
std::string_view get_parent_name(std::string_view name);

/// Returns true if a key of the ordered map `entries`, other than `excluded_name`, is `name` or is below it.
bool has_entry_within(const auto& entries, const std::string& name, const std::string& excluded_name) {
  const std::string prefix = name.empty() ? "" : name + '/';
  auto entry = entries.lower_bound(prefix);
  if (entry != entries.end() && entry->first == excluded_name) ++entry;
  return entries.contains(name) || (entry != entries.end() && entry->first.starts_with(prefix));
}

}  // namespace crossflow
