#include "satellite/watch/temporary_files.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <cctype>

#include "api/common/file_reader.hpp"
#include "satellite/watch/entry_rules.hpp"

namespace crossflow {
namespace {

/// A further file is judged without observations.
constexpr std::size_t kMaxObservedFiles = 100'000;
constexpr std::size_t kSuffixLength = std::string_view(".XXXXXX").size();
/// rsync shortens only a NAME that is longer than this.
constexpr std::size_t kMaxUnshortenedLength = 240;
/// rsync draws its suffix from 62^6 values, so it uses each of these words with a probability of 2e-11.
constexpr auto kWordSuffixes = std::to_array<std::string_view>(
    {".active", ".create", ".export", ".import", ".ingest", ".output", ".staged", ".update", ".upload"});

std::string_view remove_leading_dot(std::string_view name) { return name.substr(name.starts_with('.') ? 1 : 0); }

/// Returns NAME, without a leading dot, if the last component of `name` has the form of rsync's temporary names.
std::optional<std::string_view> find_stem(std::string_view name) {
  name = get_last_component(name);
  if (name.size() < kSuffixLength) return std::nullopt;
  const std::string_view suffix = name.substr(name.size() - kSuffixLength);
  const auto is_alphanumeric = [](unsigned char character) { return std::isalnum(character) != 0; };
  if (!suffix.starts_with('.') || !std::ranges::all_of(suffix.substr(1), is_alphanumeric)) return std::nullopt;
  if (std::ranges::count(kWordSuffixes, suffix) != 0) return std::nullopt;
  return remove_leading_dot(name.substr(0, name.size() - kSuffixLength));
}

bool is_temporary_name_of(std::string_view temporary_name, std::string_view name) {
  const std::optional<std::string_view> stem = find_stem(temporary_name);
  name = remove_leading_dot(get_last_component(name));
  // rsync also omits a final dot.
  return stem && name.starts_with(*stem) &&
         (name == *stem || name.substr(stem->size()) == "." || name.size() > kMaxUnshortenedLength);
}

/// Such a volume can also change a time that is set. rsync ignores a failure of fchmod(), which then causes no event.
bool may_ignore_modes(const std::string& path) {
  struct statfs volume{};
  if (statfs(path.c_str(), &volume) != 0) return true;
  return std::ranges::count(std::array<std::uint32_t, 6>{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                                         F2FS_SUPER_MAGIC, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC},
                            static_cast<std::uint32_t>(volume.f_type)) == 0;
}

bool has_birth_time(const std::string& path) {
  struct statx status{};
  return statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) == 0 && (status.stx_mask & STATX_BTIME) != 0;
}

}  // namespace

bool is_partial_copy_time(const WatchSettings& settings, const std::string& name, Duration modification_time) {
  constexpr Duration kFatEpoch = 315'532'800s;  // 1980-01-01, in the time zone of the mount.
  constexpr Duration kMaxZoneOffset = 24h;
  if (modification_time >= 0s && modification_time < 1s) return true;
  // A clock that was never set gives that time to every file.
  return modification_time >= kFatEpoch - kMaxZoneOffset && modification_time <= kFatEpoch + kMaxZoneOffset &&
         modification_time % 1min == 0s &&
         std::chrono::system_clock::now().time_since_epoch() > kFatEpoch + kMaxZoneOffset &&
         may_ignore_modes(settings.directory + '/' + name);
}

TemporaryFiles::TemporaryFiles(const WatchSettings& settings)
    : settings_(settings), has_birth_times_(has_birth_time(settings.directory)) {}

void TemporaryFiles::record_read_time() {
  previous_read_time_ = std::exchange(read_time_, std::chrono::system_clock::now().time_since_epoch());
}

void TemporaryFiles::record_change(const std::string& name, TreeObserver::Change change) {
  using enum TreeObserver::Change;
  if (settings_.completion != CompletionMode::Observed) return;
  // A rename starts as a removal.
  if (change == Removed || !find_stem(name) || (files_.size() >= kMaxObservedFiles && !files_.contains(name))) return;
  // A scan only continues the observation of a file that may still be written.
  if (change == Found && !is_ignored(settings_, name)) return;
  Observations& file = files_[name];
  if (change == Created) {
    file = {.is_just_created = true, .earliest_creation_time = previous_read_time_};
    return;
  }
  // A hidden name is rsync's default, so no event clears it of the suspicion.
  if (change != Found && std::exchange(file.is_just_created, false) && change != Touched)
    file.has_other_producer = !get_last_component(name).starts_with('.');
  if (!file.has_other_producer) inspect_file(name, file);
}

void TemporaryFiles::record_ignored_file(const std::string& name) {
  // The event only stands in for the birth time, and must not use up kMaxObservedFiles otherwise.
  if (!has_birth_times_) record_change(name, TreeObserver::Change::Created);
}

bool TemporaryFiles::record_rename(const std::string& name, const std::string& previous_name) {
  const auto entry = files_.extract(previous_name);
  files_.erase(name);
  const std::optional<FileTimes> times =
      is_temporary_name_of(previous_name, name) ? read_file_times(settings_, name) : std::nullopt;
  if (!times || times->is_backdated) return false;
  const Observations file = entry ? entry.mapped() : Observations();
  if (file.has_other_producer && !may_ignore_modes(settings_.directory + '/' + name)) return false;
  // Only an explicit modification time lies before a known write, or after the rename.
  // Without a birth time, no timestamp proves that, because any reader advances the access time.
  const Duration earliest_time =
      std::max(times->birth_time, file.latest_write_time)
          .value_or(
              std::min(times->access_time, std::min(file.earliest_creation_time, times->change_time) - kMaxClockSkew));
  const bool has_clock_step = earliest_time > times->change_time;
  return has_clock_step ||
         (times->modification_time >= earliest_time && times->modification_time <= times->change_time);
}

void TemporaryFiles::erase_absent_files() {
  for (auto entry = files_.begin(); entry != files_.end();) {
    const bool is_absent = !read_entry_status(settings_, entry->first);
    const bool was_absent = std::exchange(entry->second.is_absent, is_absent);
    entry = was_absent && is_absent ? files_.erase(entry) : std::next(entry);
  }
}

void TemporaryFiles::inspect_file(const std::string& name, Observations& file) const {
  const std::optional<struct stat> status = read_entry_status(settings_, name);
  if (!status) return;
  file.latest_write_time = std::max(
      file.latest_write_time, std::optional(std::min(to_duration(status->st_mtim), to_duration(status->st_ctim))));
}

}  // namespace crossflow
