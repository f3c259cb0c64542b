// The CPU time of one simulated node's control plane. It never affects the simulation.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "base/core/random.hpp"
#include "node/common/control_timer.hpp"
#include "node/common/round_executor.hpp"

namespace crossflow {

/// The recent rounds of all simulated coordinators. Most of them have equal inputs, which are then solved only once.
class RoundCache {
 public:
  struct Round {
    std::shared_ptr<const RoundInput> input;
    std::once_flag solved_flag;
    std::shared_ptr<const RoundOutput> output;
    Duration cpu_time{};
  };

  /// Any thread may call this.
  std::shared_ptr<const Round> find_or_solve_round(const std::shared_ptr<const RoundInput>& input);

 private:
  std::mutex mutex_;
  std::deque<std::shared_ptr<Round>> rounds_;  ///< Newest first.
};

/// Times a random sample of the intervals, because the thread's CPU clock costs a system call. A cached round counts
/// with the time that it took to solve.
class ControlProfile final : public ControlTimer, public RoundExecutor {
 public:
  ControlProfile(RoundCache& cache, std::uint64_t seed) : cache_(cache), random_(seed) {}

  void start_interval() override;
  void stop_interval() override;
  void start_round(std::shared_ptr<const RoundInput> input, ControlInputs::RoundCallback callback) override;

  [[nodiscard]] Duration get_estimated_total() const { return estimated_total_; }
  [[nodiscard]] const std::vector<Duration>& get_sampled_rounds() const { return sampled_rounds_; }

 private:
  RoundCache& cache_;
  Random random_;
  std::optional<Duration> start_;
  Duration estimated_total_{};
  std::vector<Duration> sampled_rounds_;
};

}  // namespace crossflow
