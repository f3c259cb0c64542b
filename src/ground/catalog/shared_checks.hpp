// Lets the nodes share the periodic checks of buckets, so that their cost grows with nodes plus stores. The catalog
// counts each store's passed checks, and the node that has counted the last one repeats it early. While the count
// advances, the others defer theirs. So a failure needs no message, and no node's verdict closes a store for another
// (journal/shared-store-checks.md).
#pragma once

#include <mutex>

#include "ground/catalog/recovery.hpp"
#include "ground/catalog/store_selector.hpp"

namespace crossflow {

/// A store's next check starts at most this long after the last one has passed, on this node or another.
inline constexpr Duration kStoreCheckInterval = 2s;

/// Thread-safe.
class SharedChecks {
 public:
  /// A check is known to be newer than the read before the one that finds it. It must remain valid for two more reads,
  /// between which the next check passes.
  static constexpr Duration kReadInterval = 600ms;
  static constexpr Duration kRepetitionInterval = 1s;

  struct Check {
    std::uint64_t number = 0;
    std::optional<EntryName> latest_entry;  ///< As for check_store().
  };

  SharedChecks(Database& database, Clock read_clock) : database_(database), read_clock_(std::move(read_clock)) {}

  Result<> read_checks();
  /// Counts a passed check, unless another one has been counted since take_check() returned `check.number`.
  void publish_check(std::size_t store_index, const Check& check);

  // These do not block.

  /// Returns the last counted check. Only the first call for it returns its entry.
  Check take_check(std::size_t store_index);
  /// Returns for how long the last check replaces the next one, or zero if this node has counted it.
  [[nodiscard]] Duration get_deferral(std::size_t store_index) const;

 private:
  struct Store {
    Check check;                   // As of the last read.
    std::uint64_t own_number = 0;  // Of this node's last check, if that was counted.
    TimePoint expiry_time = TimePoint::min();
  };

  Database& database_;
  const Clock read_clock_;

  mutable std::mutex mutex_;  // Guards the members below.
  std::vector<Store> stores_{kMaxStoreCount};
  TimePoint read_time_ = TimePoint::min();
};

}  // namespace crossflow
