#include "daemon/runtime/task_queue.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <boost/container/small_vector.hpp>

namespace crossflow {

TaskQueue::TaskQueue() : event_descriptor_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  CROSSFLOW_CHECK(event_descriptor_);
}

void TaskQueue::post_task(Task task) {
  std::unique_lock lock(mutex_);
  if (is_closed_) return;
  tasks_.push_back(std::move(task));
  const bool must_wake = std::exchange(is_waiting_, false);
  lock.unlock();
  if (must_wake) eventfd_write(event_descriptor_.get(), 1);
}

bool TaskQueue::run_tasks(TimePoint now) {
  {
    const std::scoped_lock lock(mutex_);
    if (tasks_.empty()) return false;
    running_tasks_.swap(tasks_);
  }
  for (const Task& task : running_tasks_) task(now);
  running_tasks_.clear();
  return true;
}

void TaskQueue::wait_for_input(std::span<const int> descriptors, OptionalTime wake_time) {
  {
    const std::scoped_lock lock(mutex_);
    if (!tasks_.empty()) return;
    is_waiting_ = true;
  }
  boost::container::small_vector<pollfd, 8> entries{{event_descriptor_.get(), POLLIN, 0}};
  for (const int descriptor : descriptors) entries.push_back({descriptor, POLLIN, 0});
  const Duration remaining = wake_time ? std::max(*wake_time - TimePoint::clock::now(), 0ns) : 0ns;
  const timespec timeout{.tv_sec = remaining / 1s, .tv_nsec = (remaining % 1s).count()};
  ppoll(entries.data(), entries.size(), wake_time ? &timeout : nullptr, nullptr);
  if (entries.front().revents != 0) {
    eventfd_t count = 0;
    eventfd_read(event_descriptor_.get(), &count);
  }
  const std::scoped_lock lock(mutex_);
  is_waiting_ = false;
}

void TaskQueue::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  tasks_.clear();
}

}  // namespace crossflow
