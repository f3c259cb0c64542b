// Lets a driver choose where a coordinator's rounds are solved.
#pragma once

#include "base/core/executor.hpp"
#include "mesh/allocation/round_solver.hpp"
#include "mesh/control/control_inputs.hpp"

namespace crossflow {

class RoundExecutor {
 public:
  virtual ~RoundExecutor() = default;
  /// Passes solve_round(*input) to `callback` on the node's thread, at once or before a later poll.
  virtual void start_round(std::shared_ptr<const RoundInput> input, ControlInputs::RoundCallback callback) = 0;
  /// Returns the value of ControlSettings::summary_codec.
  virtual SummaryCodec* get_summary_codec() { return nullptr; }
};

/// Solves rounds as jobs, because a round of a large fleet would stop the node's links for too long.
class JobRoundExecutor final : public RoundExecutor {
 public:
  /// `executor` should run no other jobs, so that a slow disk delays no round.
  explicit JobRoundExecutor(Executor& executor) : executor_(executor) {}

  void start_round(std::shared_ptr<const RoundInput> input, ControlInputs::RoundCallback callback) override {
    executor_.submit_work(
        [round = std::move(input)] { return std::make_shared<const RoundOutput>(solve_round(*round)); },
        [finish = std::move(callback)](auto output, TimePoint /*now*/) { finish(std::move(output)); });
  }

 private:
  Executor& executor_;
};

}  // namespace crossflow
