// Schedules the maintenance of the stores' records.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <vector>

#include "base/core/error.hpp"
#include "base/core/time.hpp"

namespace crossflow {

class Credentials;
struct FleetSnapshot;

/// Runs on the node's thread. It reads and writes on detached threads, so a store that hangs
/// delays neither the node nor its exit.
class MaintenanceScheduler {
 public:
  /// `credentials` must outlive the scheduler.
  MaintenanceScheduler(std::vector<std::string> stores, const Credentials& credentials, TimePoint now);
  /// If a job still runs, the process will exit without destroying the static objects that the job uses.
  ~MaintenanceScheduler();

  /// Call it every few seconds. Only the first ground node by name, of those with a working store, does the work.
  void poll(const FleetSnapshot& fleet);

 private:
  struct SharedVerifier;
  struct PeriodicJob {
    const char* failure_event;
    Duration interval;
    TimePoint due_time;
    std::future<Result<>> result;
  };

  static void poll_job(PeriodicJob& job, std::function<Result<>()> run_job, TimePoint now);

  const std::vector<std::string> stores_;
  const std::string node_name_;
  const std::shared_ptr<SharedVerifier> verifier_;
  PeriodicJob index_update_;
  PeriodicJob compaction_;
};

}  // namespace crossflow
