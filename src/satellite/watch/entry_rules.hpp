// What the name of a watched entry means. Each `name` is a path relative to the watched directory.
#pragma once

#include <sys/stat.h>

#include "satellite/watch/watch_settings.hpp"

namespace crossflow {

/// Follows no symbolic link, in any component.
std::optional<struct stat> read_entry_status(const WatchSettings& settings, const std::string& name);

/// Returns true if it has removed the directory, and then logs `reason`.
bool remove_empty_directory(const WatchSettings& settings, const std::string& name, std::string_view reason);

/// Tests only the last component. A marker and a name with kRemovalPrefix are never ignored, and a deleted file
/// always is.
bool is_ignored(const WatchSettings& settings, std::string_view name);
/// A directory is no marker, whatever its name.
bool is_ignored_directory(const WatchSettings& settings, std::string_view name);

/// Returns the file or directory that the marker `name` is named after, or nullopt if `name` is no marker. Both
/// "a/b.done" and "a/b/.done" give "a/b". A name that is ignored with and without the suffix is no marker.
std::optional<std::string> find_marker_target(const WatchSettings& settings, std::string_view name);

inline std::string_view get_last_component(std::string_view name) { return name.substr(name.rfind('/') + 1); }

/// Returns "" for an entry of the watched directory itself.
inline std::string_view get_parent_name(std::string_view name) {
  const std::size_t separator = name.rfind('/');
  return separator == std::string_view::npos ? "" : name.substr(0, separator);
}

/// Returns true if `name` is `ancestor` or is below it.
inline bool is_within(std::string_view name, std::string_view ancestor) {
  return ancestor.empty() || name == ancestor || (name.starts_with(ancestor) && name[ancestor.size()] == '/');
}

/// Returns true if a key of the ordered map `entries`, other than `excluded_name`, is `name` or is below it.
bool has_entry_within(const auto& entries, const std::string& name, const std::string& excluded_name) {
  const std::string prefix = name.empty() ? "" : name + '/';
  auto entry = entries.lower_bound(prefix);
  if (entry != entries.end() && entry->first == excluded_name) ++entry;
  return entries.contains(name) || (entry != entries.end() && entry->first.starts_with(prefix));
}

/// Erases each element of the ordered map `entries` whose key starts with `prefix`.
void erase_prefixed_entries(auto& entries, const std::string& prefix) {
  for (auto entry = entries.lower_bound(prefix); entry != entries.end() && entry->first.starts_with(prefix);)
    entry = entries.erase(entry);
}

}  // namespace crossflow
