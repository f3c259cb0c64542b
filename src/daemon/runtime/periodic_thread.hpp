// Repeats work that may block, such as a retry of a failed component.
#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/core/time.hpp"

namespace crossflow {

/// Returns false as soon as a stop is requested.
inline bool sleep_unless_stopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

/// Calls `step` at once, and then at the next multiple of `interval` after each call, until it returns false or the
/// thread is destroyed. The processor then wakes once for it and for the keepalives.
inline std::jthread start_periodic_thread(Duration interval, std::function<bool()> step) {
  return std::jthread([interval, run_step = std::move(step)](const std::stop_token& stop_token) {
    while (run_step() &&
           sleep_unless_stopped(interval - TimePoint::clock::now().time_since_epoch() % interval, stop_token)) {
    }
  });
}

}  // namespace crossflow
