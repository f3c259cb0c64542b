#include "daemon/watch/entry_rules.hpp"

#include <fnmatch.h>

#include "api/guarded_file.hpp"

namespace crossflow {
namespace {

std::string_view get_last_component(std::string_view name) { return name.substr(name.rfind('/') + 1); }

}  // namespace

std::optional<struct stat> read_entry_status(const WatchSettings& settings, const std::string& name) {
  struct stat status{};
  return lstat((settings.directory + '/' + name).c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
}

bool is_ignored(const WatchSettings& settings, std::string_view name) {
  if (find_marker_target(settings, name) || find_name_before_removal(name)) return false;
  const std::string component(get_last_component(name));
  bool is_match = false;
  for (const std::string& pattern : settings.ignore_patterns) {
    const bool is_exception = pattern.starts_with('!');
    if (fnmatch(pattern.c_str() + (is_exception ? 1 : 0), component.c_str(), FNM_CASEFOLD) == 0)
      is_match = !is_exception;
  }
  return is_match;
}

std::optional<std::string> find_name_before_removal(std::string_view name) {
  const std::string_view component = get_last_component(name);
  if (!component.starts_with(kRemovalPrefix)) return std::nullopt;
  return std::string(name).erase(name.size() - component.size(), kRemovalPrefix.size());
}

std::optional<std::string> find_marker_target(const WatchSettings& settings, std::string_view name) {
  if (!settings.accepts_markers() || !name.ends_with(settings.marker)) return std::nullopt;
  name.remove_suffix(settings.marker.size());
  if (name.ends_with('/')) name.remove_suffix(1);
  return std::string(name);
}

bool has_current_marker(const WatchSettings& settings, const std::string& name, const struct stat& status) {
  // A producer can set any modification time, and chmod advances the change time. Each write advances both.
  const Duration write_time = std::min(to_duration(status.st_mtim), to_duration(status.st_ctim));
  const auto is_current = [&](const std::string& prefix) {
    const std::optional<struct stat> marker = read_entry_status(settings, prefix + settings.marker);
    return marker && S_ISREG(marker->st_mode) && to_duration(marker->st_ctim) >= write_time;
  };
  for (std::string target = name; !target.empty(); target.resize(get_parent_name(target).size())) {
    if (is_current(target) || is_current(target + '/')) return true;
  }
  return is_current("");
}

std::string_view get_parent_name(std::string_view name) {
  const std::size_t separator = name.rfind('/');
  return separator == std::string_view::npos ? "" : name.substr(0, separator);
}

}  // namespace crossflow
