// The paths at which releases arrive.
#pragma once

#include <array>
#include <mutex>

#include "ground/destinations/destination.hpp"

namespace crossflow {

/// Returns the paths in a destination, in order of preference. The last is short, needs no directory, and belongs to no
/// other release.
std::array<std::string, 3> list_candidate_paths(const LedgerRecord& record);
inline constexpr std::size_t kCopyTagSize = 16;
/// Identifies the staged copies of a release in a destination.
std::string get_copy_tag(const LedgerRecord& record);

/// Keeps concurrent files from a path, and from the paths above and below it.
using PathReservation = std::shared_ptr<const std::string>;

/// Blocking and thread-safe.
class PathSelector {
 public:
  /// Reserves the first candidate path that is free.
  Result<PathReservation> select_path(Destination& destination, const LedgerRecord& record);
  /// Returns null if `path` conflicts with a reservation.
  PathReservation reserve_path(const std::string& path);

 private:
  std::mutex mutex_;
  std::vector<std::weak_ptr<const std::string>> reservations_;
};

}  // namespace crossflow
