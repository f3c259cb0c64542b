#pragma once

#include <cmath>

#include "base/core/time.hpp"

namespace crossflow {

/// A value that decays exponentially toward 0.
class DecayingValue {
 public:
  explicit DecayingValue(Duration time_constant) : time_constant_(time_constant) {}

  [[nodiscard]] double get_value(TimePoint now) const {
    return value_ * std::exp(-std::max(0.0, to_seconds(now - update_time_)) / to_seconds(time_constant_));
  }
  void set_value(double value, TimePoint now) {
    value_ = value;
    update_time_ = now;
  }
  void add_count(std::size_t count, TimePoint now) { set_value(get_value(now) + static_cast<double>(count), now); }

 private:
  Duration time_constant_;
  double value_ = 0;
  TimePoint update_time_;
};

}  // namespace crossflow
