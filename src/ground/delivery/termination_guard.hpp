// Lets a command finish a step that must not be interrupted before SIGTERM, SIGINT or SIGHUP ends its process.
#pragma once

#include <functional>
#include <thread>
#include <vector>

namespace crossflow {

/// At most one may exist. A repetition of the signal ends the process at once.
class TerminationGuard {
 public:
  /// `prepare_exit` runs on another thread. The signal then takes its default action.
  explicit TerminationGuard(std::function<void()> prepare_exit);
  TerminationGuard(const TerminationGuard&) = delete;
  TerminationGuard& operator=(const TerminationGuard&) = delete;
  ~TerminationGuard();

 private:
  std::vector<int> handled_signals_;
  std::thread thread_;
};

}  // namespace crossflow
