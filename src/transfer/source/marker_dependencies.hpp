// Holds a watch's marker back while the spool has an earlier file that the marker covers (docs/sending.md).
#pragma once

#include <set>
#include <vector>

#include "transfer/source/transfer_table.hpp"

namespace crossflow {

/// Derives everything from the durable records, so it needs no state of its own through a restart.
class MarkerDependencies {
 public:
  /// Call it once for a new transfer, and after each change of its durable state. Returns the other transfers for
  /// which is_blocked() may have changed.
  [[nodiscard]] std::vector<Transfer*> update_transfer(Transfer& transfer);
  [[nodiscard]] bool is_blocked(const Transfer& transfer) const;

 private:
  /// A hash of a watch and a path, and the sequence of a file's first copy. A collision only makes a marker wait for
  /// further earlier files.
  using Key = std::pair<std::uint64_t, std::int64_t>;

  /// Returns the lowest sequence of a file at or below the path, or INT64_MAX.
  [[nodiscard]] std::int64_t find_first_sequence(std::uint64_t path_hash) const;

  // Both have only transfers that are not final.
  std::set<Key> files_;               // Each under its name and under each of its directories.
  std::map<Key, Transfer*> markers_;  // Under their targets.
};

}  // namespace crossflow
