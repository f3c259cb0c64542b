// The release logs of the selected tenants in all stores, behind one cursor.
#pragma once

#include "releases/release_commands.hpp"
#include "storage/store/release_log.hpp"

namespace crossflow {

/// Parses the value of `option`: a date, an RFC 3339 time, or an age such as 36h.
Result<std::optional<WallTime>> parse_time_option(std::string_view option, const std::optional<std::string>& text);

class ReleaseFeed {
 public:
  static constexpr Duration kPollInterval = 500ms;

  /// `cursor` is empty, or a result of encode_cursor().
  static Result<ReleaseFeed> open(const ReleaseOptions& options, std::string_view cursor);

  /// Returns the next releases, oldest first and without repetitions among them. Reports lost entries on standard
  /// error. An empty result means that the logs have ended. One unreadable log does not withhold the releases of the
  /// others.
  Result<std::vector<LedgerRecord>> read_releases();
  [[nodiscard]] std::string encode_cursor() const;
  /// Fails with Corrupt if an entry was lost.
  [[nodiscard]] Result<> check_completeness() const;

 private:
  Result<> read_store(std::size_t store_index, std::vector<LedgerRecord>& releases);

  std::optional<std::string> tenant_;
  std::optional<WallTime> start_time_;
  std::vector<std::unique_ptr<StoreBackend>> backends_;
  // The keys are STORE_INDEX/TENANT.
  std::map<std::string, HistoryHeads> cursors_;
  std::map<std::string, ReleaseLogReader> readers_;
  std::size_t loss_count_ = 0;
};

/// Prints a warning about `result` unless it repeats `previous_warning`, which it updates.
void warn_about_retry(const Result<>& result, std::string& previous_warning);

}  // namespace crossflow
