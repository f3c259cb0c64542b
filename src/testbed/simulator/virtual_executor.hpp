// Runs a simulated process's blocking jobs in virtual time.
#pragma once

#include <map>
#include <memory>

#include "base/executor.hpp"
#include "base/random.hpp"

namespace crossflow {

/// A job runs and completes in the first step after its submission. With a maximum delay, each of the two waits for a
/// random time, so jobs overtake one another and a process can die between a job's effect and its completion.
class VirtualExecutor final : public Executor {
 public:
  VirtualExecutor(std::uint64_t seed, TimePoint now) : random_(seed), now_(now) {}

  void submit_job(std::unique_ptr<Job> job) override;
  void set_max_delay(Duration max_delay) { max_delay_ = max_delay; }
  /// Runs or completes one due job. Returns false if none is due. Later submissions are dated `now`.
  bool advance_job(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

 private:
  struct PendingJob {
    std::unique_ptr<Job> job;
    bool has_run = false;
  };

  Duration draw_delay();

  Random random_;
  TimePoint now_;
  Duration max_delay_{};
  std::multimap<TimePoint, PendingJob> jobs_;
};

}  // namespace crossflow
