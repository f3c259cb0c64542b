// The CPU time of one simulated node's control plane. The measured time never affects the simulation, and a modeled
// one delays each round.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "base/core/random.hpp"
#include "node/common/control_timer.hpp"
#include "node/common/round_executor.hpp"

namespace crossflow {

/// Returns the time of solve_round() on a server's core, from the size of the problem and the solver's counts.
Duration estimate_solver_time(const RoundInput& input, const RoundOutput& output);

/// The recent rounds of all simulated coordinators. Most of them have equal inputs, which are then solved only once.
class RoundCache {
 public:
  struct Round {
    std::shared_ptr<const RoundInput> input;
    std::once_flag solved_flag;
    std::shared_ptr<const RoundOutput> output;
    Duration cpu_time{};
    Duration modeled_time{};  ///< On a server's core.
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
  struct Settings {
    double core_slowdown = 1;  ///< Multiplies the modeled time.
    Duration poll_interval{};  ///< A round ends at the nearest step.
    SummaryCodec* summary_codec = nullptr;
  };

  ControlProfile(RoundCache& cache, Settings settings, std::uint64_t seed)
      : cache_(cache), settings_(settings), random_(seed) {}

  void start_interval() override;
  void stop_interval() override;
  void start_round(std::shared_ptr<const RoundInput> input, ControlInputs::RoundCallback callback) override;
  SummaryCodec* get_summary_codec() override { return settings_.summary_codec; }

  /// Completes the rounds that are due. Later rounds start at `now`.
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_wake_time() const {
    return pending_rounds_.empty() ? TimePoint::max() : pending_rounds_.begin()->first;
  }
  /// Call when the node's process ends.
  void discard_rounds() { pending_rounds_.clear(); }

  [[nodiscard]] Duration get_estimated_total() const { return estimated_total_; }
  [[nodiscard]] const std::vector<Duration>& get_sampled_rounds() const { return sampled_rounds_; }

 private:
  RoundCache& cache_;
  Settings settings_;
  Random random_;
  TimePoint now_;
  std::multimap<TimePoint, std::function<void()>> pending_rounds_;
  std::optional<Duration> start_;
  Duration estimated_total_{};
  std::vector<Duration> sampled_rounds_;
};

}  // namespace crossflow
