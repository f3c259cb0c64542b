// The signals that control a node: SIGTERM and SIGINT stop it, and SIGHUP reloads its configuration.
#pragma once

#include <functional>
#include <thread>

#include "base/time.hpp"

namespace crossflow {

/// Blocks the signals in this thread and in the threads that it starts. Also ignores SIGPIPE and SIGXFSZ.
void block_control_signals();
/// Returns true if a stop signal arrives within `timeout`.
bool wait_for_stop_signal(std::chrono::seconds timeout);

/// Runs the callbacks on its own thread.
class SignalListener {
 public:
  SignalListener(std::function<void()> on_stop, std::function<void()> on_reload);
  ~SignalListener();

 private:
  std::jthread thread_;
};

}  // namespace crossflow
