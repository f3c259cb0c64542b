#include "node/ground/stall_detector.hpp"

#include <utility>

namespace crossflow {

void StallDetector::update_state(const ReceiverCounters& counters, TimePoint now) {
  // The other ground nodes may still reach a failed store, so progress in the remaining stores does not count.
  const bool has_failed_store = counters.failed_stores > 0;
  const bool has_progress =
      std::exchange(stored_segments_, counters.stored_segments) != counters.stored_segments && !has_failed_store;
  const bool is_waiting = counters.is_store_down || counters.store_backlog_bytes > 0;
  const bool is_due = change_time_ && now >= *change_time_;
  const bool is_expired = is_due && state_ == StoreState::Stalled && !has_failed_store;
  if (has_progress || !is_waiting || !change_time_ || is_expired) {
    state_ = StoreState::Working;
    change_time_ = is_waiting ? OptionalTime(now + kStallTimeout) : std::nullopt;
  } else if (is_due) {
    state_ = StoreState::Stalled;
    change_time_ = now + kMaxStallDuration;
  }
}

}  // namespace crossflow
