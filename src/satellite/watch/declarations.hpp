// Decides from markers, and remembers across restarts, which versions of files their producer has declared finished.
#pragma once

#include <sys/stat.h>

#include <functional>

#include "satellite/watch/fingerprint_index.hpp"
#include "satellite/watch/watch_settings.hpp"

namespace crossflow {

enum class MarkerCoverage : std::uint8_t {
  None,       ///< No marker follows the file's last write.
  Ambiguous,  ///< The timestamps do not show whether one does.
  Complete
};

/// Returns the earliest time at which the entry can have got its contents, or nullopt if it is no regular file.
std::optional<Duration> find_write_time(const WatchSettings& settings, const std::string& name);

/// A file whose record is lost waits for a new declaration, and is reported. Write errors are therefore only logged.
class Declarations {
 public:
  using MarkerFilter = std::function<bool(const std::string& marker_name)>;

  Declarations(const WatchSettings& settings, FingerprintIndex index) : settings_(settings), index_(std::move(index)) {}

  bool has_fingerprint(const Digest& fingerprint) { return index_.mark_fingerprint(fingerprint) != nullptr; }
  void add_fingerprint(const Digest& fingerprint);
  void erase_fingerprint(const Digest& fingerprint) { index_.erase_fingerprint(fingerprint); }
  /// Repeats the writes that have failed, as on a full volume.
  void write_missing_entries() { std::ignore = index_.write_missing_entries(); }
  Result<> sync_entries() { return index_.sync_entries(); }
  /// Call it after a complete scan. It can drop the records that the scan has not used.
  void sweep_fingerprints();

  /// Compares the file's timestamps with those of its markers and its directories' markers. If they are equal, the
  /// marker covers the file, unless `is_earlier_marker` returns true for its name or save_marker_order() has seen that.
  MarkerCoverage find_marker_coverage(const std::string& name, const struct stat& status,
                                      const MarkerFilter& is_earlier_marker);
  void save_marker_order(const std::string& name, const struct stat& status, const MarkerFilter& is_earlier_marker);
  /// Returns true if this version of the marker has ever been ahead of the clock, as after a backward step. Files that
  /// are written later can then have earlier timestamps.
  bool is_future_marker(const std::string& name, const struct stat& status);

 private:
  const WatchSettings& settings_;
  FingerprintIndex index_;  // Also has a digest of each future marker, and of each saved order.
};

}  // namespace crossflow
