// Finds a bottleneck that drops packets without delaying them: a policer, or a queue of a few packets.
#pragma once

#include <cstdint>
#include <optional>

#include "base/units.hpp"

namespace crossflow {

/// Loss is congestion only if sending more slowly removes it. After sustained heavy loss the limiter tries the
/// delivered rate for one window. If the loss halves, what remains is the channel's own loss, and from then on the
/// limit stays just above the rate that gives that loss (journal/capacity-estimation.md).
class OverflowLimiter {
 public:
  /// What one feedback newly reports.
  struct Sample {
    std::uint64_t sent_count = 0;
    std::uint64_t lost_count = 0;
    std::uint64_t gap_count = 0;
  };

  /// `send_time` is that of the sample's last packet, and `unlimited_rate` the rate without this limiter. Returns true
  /// if the limit was set or removed, so that earlier loss no longer predicts anything.
  bool add_sample(const Sample& sample, TimePoint send_time, Rate unlimited_rate, TimePoint now);
  [[nodiscard]] std::optional<Rate> get_limit() const { return limit_; }

 private:
  void judge_window(double loss, Rate unlimited_rate);

  std::optional<Rate> limit_;
  std::optional<double> channel_loss_;  // nullopt while the limit is on trial.
  double unlimited_loss_ = 0;           // Of the window before the trial.
  Rate highest_limit_;                  // Since the trial.
  unsigned heavy_window_count_ = 0;     // Consecutive.
  unsigned failed_trial_count_ = 0;     // Consecutive.
  Sample window_;
  OptionalTime window_start_;
  TimePoint change_time_ = TimePoint::min();  // Packets that were sent earlier had another limit.
};

}  // namespace crossflow
