// The ground nodes' common record of commands (docs/operations.md).
#pragma once

#include <deque>

#include "fleet/operations/command_record.hpp"
#include "fleet/operations/record_store.hpp"

namespace crossflow {

struct LogUpdate {
  /// The entries describe the whole log, and not only what follows the previous update.
  bool is_complete = false;
  bool has_appended = false;  ///< False if the append must be repeated.
  std::vector<operations::LogEntry> entries;
  std::vector<std::uint64_t> indices;  ///< Of `entries`.
  std::vector<Error> errors;           ///< One for each entry that is skipped because of damage.
};

/// One reader's position in the log. Calls block, and must not overlap.
///
/// Entries are numbered, and appended by an exclusive create. A snapshot makes all earlier entries obsolete, and those
/// are removed in ascending order. So if the last entry that a reader knew is still unchanged after a read, nothing
/// that follows it has been removed, and the catalog has not been restored.
class CommandLog {
 public:
  /// The suffix of `directory` is the format version.
  explicit CommandLog(std::string directory) : directory_(std::move(directory)) {}

  /// Tries to append `entry`, if any, and returns the durable entries that this reader has not seen.
  Result<LogUpdate> exchange_entries(RecordStore& store, const std::optional<operations::LogEntry>& entry);
  /// Returns true if the next entry should be a snapshot.
  [[nodiscard]] bool needs_snapshot() const;

 private:
  [[nodiscard]] std::string get_key(std::uint64_t index) const;
  Result<std::deque<std::uint64_t>> list_indices(RecordStore& store) const;
  Result<bool> has_last_entry(RecordStore& store) const;
  Result<LogUpdate> read_all_entries(RecordStore& store);
  void accept_entry(std::uint64_t index, const std::string& text, LogUpdate& update);
  Result<> remove_obsolete_entries(RecordStore& store);

  std::string directory_;
  std::uint64_t last_index_ = 0;  // 0 until an entry has been read.
  std::uint64_t last_hash_ = 0;
  std::uint64_t snapshot_index_ = 0;
  std::optional<std::deque<std::uint64_t>> obsolete_indices_;  // nullopt until they are listed.
};

}  // namespace crossflow
