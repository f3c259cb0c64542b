// The exponential schedule of every retry.
#pragma once

#include "base/core/time.hpp"

namespace crossflow {

class Backoff {
 public:
  constexpr Backoff(Duration min_delay, Duration max_delay, int factor = 2)
      : min_delay_(min_delay), max_delay_(max_delay), factor_(factor), delay_(min_delay) {}

  [[nodiscard]] constexpr Duration get_delay() const { return delay_; }
  /// Returns get_delay(), and then multiplies the delay by `factor`, up to `max_delay`.
  constexpr Duration take_delay() {
    const Duration delay = delay_;
    delay_ = std::min(factor_ * delay_, max_delay_);
    return delay;
  }
  constexpr void reset_delay() { delay_ = min_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  int factor_;
  Duration delay_;
};

}  // namespace crossflow
