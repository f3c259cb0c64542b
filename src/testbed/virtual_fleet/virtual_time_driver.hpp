// The loop of every fixture that runs one layer of the protocol in virtual time.
#pragma once

#include <functional>

#include "base/core/time.hpp"

namespace crossflow {

class VirtualTimeDriver {
 public:
  virtual ~VirtualTimeDriver() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  /// Advances the time by one interval, delivers what has arrived, and polls the nodes.
  virtual void run_step() = 0;

  void run_for(Duration duration) {
    for (const TimePoint end = get_time() + duration; get_time() < end;) run_step();
  }
  /// Returns false if `timeout` passes first.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 60s) {
    for (const TimePoint end = get_time() + timeout; get_time() < end && !condition();) run_step();
    return condition();
  }
};

}  // namespace crossflow
