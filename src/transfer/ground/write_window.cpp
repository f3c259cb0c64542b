#include "transfer/ground/write_window.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace crossflow {
namespace {

/// The nodes that share a file keep about this many of its writes running, so that their pauses seldom idle the store.
constexpr double kMinTotalSize = 4;
/// Added in each round, so that the windows of all nodes converge to one size.
constexpr double kSizeIncrement = 0.04;
constexpr Duration kMaxPause = 3s;
/// After this long without a write, a small window says nothing about the store any more.
constexpr Duration kIdleTimeout = 5s;
/// After this many rounds above the target, each round at least halves the window. If the load causes the latency, all
/// nodes do so, and the latency falls.
constexpr int kToleratedRoundCount = 3;
/// A latency that is still above the target after this many rounds at the minimum size may be the store's own.
constexpr int kMaxMinSizeRoundCount = 4;
constexpr std::size_t kMaxTrackedFileCount = 256;

}  // namespace

void WriteWindow::record_segment(std::uint64_t file_hash, std::uint32_t segment_index) {
  if (last_segment_indices_.size() == kMaxTrackedFileCount) last_segment_indices_.clear();
  const auto [position, is_new] = last_segment_indices_.try_emplace(file_hash, segment_index);
  if (is_new || segment_index <= position->second) return;
  const double gap = segment_index - std::exchange(position->second, segment_index);
  writer_count_ += (gap - writer_count_) / 4;
  if (round_start_time_ == TimePoint::min()) size_ = std::min(size_, std::max(1.0, kInitialSize / gap));
}

OptionalTime WriteWindow::get_start_time() const {
  return static_cast<double>(running_count_) >= std::max(1.0, std::floor(size_)) ? OptionalTime() : pause_end_time_;
}

void WriteWindow::start_write(TimePoint now) {
  if (running_count_ == 0 && round_start_time_ != TimePoint::min() && now > pause_end_time_ + kIdleTimeout) {
    size_ = std::max({size_, 1.0, kInitialSize / writer_count_});
    excess_round_count_ = min_size_round_count_ = 0;
  }
  round_max_running_count_ = std::max(round_max_running_count_, ++running_count_);
}

void WriteWindow::finish_write(TimePoint start_time, std::optional<Duration> latency, TimePoint now) {
  --running_count_;
  pause_end_time_ = now;
  if (!latency) return;
  round_min_latency_ = std::min(round_min_latency_, *latency);
  if (start_time >= round_start_time_) {
    finish_round(std::max<Duration>(std::exchange(round_min_latency_, Duration::max()), 1ms));
    round_start_time_ = now;
  }
  if (size_ >= 1) return;
  // Nodes with equal pauses would stay synchronized.
  const double pause_s = std::min(to_seconds(kMaxPause), to_seconds(now - start_time) * (1 / size_ - 1));
  pause_end_time_ += from_seconds(pause_s * (0.5 + random_.draw_fraction()));
}

void WriteWindow::finish_round(Duration latency) {
  const double ratio = std::clamp(to_seconds(target_latency_) / to_seconds(latency), 0.25, 2.0);
  // Only the part of the window that was used has been tested.
  const double used_size =
      std::min(size_, static_cast<double>(std::exchange(round_max_running_count_, running_count_)));
  const double new_size = used_size * ratio + kSizeIncrement;
  if (ratio >= 1) {
    excess_round_count_ = min_size_round_count_ = 0;
    target_latency_ = std::clamp(latency * 3 / 2, common_target_, target_latency_);
    size_ = std::clamp(used_size >= 1 ? std::ceil(new_size) : new_size, size_, max_size_);
    return;
  }
  // A node that kept a higher target would starve the others, until they had raised theirs above it.
  target_latency_ = std::max(common_target_, target_latency_ / 2);
  const double min_size = kMinTotalSize / writer_count_;
  if (size_ <= min_size && ++min_size_round_count_ == kMaxMinSizeRoundCount) {
    target_latency_ = latency * 3 / 2;
    excess_round_count_ = min_size_round_count_ = 0;
    return;
  }
  const bool is_tolerated = ++excess_round_count_ <= kToleratedRoundCount;
  size_ = std::max(min_size, is_tolerated ? std::min(size_, new_size) : used_size * std::min(ratio, 0.5));
}

}  // namespace crossflow
