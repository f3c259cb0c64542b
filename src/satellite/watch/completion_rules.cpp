#include "satellite/watch/completion_rules.hpp"

#include <fcntl.h>

#include "satellite/watch/entry_rules.hpp"
#include "satellite/watch/sent_files.hpp"

namespace crossflow {
namespace {

tl::unexpected<DeferralCause> make_wait(EntryState state, std::string reason) {
  return tl::make_unexpected(DeferralCause{state, std::move(reason)});
}

/// The modification time 0 is a statement too: `rsync --partial --times` gives it to a file that is not finished. FAT
/// stores the start of 1980 instead, in the time zone of its mount, as it does for every file while the clock is unset.
bool has_null_time(const struct stat& status) {
  constexpr Duration kFatEpoch = 315'532'800s;
  const Duration time = to_duration(status.st_mtim);
  return status.st_mtim.tv_sec == 0 || (std::chrono::abs(time - kFatEpoch) <= 24h && time % 1min == 0s &&
                                        WallTime::clock::now() > WallTime(kFatEpoch + 24h));
}

struct WriteTimes {
  Duration earliest;  ///< Each write advances the modification time, but a producer can also set it.
  Duration latest;    ///< The change time, which chmod and a rename advance too.
  Duration modification_time;
};

std::optional<WriteTimes> read_write_times(const WatchSettings& settings, const std::string& name) {
  struct statx status{};
  if (statx(AT_FDCWD, (settings.directory + '/' + name).c_str(), AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS | STATX_BTIME,
            &status) != 0 ||
      !S_ISREG(status.stx_mode))
    return std::nullopt;
  const auto convert_time = [](const statx_timestamp& time) { return to_duration({time.tv_sec, time.tv_nsec}); };
  const Duration modification_time = convert_time(status.stx_mtime);
  const Duration change_time = convert_time(status.stx_ctime);
  return {{std::min(std::max(convert_time(status.stx_btime), modification_time), change_time), change_time,
           modification_time}};
}

/// Returns the outermost marker of the file or its directories. The producer must remove a marker before it writes
/// again. As a safeguard, the marker does not count if the timestamps show that it has not.
tl::expected<CompletionStatement, DeferralCause> find_covering_marker(const WatchSettings& settings,
                                                                      FingerprintIndex& records,
                                                                      const std::string& name) {
  constexpr Duration kMaxClockSkew = 1s;  // Of a file server.
  const Duration future_time = WallTime::clock::now().time_since_epoch() + kMaxClockSkew;
  std::vector<std::string> marker_names = {settings.marker};
  for (std::string target = name; !target.empty(); target.resize(get_parent_name(target).size()))
    marker_names.insert(marker_names.end(), {target + settings.marker, target + '/' + settings.marker});
  tl::expected<CompletionStatement, DeferralCause> result = make_wait(
      EntryState::Waiting, fmt::format("no marker {} has been created since its last write", settings.marker));
  const std::optional<WriteTimes> file = read_write_times(settings, name);
  for (const std::string& marker_name : marker_names) {
    const std::optional<WriteTimes> marker = file ? read_write_times(settings, marker_name) : std::nullopt;
    if (!marker) continue;
    // After a backward step of the clock, later files have earlier times than the marker.
    const Digest step_key =
        compute_sha256(as_byte_view(fmt::format("marker {} {}", marker->modification_time.count(), marker_name)));
    if (marker->latest > future_time) log_index_error(records.add_fingerprint(step_key));
    const bool has_same_clock = records.mark_fingerprint(step_key) == nullptr || file->latest > future_time;
    if (has_same_clock && marker->earliest >= file->earliest) {
      const Duration time = result ? std::max(result->marker_time, marker->earliest) : marker->earliest;
      result = CompletionStatement{"it has the marker " + marker_name, {}, marker_name, time};
    } else if (!result && marker->latest >= std::min(file->modification_time, file->latest)) {
      result = make_wait(EntryState::Blocked, marker_name +
                                                  " may precede its last write; touch that marker, or run "
                                                  "'crossflow fleet send-watched'");
    }
  }
  return result;
}

}  // namespace

tl::expected<CompletionStatement, DeferralCause> find_producer_statement(const WatchSettings& settings,
                                                                         const ChecksumMarkers& checksums,
                                                                         FingerprintIndex& records,
                                                                         const std::string& name,
                                                                         const struct stat& status) {
  CompletionStatement statement;
  for (const auto& [marker_name, hash] : checksums.list_listings(name)) {
    if (!read_entry_status(settings, marker_name)) continue;
    statement.reason = "its SHA-256 is listed in " + marker_name;
    statement.hashes.push_back(hash);
  }
  if (!statement.hashes.empty()) return statement;
  const bool is_marker = find_marker_target(settings, name).has_value();
  if (settings.needs_checksums() && !is_marker) {
    return settings.completion == CompletionMode::Unset
               ? make_wait(EntryState::Blocked, "no checksum marker lists it, and the watch's key completion is unset")
               : make_wait(EntryState::Waiting, "no checksum marker lists it");
  }
  if (has_null_time(status) && !(is_marker && status.st_size == 0)) {
    return make_wait(EntryState::Blocked,
                     "its modification time is 0, or 1980 on FAT, which rsync gives a partial file; finish the copy, "
                     "touch it, or run 'crossflow fleet send-watched'");
  }
  if (settings.completion == CompletionMode::Marker) {
    auto covering = find_covering_marker(settings, records, name);
    if (!is_marker) return covering;
    if (covering) statement = *covering;
  }
  if (is_marker) {
    statement.reason = "it is a marker, and none of its files is pending";
  } else if (settings.completion == CompletionMode::Rename) {
    statement.reason = "it has its final name";
  } else if (settings.completion == CompletionMode::Close) {
    statement.reason = "it was closed and unchanged for settle_s";
  }
  return statement;
}

}  // namespace crossflow
