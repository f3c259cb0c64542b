#include "satellite/watch/declarations.hpp"

#include "satellite/watch/entry_rules.hpp"
#include "satellite/watch/sent_files.hpp"
#include "satellite/watch/temporary_files.hpp"

namespace crossflow {
namespace {

bool is_future_time(Duration time) {
  return time > std::chrono::system_clock::now().time_since_epoch() + kMaxClockSkew;
}

/// Returns the names that a marker of `name` can have.
std::vector<std::string> list_marker_names(const WatchSettings& settings, const std::string& name) {
  std::vector<std::string> names = {settings.marker};
  for (std::string target = name; !target.empty(); target.resize(get_parent_name(target).size()))
    names.insert(names.end(), {target + settings.marker, target + '/' + settings.marker});
  return names;
}

/// It has no name, so that it outlasts the rename of a directory.
Digest compute_order_key(const struct stat& marker, const struct stat& status) {
  return compute_fingerprint(fmt::format("/inode {} precedes", marker.st_ino), status);
}

Digest compute_legacy_order_key(const std::string& marker_name, const std::string& name, const struct stat& status) {
  return compute_fingerprint(fmt::format("/{} precedes /{}", marker_name, name), status);
}

}  // namespace

std::optional<Duration> find_write_time(const WatchSettings& settings, const std::string& name) {
  const std::optional<FileTimes> times = read_file_times(settings, name);
  if (!times) return std::nullopt;
  // A producer can set any modification time, and chmod advances the change time. Each write advances both.
  return std::min(std::max(times->birth_time.value_or(Duration()), times->modification_time), times->change_time);
}

void Declarations::add_fingerprint(const Digest& fingerprint) { log_index_error(index_.add_fingerprint(fingerprint)); }

void Declarations::sweep_fingerprints() { log_index_error(index_.sweep_fingerprints()); }

MarkerCoverage Declarations::find_marker_coverage(const std::string& name, const struct stat& status,
                                                  const MarkerFilter& is_earlier_marker) {
  const Duration change_time = to_duration(status.st_ctim);
  const std::optional<FileTimes> times = status.st_ctim.tv_nsec == 0 ? read_file_times(settings_, name) : std::nullopt;
  const auto compare_marker = [&](const std::string& marker_name) {
    const std::optional<Duration> marker_time = find_write_time(settings_, marker_name);
    const std::optional<struct stat> marker = marker_time ? read_entry_status(settings_, marker_name) : std::nullopt;
    if (!marker) return MarkerCoverage::None;
    if (marker_time == change_time &&
        (has_fingerprint(compute_order_key(*marker, status)) ||
         has_fingerprint(compute_legacy_order_key(marker_name, name, status)) || is_earlier_marker(marker_name)))
      return MarkerCoverage::None;
    // Only the birth time orders such a file, and that of a new marker is as precise.
    if (times && times->is_backdated &&
        times->birth_time >
            std::max(marker_time, read_file_times(settings_, marker_name).value_or(FileTimes()).birth_time))
      return times->change_time > marker_time ? MarkerCoverage::None : MarkerCoverage::Ambiguous;
    // rsync can have been interrupted at any time after the birth.
    if (times && times->is_backdated && is_partial_copy_time(settings_, name, times->modification_time))
      return MarkerCoverage::Ambiguous;
    // A file that is also ahead of the clock has its timestamps from before the step.
    const bool has_same_clock = !is_future_marker(marker_name, *marker) || is_future_time(change_time);
    if (has_same_clock && marker_time >= change_time) return MarkerCoverage::Complete;
    return to_duration(marker->st_ctim) >= std::min(to_duration(status.st_mtim), change_time)
               ? MarkerCoverage::Ambiguous
               : MarkerCoverage::None;
  };
  MarkerCoverage coverage = MarkerCoverage::None;
  for (const std::string& marker_name : list_marker_names(settings_, name))
    coverage = std::max(coverage, compare_marker(marker_name));
  return coverage;
}

void Declarations::save_marker_order(const std::string& name, const struct stat& status,
                                     const MarkerFilter& is_earlier_marker) {
  for (const std::string& marker_name : list_marker_names(settings_, name)) {
    if (!is_earlier_marker(marker_name) || find_write_time(settings_, marker_name) != to_duration(status.st_ctim))
      continue;
    if (const std::optional<struct stat> marker = read_entry_status(settings_, marker_name))
      add_fingerprint(compute_order_key(*marker, status));
  }
}

bool Declarations::is_future_marker(const std::string& name, const struct stat& status) {
  const Digest key =
      compute_sha256(as_byte_view(fmt::format("marker {} {}", to_duration(status.st_mtim).count(), name)));
  if (is_future_time(to_duration(status.st_ctim))) add_fingerprint(key);
  return has_fingerprint(key);
}

}  // namespace crossflow
