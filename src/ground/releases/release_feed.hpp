// The release logs of the selected tenants in all stores, behind one cursor.
#pragma once

#include <set>

#include "ground/queries/release_output.hpp"
#include "ground/releases/checked_stores.hpp"
#include "ground/releases/log_cursor.hpp"
#include "ground/releases/release_commands.hpp"

namespace crossflow {

using LogKey = std::pair<std::size_t, std::string>;  ///< A store's index and a tenant.
using LogHeads = std::map<LogKey, HistoryHeads>;

class ReleaseFeed {
 public:
  static constexpr Duration kPollInterval = 500ms;

  /// `cursor` is a result of encode_cursor(), or is empty for a new one, which starts at options.start_time. A cursor
  /// passes no later release, whatever its time. Without a cursor, options.start_time filters every release.
  /// A new cursor stays empty, and reads nothing, until options.start_time has come.
  static Result<ReleaseFeed> open(const ReleaseOptions& options, std::optional<std::string_view> cursor);
  /// Reads `backends` instead of options.stores.
  static Result<ReleaseFeed> open(std::vector<std::unique_ptr<StoreBackend>> backends, const ReleaseOptions& options,
                                  std::optional<std::string_view> cursor, std::size_t thread_count = 1);

  /// Returns the next releases: in the order of the logs, or without a cursor oldest first. Reports lost entries on
  /// standard error. An empty result means that the logs have ended. One unreadable log does not withhold the releases
  /// of the others.
  Result<std::vector<LedgerRecord>> read_releases();
  [[nodiscard]] std::string encode_cursor() const;
  /// Returns the cursor as version 0.2.0 reads it. Requires is_at_end().
  [[nodiscard]] std::string encode_legacy_cursor() const;
  [[nodiscard]] LogHeads get_heads() const;
  /// Returns whether the last read_releases() has reached the end of every log.
  [[nodiscard]] bool is_at_end() const { return is_at_end_; }
  /// Returns the indices of the stores other than the first that the last read_releases() could not open or check.
  [[nodiscard]] const std::set<std::size_t>& get_failed_stores() const { return failed_stores_; }
  /// read_releases() leaves the cursor of the stores with `store_indices` unchanged.
  void set_skipped_stores(std::set<std::size_t> store_indices) { skipped_stores_ = std::move(store_indices); }
  /// Returns whether the last read_releases() has passed a missing or damaged entry.
  [[nodiscard]] bool has_passed_gap() const { return has_passed_gap_; }
  [[nodiscard]] std::optional<WallTime> get_start_time() const { return start_time_; }
  void suppress_loss_reports() { prints_losses_ = checks_log_ends_ = false; }
  /// Also counts a closed chain that has lost its last entry as a gap. Needs the operator's access.
  void enable_log_end_checks() { checks_log_ends_ = true; }
  /// Returns the file IDs that a LogEndCheck finds for the open chains, from the start time on. `checked_heads` has the
  /// history entries that need no comparison, and gains those that need none once the caller has queued the result.
  /// Requires a tenant and is_at_end().
  Result<std::vector<std::string>> list_unlogged_last_files(LogHeads& checked_heads);
  [[nodiscard]] bool checks_log_ends() const { return checks_log_ends_; }
  /// `probe_store` gets the index of each store but the first before it is read. An error counts as that store's.
  void set_store_probe(std::function<Result<>(std::size_t)> probe_store) { probe_store_ = std::move(probe_store); }
  /// Probes the store. Gives it its check, and parses its part of the cursor, unless that is done.
  Result<> open_store(std::size_t store_index);
  /// As ReleaseLogReader::set_limit().
  void set_limit(LogHeads heads, HoldPeriod hold_period) {
    max_heads_ = std::move(heads);
    hold_period_ = hold_period;
  }
  /// Fails with Corrupt if an entry was lost, and with Unavailable if a log is still being imported.
  [[nodiscard]] Result<> check_completeness() const;

 private:
  Result<std::vector<std::string>> list_tenants(std::size_t store_index);
  /// Initializes each store, or only the first if the others may fail.
  Result<> initialize_cursor();
  /// Applies start_time_ to the store's part of a new cursor, or completes that of an earlier version, unless it is
  /// done.
  Result<> initialize_store(std::size_t store_index);
  ReleaseLogReader& get_reader(const LogKey& key);
  void advance_cursor(const LogKey& key);
  Result<> check_log_ends(std::map<LogKey, ReleaseLogPage>& pages);
  Result<> read_store(std::size_t store_index, std::vector<LedgerRecord>& releases);

  std::optional<std::string> tenant_;
  std::optional<WallTime> start_time_;
  std::vector<CheckedStore> stores_;
  bool prints_losses_ = true;
  std::size_t thread_count_ = 1;
  bool has_cursor_ = false;
  std::optional<std::string> uninitialized_cursor_;
  // The stores that are not initialized. The encoded cursor omits the first kind, and keeps the form of the second.
  std::set<std::size_t> new_stores_;
  std::set<std::size_t> legacy_stores_;
  std::map<LogKey, LogCursor> cursors_;
  std::map<LogKey, std::string> unparsed_cursors_;  // The JSON of the stores that are not open.
  std::map<LogKey, ReleaseLogReader> readers_;
  std::optional<LogHeads> max_heads_;
  HoldPeriod hold_period_;
  std::function<Result<>(std::size_t)> probe_store_;
  std::set<std::size_t> failed_stores_;
  std::set<std::size_t> skipped_stores_;
  bool has_more_pages_ = false;
  bool is_at_end_ = false;
  bool tolerates_failed_stores_ = false;
  bool checks_log_ends_ = false;
  bool has_passed_gap_ = false;
  std::size_t loss_count_ = 0;
};

}  // namespace crossflow
