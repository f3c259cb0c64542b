// The links from one node to the ground nodes. They share that node's uplink, but each can have a bottleneck of its
// own, such as a policer or a busy receiver (journal/backhaul.md).
#pragma once

#include <memory>
#include <vector>

#include "mesh/link/congestion_controller.hpp"
#include "mesh/link/policer_limit.hpp"

namespace crossflow {

/// The links obey one congestion controller, so together they compete like one TCP connection. The uplink drops the
/// packets of all that send, so a link that loses far more than the others gets a controller of its own.
class BackhaulGroup {
 public:
  struct Path {
    std::shared_ptr<CongestionController> controller;
    std::shared_ptr<PolicerLimit> policer;  ///< The paths behind one policer share it while it has a limit.
    LossSample interval_sample;
    LossSample sample;  ///< Of the intervals in which any path had loss, since the last comparison.
    int lossy_interval_count = 0;
    TimePoint loss_time = TimePoint::min();
    Duration queueing_delay{};
    TimePoint report_time = TimePoint::min();
  };

  BackhaulGroup(ByteCount packet_bytes, Duration poll_interval, TimePoint now);

  /// The path is removed when the result is destroyed.
  [[nodiscard]] std::shared_ptr<Path> add_path();
  /// May replace the controller of any path.
  void add_report(Path& path, const LossSample& sample, Duration queueing_delay, TimePoint now);
  [[nodiscard]] bool is_shared(const Path& path) const { return path.controller == controller_; }
  /// Returns a limit that other paths have and `path` lacks, or null. Only traffic shows whether it applies to `path`.
  [[nodiscard]] std::shared_ptr<PolicerLimit> find_other_policer(const Path& path) const;
  /// Returns the part of the queueing delay of `path` that every report since `start_time` has shown.
  [[nodiscard]] Duration get_common_delay(const Path& path, TimePoint start_time) const;

 private:
  void compare_losses(const std::vector<std::shared_ptr<Path>>& paths, TimePoint now);

  std::shared_ptr<CongestionController> controller_;
  std::weak_ptr<PolicerLimit> active_policer_;  ///< Of the last path that has reported with a limit.
  std::vector<std::weak_ptr<Path>> paths_;
  TimePoint interval_end_ = TimePoint::min();
};

}  // namespace crossflow
