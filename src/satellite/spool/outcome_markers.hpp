// Records final states in the names of empty files while the index lacks space. On a copy-on-write volume, another
// program can take every reserved data block, but a name needs none.
#pragma once

#include <set>

#include "satellite/spool/spool_encoding.hpp"

namespace crossflow {

/// Blocking, and for one thread at a time.
class OutcomeMarkers {
 public:
  OutcomeMarkers(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  /// Finds the markers of earlier processes.
  Result<> load_markers();
  /// Gives `stored` the final state of its marker, if it has one.
  void apply_marker(StoredRecord& stored);
  /// Durably creates a marker for each final record.
  Result<> add_records(std::span<const StoredRecord> records);
  /// Returns the records that were added or changed here.
  [[nodiscard]] std::span<const StoredRecord> get_unindexed_records() const { return unindexed_records_; }
  /// Call it once those records are durable in the index.
  void remove_markers();

 private:
  FileSystem& file_system_;
  const std::string directory_;
  std::set<std::string> names_;
  std::vector<StoredRecord> unindexed_records_;
};

}  // namespace crossflow
