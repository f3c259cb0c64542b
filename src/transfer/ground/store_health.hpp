// The state machine of the delivery store's health.
#pragma once

#include <cstdint>

namespace crossflow {

/// In the order of severity.
enum class StoreHealth : std::uint8_t {
  Working,
  CallFailing,   ///< Its last call has failed.
  WriteFailing,  ///< Its last write of a segment has failed. A successful read does not end this state.
  Suspected      ///< Its last probe has failed, or it has accepted no write for too long. Only a probe ends this.
};

/// What the states of all stores mean for the stations. A ground node sends them this byte on the control channel at
/// each change, and they prefer lower values. A session starts as Working.
enum class StoreState : std::uint8_t {
  Working = 0,
  Stalled = 1,  ///< A store makes no progress, or some of several are not open.
  Closed = 2    ///< No store is open.
};

enum class StoreEvent : std::uint8_t {
  CallSucceeded,
  CallFailed,
  WriteSucceeded,
  WriteFailed,
  WritesEnded,  ///< No segment whose write has failed is retried any more.
  ProbeSucceeded,
  ProbeFailed
};

/// Returns the state after `event`. An event that has no transition from `health` changes nothing.
[[nodiscard]] StoreHealth apply_store_event(StoreHealth health, StoreEvent event);

}  // namespace crossflow
