// Lets the node that commits a file finish its SHA-256 without reading the segments again (journal/byte-cost.md).
#pragma once

#include <map>

#include "ground/store/file_hash_steps.hpp"
#include "ground/store/store_backend.hpp"

namespace crossflow {

/// Blocking and thread-safe. Keeps recent steps in memory, and usually in the store too.
class HashStepTable {
 public:
  explicit HashStepTable(StoreBackend& backend) : backend_(backend) {}

  /// Returns whether add_step() creates progress records for `file`.
  [[nodiscard]] bool has_records(const StagedFile& file) const;
  /// Call it before the segment is stored, so that a node that sees the segment sees file.hash_step too.
  void add_step(const Attempt& attempt, const StagedFile& file, std::uint32_t index, const Digest& segment_hash);
  Result<FileHashSteps> load_steps(const Attempt& attempt, const StagedFile& file,
                                   std::span<const ContentRange> segments);

 private:
  /// Files with an equal segment have different steps for it.
  using StepKey = std::pair<std::string, Digest>;  ///< The attempt's ID and the segment's.

  struct AttemptSteps {
    std::uint64_t count = 0;
    std::vector<std::string> unrecorded_names;
  };

  /// Returns the record that is due after the step with `name`, if any. Requires mutex_.
  std::optional<StoreRecord> make_record(const Attempt& attempt, std::uint32_t index, const std::string& name);

  StoreBackend& backend_;
  std::mutex mutex_;
  std::array<std::map<StepKey, HashStep>, 2> recent_steps_;  // The first one is newer.
  std::map<std::string, AttemptSteps> attempt_steps_;        // By attempt ID.
};

}  // namespace crossflow
