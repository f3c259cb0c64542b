// Mutual exclusion between the threads of one process that work on the same file.
#pragma once

#include <condition_variable>
#include <mutex>
#include <set>

#include "base/naming/delivery_key.hpp"

namespace crossflow {

/// It only avoids duplicate work, such as six registrations for a file's first six segments. No invariant depends on
/// it.
class FileLocks {
 public:
  /// Returns `work()`, which must not lock `key` again.
  auto run_exclusively(const DeliveryKey& key, const auto& work) {
    std::unique_lock lock(mutex_);
    unlocked_.wait(lock, [&] { return locked_keys_.insert(key).second; });
    lock.unlock();
    auto result = work();
    lock.lock();
    locked_keys_.erase(key);
    unlocked_.notify_all();
    return result;
  }

 private:
  std::mutex mutex_;
  std::condition_variable unlocked_;
  std::set<DeliveryKey> locked_keys_;
};

}  // namespace crossflow
