// Lets concurrent calls share one write.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/core/error.hpp"

namespace crossflow {

/// Blocking and thread-safe.
template <typename Item>
class GroupCommit {
 public:
  /// Returns the result of a call `write_group(std::vector<Item>)` that includes `items`. These calls do not overlap.
  Result<> commit_items(std::span<const Item> items, const auto& write_group) {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<Group> group = open_group_;
    group->items.insert(group->items.end(), items.begin(), items.end());
    write_finished_.wait(lock, [&] { return group->result || !is_writing_; });
    if (group->result) return *group->result;
    is_writing_ = true;
    open_group_ = std::make_shared<Group>();
    lock.unlock();
    Result<> result = write_group(std::move(group->items));
    lock.lock();
    is_writing_ = false;
    group->result = result;
    write_finished_.notify_all();
    return result;
  }

 private:
  struct Group {
    std::vector<Item> items;
    std::optional<Result<>> result;
  };

  std::mutex mutex_;
  std::condition_variable write_finished_;
  std::shared_ptr<Group> open_group_ = std::make_shared<Group>();
  bool is_writing_ = false;
};

}  // namespace crossflow
