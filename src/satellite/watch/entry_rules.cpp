#include "satellite/watch/entry_rules.hpp"

#include <fcntl.h>
#include <fnmatch.h>

#include "api/common/guarded_file.hpp"
#include "api/common/trusted_path.hpp"

namespace crossflow {
namespace {

constexpr Duration kFatResolution = 2s;

/// Since Linux 5.19, FAT has one timestamp for both.
bool may_be_fat_times(Duration modification_time, Duration change_time) {
  return modification_time == change_time && change_time % kFatResolution == 0s;
}

Duration convert_timestamp(const statx_timestamp& time) { return to_duration(timespec{time.tv_sec, time.tv_nsec}); }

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

}  // namespace

std::optional<struct stat> read_entry_status(const WatchSettings& settings, const std::string& name) {
  const Result<FileDescriptor> parent = open_parent_directory(settings, name);
  struct stat status{};
  if (!parent || fstatat(parent->get(), std::string(get_last_component(name)).c_str(), &status,
                         AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH) != 0)
    return std::nullopt;
  return status;
}

std::optional<FileTimes> read_file_times(const WatchSettings& settings, const std::string& name) {
  return read_file_times(settings.directory + '/' + name);
}

std::optional<FileTimes> read_file_times(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME, &status) != 0 ||
      !S_ISREG(status.stx_mode))
    return std::nullopt;
  FileTimes times{std::nullopt, convert_timestamp(status.stx_mtime), convert_timestamp(status.stx_ctime),
                  convert_timestamp(status.stx_atime)};
  if ((status.stx_mask & STATX_BTIME) != 0) times.birth_time = convert_timestamp(status.stx_btime);
  const Duration birth_time = times.birth_time.value_or(times.change_time);
  // A birth that is ahead of the clock precedes a backward step.
  times.is_backdated = may_be_fat_times(times.modification_time, times.change_time) &&
                       birth_time >= times.change_time + kFatResolution &&
                       birth_time <= std::chrono::system_clock::now().time_since_epoch() + kMaxClockSkew;
  if (times.is_backdated) times.change_time = birth_time - birth_time % kFatResolution;
  return times;
}

std::optional<Digest> compute_stable_fingerprint(const WatchSettings& settings, const std::string& name,
                                                 const struct stat& status) {
  if (!may_be_fat_times(to_duration(status.st_mtim), to_duration(status.st_ctim))) return std::nullopt;
  const std::optional<FileTimes> times = read_file_times(settings, name);
  if (!times || !times->birth_time) return std::nullopt;
  struct stat stable_status = status;
  stable_status.st_ino = 0;
  return compute_fingerprint(fmt::format("/born at {} /{}", times->birth_time->count(), name), stable_status);
}

bool remove_empty_directory(const WatchSettings& settings, const std::string& name) {
  const Result<FileDescriptor> parent = open_parent_directory(settings, name);
  return parent && unlinkat(parent->get(), std::string(get_last_component(name)).c_str(), AT_REMOVEDIR) == 0;
}

bool is_ignored(const WatchSettings& settings, std::string_view name) {
  return !find_marker_target(settings, name) && is_ignored_directory(settings, name);
}

bool is_ignored_directory(const WatchSettings& settings, std::string_view name) {
  if (is_deleted_file(name)) return true;
  return !find_path_before_removal(name) && matches_ignore_patterns(settings, name);
}

std::optional<std::string> find_marker_target(const WatchSettings& settings, std::string_view name) {
  if (!settings.accepts_markers() || !name.ends_with(settings.marker)) return std::nullopt;
  const bool has_ignored_name = matches_ignore_patterns(settings, name);
  name.remove_suffix(settings.marker.size());
  // ".pass.done" is a temporary name of "pass.done".
  if (has_ignored_name && !get_last_component(name).empty() && matches_ignore_patterns(settings, name))
    return std::nullopt;
  if (name.ends_with('/')) name.remove_suffix(1);
  if (const std::string_view component = get_last_component(name); component == "." || component == "..")
    return std::nullopt;
  return std::string(name);
}

std::string_view get_last_component(std::string_view name) { return name.substr(name.rfind('/') + 1); }

std::string_view get_parent_name(std::string_view name) {
  const std::size_t separator = name.rfind('/');
  return separator == std::string_view::npos ? "" : name.substr(0, separator);
}

}  // namespace crossflow
