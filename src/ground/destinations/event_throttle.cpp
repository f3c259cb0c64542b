#include "ground/destinations/event_throttle.hpp"

#include <algorithm>
#include <utility>

namespace crossflow {
namespace {

/// An outage lasts this many times as long as the request that found it.
constexpr int kOutageFactor = 4;
/// A waiting event that is not offered for this long has been given up, or sent by another process.
constexpr Duration kWaitTimeout = 2min;

}  // namespace

bool EventThrottle::admit_event(const std::string& id, TimePoint now) {
  if (now < pause_end_time_) {
    if (!pausing_ids_.contains(id)) {
      waiting_ids_.insert(id);
      last_wait_time_ = now;
    }
    return false;
  }
  if (pausing_ids_.contains(id)) {
    if (!waiting_ids_.empty() && now < last_wait_time_ + kWaitTimeout) return false;
    pausing_ids_.clear();
    waiting_ids_.clear();
  }
  waiting_ids_.erase(id);
  return true;
}

void EventThrottle::record_response(const std::string& id, Duration pause, TimePoint now) {
  unanswered_id_.reset();
  start_pause(id, pause, now);
}

void EventThrottle::record_missing_response(const std::string& id, Duration duration, TimePoint now) {
  if (std::exchange(unanswered_id_, id).value_or(id) != id) start_pause(id, kOutageFactor * duration, now);
}

void EventThrottle::start_pause(const std::string& id, Duration pause, TimePoint now) {
  if (pause <= 0s) return;
  pause_end_time_ = std::max(pause_end_time_, now + pause);
  pausing_ids_.insert(id);
}

}  // namespace crossflow
