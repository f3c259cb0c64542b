// Finds the links of a shared congestion controller whose loss occurs on their own path.
#pragma once

#include <memory>
#include <vector>

#include "base/core/time.hpp"
#include "mesh/link/loss_sample.hpp"

namespace crossflow {

struct PathLoss {
  LossSample interval_sample;
  LossSample sample;  ///< Since the last comparison, of the intervals during and shortly after any link's loss.
  bool is_separate = false;
};

/// A common bottleneck drops the packets of all links that send at the same time. A link that loses far more than
/// another therefore has a bottleneck of its own, such as a policer.
class PathLossComparator {
 public:
  /// The path is removed when the result is destroyed.
  [[nodiscard]] std::shared_ptr<PathLoss> add_path();
  /// May change `is_separate` of any path.
  void add_sample(PathLoss& path, const LossSample& sample, TimePoint now);

 private:
  std::vector<std::weak_ptr<PathLoss>> paths_;
  TimePoint interval_end_ = TimePoint::min();
  TimePoint lossy_period_end_ = TimePoint::min();
};

}  // namespace crossflow
