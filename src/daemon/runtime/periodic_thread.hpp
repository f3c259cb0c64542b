// Repeats work that may block, such as a retry of a failed component.
#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/time.hpp"

namespace crossflow {

/// Calls `step` at once, and again `interval` after each call, until it returns false or the thread is destroyed.
inline std::jthread start_periodic_thread(Duration interval, std::function<bool()> step) {
  return std::jthread([interval, run_step = std::move(step)](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::condition_variable_any timer;
    while (!stop_token.stop_requested() && run_step()) {
      std::unique_lock lock(mutex);
      timer.wait_for(lock, stop_token, interval, [] { return false; });
    }
  });
}

}  // namespace crossflow
