// Decides when a ground node asks its stations to prefer the other ground nodes.
#pragma once

#include "transfer/ground/receiver.hpp"

namespace crossflow {

/// A ground node sends its station this byte on the control channel at each change. A session starts as Working.
/// Stations prefer lower values.
enum class StoreState : std::uint8_t {
  Working = 0,
  Stalled = 1,  ///< A store makes no progress, or some of several are not open.
  Closed = 2    ///< No store is open.
};

/// The store is stalled once work has waited for kStallTimeout without a success, whether its calls fail or hang.
class StallDetector {
 public:
  static constexpr Duration kStallTimeout = 15s;
  /// A stalled node gets no new work that could succeed, and the cause may be one file, so the state expires.
  /// It does not while one of several stores has failed, because probes detect that recovery.
  static constexpr Duration kMaxStallDuration = 5min;

  void update_state(const ReceiverCounters& counters, TimePoint now);
  [[nodiscard]] StoreState get_state() const { return state_; }
  [[nodiscard]] OptionalTime get_wake_time() const { return change_time_; }

 private:
  StoreState state_ = StoreState::Working;
  OptionalTime change_time_;
  std::uint64_t stored_segments_ = 0;
};

}  // namespace crossflow
