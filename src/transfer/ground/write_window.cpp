#include "transfer/ground/write_window.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace crossflow {
namespace {

constexpr double kMinSize = 1.0 / 16;
/// Added in each round, so that the windows of all nodes converge to one size.
constexpr double kSizeIncrement = 0.04;
constexpr Duration kMaxPause = 3s;
/// After this long without a write, a small window says nothing about the store any more.
constexpr Duration kIdleTimeout = 5s;
/// A latency that stays above the target for this long, while all nodes reduce their windows, is the store's own.
constexpr Duration kMaxExcessDuration = 10s;

Duration compute_target(Duration unloaded_latency) { return unloaded_latency * 3 / 2 + 250ms; }

}  // namespace

OptionalTime WriteWindow::get_start_time() const {
  const bool is_full = static_cast<double>(running_count_) >= std::max(1.0, std::floor(std::min(size_, max_size_)));
  return is_full ? OptionalTime() : pause_end_time_;
}

void WriteWindow::start_write(TimePoint now) {
  if (running_count_ == 0 && now > pause_end_time_ + kIdleTimeout) {
    size_ = std::max(size_, kInitialSize);
    excess_start_time_.reset();
  }
  round_max_running_count_ = std::max(round_max_running_count_, ++running_count_);
}

void WriteWindow::finish_write(TimePoint start_time, std::optional<Duration> latency, TimePoint now) {
  --running_count_;
  pause_end_time_ = now;
  if (!latency) return;
  update_target(*latency, now);
  round_min_latency_ = std::min(round_min_latency_, *latency);
  if (start_time >= round_start_time_) {
    const double ratio =
        to_seconds(target_latency_) / to_seconds(std::max<Duration>(std::exchange(round_min_latency_, Duration::max()), 1ms));
    // Only the part of the window that was used has been tested.
    const double used_size = std::min(size_, static_cast<double>(std::exchange(round_max_running_count_, running_count_)));
    const double new_size = used_size * std::clamp(ratio, 0.5, 2.0) + kSizeIncrement;
    size_ = std::clamp(ratio >= 1 ? std::max(size_, used_size >= 1 ? std::ceil(new_size) : new_size) : new_size,
                       kMinSize, max_size_);
    round_start_time_ = now;
  }
  if (size_ < 1) pause_end_time_ += std::min(kMaxPause, from_seconds(to_seconds(now - start_time) * (1 / size_ - 1)));
}

void WriteWindow::update_target(Duration latency, TimePoint now) {
  target_latency_ = std::min(target_latency_, compute_target(latency));
  if (latency <= target_latency_) return excess_start_time_.reset();
  excess_min_latency_ = excess_start_time_ ? std::min(excess_min_latency_, latency) : latency;
  excess_start_time_ = excess_start_time_.value_or(now);
  if (now < *excess_start_time_ + kMaxExcessDuration) return;
  // A small excess can be due to another node's higher target. Exceeding that one would make all targets grow in turn.
  target_latency_ =
      excess_min_latency_ > 3 * target_latency_ ? compute_target(excess_min_latency_) : excess_min_latency_ * 11 / 10;
  excess_start_time_.reset();
}

}  // namespace crossflow
