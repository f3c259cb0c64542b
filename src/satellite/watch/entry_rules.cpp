#include "satellite/watch/entry_rules.hpp"

#include <fcntl.h>
#include <fnmatch.h>
#include <strings.h>

#include "api/common/guarded_file.hpp"
#include "api/common/trusted_path.hpp"
#include "daemon/runtime/log.hpp"

namespace crossflow {
namespace {

constexpr std::string_view kChecksumSuffixes[] = {".sha256", ".sha256sum", "sha256sums", "sha256sums.txt",
                                                  "sha256sum.txt"};

Result<FileDescriptor> open_parent_directory(const WatchSettings& settings, std::string_view name) {
  return open_canonical_directory(fmt::format("{}/{}", settings.directory, get_parent_name(name)));
}

bool matches_ignore_patterns(const WatchSettings& settings, std::string_view name) {
  const std::string component(get_last_component(name));
  bool is_match = false;
  for (const std::string& pattern : settings.ignore_patterns) {
    const bool is_exception = pattern.starts_with('!');
    if (fnmatch(pattern.c_str() + (is_exception ? 1 : 0), component.c_str(), FNM_CASEFOLD) == 0)
      is_match = !is_exception;
  }
  return is_match;
}

std::optional<std::size_t> find_marker_suffix_length(const WatchSettings& settings, std::string_view name) {
  if (!settings.needs_checksums() && settings.completion != CompletionMode::Marker) return std::nullopt;
  if (name.ends_with(settings.marker)) return settings.marker.size();
  for (const std::string_view suffix : kChecksumSuffixes) {
    if (settings.needs_checksums() && name.size() >= suffix.size() &&
        strncasecmp(&name[name.size() - suffix.size()], suffix.data(), suffix.size()) == 0)
      return suffix.size();
  }
  return std::nullopt;
}

}  // namespace

std::optional<struct stat> read_entry_status(const WatchSettings& settings, const std::string& name) {
  const Result<FileDescriptor> parent = open_parent_directory(settings, name);
  struct stat status{};
  if (!parent || fstatat(parent->get(), std::string(get_last_component(name)).c_str(), &status,
                         AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH) != 0)
    return std::nullopt;
  return status;
}

bool remove_empty_directory(const WatchSettings& settings, const std::string& name, std::string_view reason) {
  const Result<FileDescriptor> parent = open_parent_directory(settings, name);
  if (!parent || unlinkat(parent->get(), std::string(get_last_component(name)).c_str(), AT_REMOVEDIR) != 0)
    return false;
  log_event(LogLevel::Info, "watch_directory_removed", {{"path", settings.directory + '/' + name}, {"reason", reason}});
  return true;
}

bool is_ignored(const WatchSettings& settings, std::string_view name) {
  return !find_marker_target(settings, name) && is_ignored_directory(settings, name);
}

bool is_ignored_directory(const WatchSettings& settings, std::string_view name) {
  if (is_deleted_file(name)) return true;
  return !find_path_before_removal(name) && matches_ignore_patterns(settings, name);
}

std::optional<std::string> find_marker_target(const WatchSettings& settings, std::string_view name) {
  const std::optional<std::size_t> suffix_length = find_marker_suffix_length(settings, name);
  if (!suffix_length || find_path_before_removal(name)) return std::nullopt;
  const bool has_ignored_name = matches_ignore_patterns(settings, name);
  name.remove_suffix(*suffix_length);
  // ".pass.done" is a temporary name of "pass.done".
  if (has_ignored_name && !get_last_component(name).empty() && matches_ignore_patterns(settings, name))
    return std::nullopt;
  if (name.ends_with('/')) name.remove_suffix(1);
  if (const std::string_view component = get_last_component(name); component == "." || component == "..")
    return std::nullopt;
  return std::string(name);
}

}  // namespace crossflow
