// Decides when files expire, so that no single wrong clock makes that early (journal/full-spool.md).
#pragma once

#include <map>

#include "transfer/source/transfer_table.hpp"

namespace crossflow {

/// A lifetime runs on the monotonic clock. An expiry time must have passed on the node's clock and on the ground's.
class ExpirySchedule {
 public:
  explicit ExpirySchedule(const SendContext& context) : context_(context) {}

  /// Call it once for a loaded transfer, and after each change of its durable state.
  void update_transfer(Transfer& transfer, TimePoint now);
  /// Removes and returns an expired transfer, or returns null.
  Transfer* take_expired_transfer(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;
  /// See Sender::resolve_expiry().
  [[nodiscard]] Result<RemovalTerms> resolve_expiry(RemovalTerms terms, TimePoint now) const;

 private:
  /// Returns when both clocks reach `time`, or nullopt while the ground's is unknown.
  [[nodiscard]] OptionalTime convert_time(WallTime time) const;
  [[nodiscard]] OptionalTime find_next_expiry_time() const;

  const SendContext& context_;
  // The second member of a key is the spool sequence.
  std::map<std::pair<TimePoint, std::int64_t>, Transfer*> lifetimes_;
  std::map<std::pair<WallTime, std::int64_t>, Transfer*> expiry_times_;
};

}  // namespace crossflow
