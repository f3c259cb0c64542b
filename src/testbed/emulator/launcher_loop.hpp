// The launcher's event loop. All of the launcher's state belongs to this thread; blocking calls run on workers.
#pragma once

#include <map>

#include "daemon/runtime/worker_pool.hpp"

namespace crossflow {

class LauncherLoop {
 public:
  using Task = std::function<void()>;

  /// Blocks SIGINT, SIGTERM, SIGHUP and SIGCHLD for the rest of the process's life, and receives them in the loop.
  LauncherLoop();

  /// For API calls. A call to a paused node blocks its thread, so there are threads for all concurrent calls.
  Executor& get_request_executor() { return request_workers_; }
  /// For hashing and disk work, with one thread per core.
  Executor& get_disk_executor() { return disk_workers_; }
  /// Waits for the running jobs. No job completes afterwards.
  void stop_workers();

  /// Sets the wall time of second 0, which is at first the time of construction. Scheduled tasks do not move.
  void set_time_origin(WallTime time_origin);
  [[nodiscard]] double get_time_s() const { return to_run_seconds(TimePoint::clock::now()); }
  [[nodiscard]] double to_run_seconds(TimePoint time) const { return to_seconds(time - origin_); }
  [[nodiscard]] double to_run_seconds(WallTime time) const { return to_seconds(time - wall_origin_); }

  /// Tasks with equal times run in the order of their scheduling.
  void schedule_task(double time_s, Task task);
  void schedule_periodic_task(double first_time_s, double period_s, Task task);
  /// `handler` runs in every iteration of the loop, which wakes when `descriptor` is readable. It must not block.
  void watch_descriptor(int descriptor, Task handler);
  void set_child_exit_handler(Task handler) { child_exit_handler_ = std::move(handler); }

  /// Runs the loop until `condition` holds or a stop signal has arrived. Fails with the error of abort_run().
  Result<> run_until(const std::function<bool()>& condition);
  /// As run_until(), but continues after a stop signal.
  Result<> finish_tasks(const std::function<bool()>& condition);
  void abort_run(Error error);
  [[nodiscard]] bool is_interrupted() const { return is_interrupted_; }

 private:
  void read_signals();

  FileDescriptor signal_descriptor_;
  TaskQueue completions_;
  WorkerPool request_workers_;
  WorkerPool disk_workers_;
  TimePoint origin_;
  WallTime wall_origin_;
  std::multimap<TimePoint, Task> timers_;
  std::vector<int> descriptors_;
  std::vector<Task> descriptor_handlers_;
  Task child_exit_handler_;
  Result<> status_;
  bool is_interrupted_ = false;
};

}  // namespace crossflow
