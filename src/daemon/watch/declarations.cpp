#include "daemon/watch/declarations.hpp"

#include "daemon/watch/entry_rules.hpp"
#include "daemon/watch/sent_files.hpp"

namespace crossflow {
namespace {

bool is_future_time(Duration time) {
  return time > std::chrono::system_clock::now().time_since_epoch() + kMaxClockSkew;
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

MarkerCoverage Declarations::find_marker_coverage(const std::string& name, const struct stat& status) {
  const Duration change_time = to_duration(status.st_ctim);
  const auto compare_marker = [&](const std::string& prefix) {
    const std::string marker_name = prefix + settings_.marker;
    const std::optional<Duration> marker_time = find_write_time(settings_, marker_name);
    const std::optional<struct stat> marker = marker_time ? read_entry_status(settings_, marker_name) : std::nullopt;
    if (!marker) return MarkerCoverage::None;
    // A file that is also ahead of the clock has its timestamps from before the step.
    const bool has_same_clock = !is_future_marker(marker_name, *marker) || is_future_time(change_time);
    if (has_same_clock && marker_time >= change_time) return MarkerCoverage::Complete;
    return to_duration(marker->st_ctim) >= std::min(to_duration(status.st_mtim), change_time)
               ? MarkerCoverage::Ambiguous
               : MarkerCoverage::None;
  };
  MarkerCoverage coverage = compare_marker("");
  for (std::string target = name; !target.empty(); target.resize(get_parent_name(target).size()))
    coverage = std::max({coverage, compare_marker(target), compare_marker(target + '/')});
  return coverage;
}

bool Declarations::is_future_marker(const std::string& name, const struct stat& status) {
  const Digest key =
      compute_sha256(as_byte_view(fmt::format("marker {} {}", to_duration(status.st_mtim).count(), name)));
  if (is_future_time(to_duration(status.st_ctim))) add_fingerprint(key);
  return has_fingerprint(key);
}

}  // namespace crossflow
