// Lets the node that commits a file finish its SHA-256 without reading the segments again (journal/byte-cost.md).
#pragma once

#include <map>

#include "base/crypto/sha256.hpp"
#include "ground/store/store_backend.hpp"

namespace crossflow {

/// The steps that ground nodes have computed for one file. A step is a fact about the bytes with a given SHA-256, so it
/// cannot become stale, and losing it only costs a read.
class FileHashSteps {
 public:
  /// If the step from `hash` over `segment` is known, returns its output.
  [[nodiscard]] std::optional<Digest> find_output(const Sha256& hash, const ContentRange& segment) const;

 private:
  friend class HashStepTable;

  std::uint64_t file_size_ = 0;
  std::multimap<Digest, HashStep> steps_;  // By segment ID.
};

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
