// A watch's counters, and the entries that it has not sent, each with its reason.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <set>

#include "api/common/watch_report.hpp"
#include "satellite/watch/file_ids.hpp"
#include "satellite/watch/file_observations.hpp"

namespace crossflow {

enum class EntryState : std::uint8_t {
  Rejected,  ///< It needs an operator. Each scan tries it again.
  Waiting,   ///< Its producer has not finished it.
  Blocked,   ///< As Waiting, but the disk shows a failed copy or a missing setting, so the alert counts it.
  Ignored    ///< It matches an ignore pattern, or is an empty directory.
};

/// An operator's statement that the waiting files at or below `path` are finished, if `is_selected` accepts their
/// paths.
struct DeclarationRequest {
  std::string path;
  std::function<bool(const std::string&)> is_selected;
  std::promise<Result<std::size_t>> file_count;
};

/// Thread-safe.
class WatchStatus {
 public:
  /// For each state. Further entries are logged at each scan, but neither listed nor counted.
  static constexpr std::size_t kMaxRecordedEntries = 20'000;
  static constexpr std::size_t kMaxListedEntries = 20;

  WatchStatus(std::string directory, std::string tenant)
      : directory_(std::move(directory)), tenant_(std::move(tenant)) {}

  /// Logs the entry unless it already has this state and reason. Blocks while it observes a waiting file's version.
  void record_entry(const std::string& name, EntryState state, const std::string& reason);
  void erase_entry(std::string_view name);
  /// Erases each entry whose name starts with `prefix`.
  void erase_entries(const std::string& prefix);
  /// Also counts a Rejected entry. Considers `name` and the entries below it, except `excluded_name`.
  [[nodiscard]] bool has_blocked_entry(const std::string& name, const std::string& excluded_name) const;
  [[nodiscard]] std::vector<std::string> list_names() const;
  [[nodiscard]] WatchReport get_report() const;
  /// Passes a DeclarationRequest to the watch, and blocks until the declarations are durable. Returns their number.
  /// Fails with Unavailable, and has no effect, if the watch is busy for long, as with its first scan.
  /// Calls must not overlap.
  Result<std::size_t> declare_finished(const std::string& path, std::function<bool(const std::string&)> is_selected);
  /// The caller must set the request's file_count.
  [[nodiscard]] std::optional<DeclarationRequest> take_request();
  /// Returns the name of each selected file, and its fingerprint from before the selection. It includes the files
  /// beyond kMaxRecordedEntries that `scan_tree` records.
  std::map<std::string, Digest> select_files(const DeclarationRequest& request, const std::function<void()>& scan_tree);

  FileObservations observations;  ///< Of the recorded entries.
  std::atomic<std::uint64_t> accepted_count = 0;
  std::atomic<std::uint64_t> rejection_count = 0;
  std::atomic<std::uint64_t> pending_count = 0;

 private:
  using Reasons = std::map<std::string, std::string, std::less<>>;

  /// Returns true if the entry is recorded afterwards.
  bool record_reason(const std::string& name, EntryState state, const std::string& reason);

  const std::string directory_;
  const std::string tenant_;
  mutable std::mutex mutex_;
  std::array<Reasons, 4> reasons_;  // By state and name.
  std::optional<DeclarationRequest> request_;
  std::optional<std::set<std::string>> omitted_names_;  // Of the waiting files; set during select_files().
};

}  // namespace crossflow
