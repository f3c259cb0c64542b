// The signals that control a node: SIGTERM and SIGINT stop it, and SIGHUP reloads its configuration.
#pragma once

#include <functional>
#include <thread>

namespace crossflow {

/// Blocks the signals in this thread and in the threads that it starts. Also ignores SIGPIPE and SIGXFSZ.
void block_control_signals();

/// Runs the callbacks on its own thread.
class SignalListener {
 public:
  SignalListener(std::function<void()> on_stop, std::function<void()> on_reload);
  ~SignalListener();

 private:
  std::jthread thread_;
};

}  // namespace crossflow
