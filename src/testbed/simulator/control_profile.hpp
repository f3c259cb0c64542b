// The CPU time of one simulated node's control plane. It never affects the simulation.
#pragma once

#include <vector>

#include "base/random.hpp"
#include "base/time.hpp"
#include "node/common/control_timer.hpp"

namespace crossflow {

/// Times a random sample of the intervals, because the thread's CPU clock costs a system call.
class ControlProfile final : public ControlTimer {
 public:
  explicit ControlProfile(std::uint64_t seed) : random_(seed) {}

  void start_interval() override;
  void stop_interval(bool has_solved_round) override;

  [[nodiscard]] Duration get_estimated_total() const { return estimated_total_; }
  [[nodiscard]] const std::vector<Duration>& get_sampled_rounds() const { return sampled_rounds_; }

 private:
  Random random_;
  std::optional<Duration> start_;
  Duration estimated_total_{};
  std::vector<Duration> sampled_rounds_;
};

}  // namespace crossflow
