// The active faults of the components that run outside the node's thread.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "base/core/component_fault.hpp"
#include "base/core/error.hpp"

namespace crossflow {

/// Thread-safe.
class FaultTable {
 public:
  /// An error becomes the fault of `component`, and a success clears it.
  void record_result(const std::string& component, const Result<>& result) {
    const std::scoped_lock lock(mutex_);
    messages_.erase(component);
    if (!result) messages_.emplace(component, result.error().message);
  }

  void add_faults(std::vector<ComponentFault>& faults) const {
    const std::scoped_lock lock(mutex_);
    for (const auto& [component, message] : messages_) faults.push_back({component, message});
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::string> messages_;
};

}  // namespace crossflow
