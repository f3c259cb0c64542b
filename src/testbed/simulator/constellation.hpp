// Steps all simulated hosts through virtual time (journal/simulator.md).
#pragma once

#include <deque>

#include "base/core/parallel_loop.hpp"
#include "testbed/simulator/simulated_host.hpp"

namespace crossflow {

/// A packet arrives later than it is sent, so it is delivered in a later step, and the hosts of one step are
/// independent. They run in parallel, and the results do not depend on the thread count.
class Constellation {
 public:
  Constellation(std::vector<HostSettings> hosts, const HostEnvironment& environment, std::size_t thread_count);

  /// `now` is a multiple of the nodes' poll_interval, and increases. Returns the hosts that had work.
  std::span<const NodeIndex> run_step(TimePoint now);

  std::deque<SimulatedHost>& get_hosts() { return hosts_; }
  /// The disk that the ground nodes share.
  SimulatedDisk& get_store_disk() { return store_disk_; }

 private:
  void plan_tasks(TimePoint now);

  SimulatedDisk& store_disk_;
  std::deque<SimulatedHost> hosts_;
  std::vector<NodeIndex> ground_hosts_;
  std::vector<NodeIndex> mesh_hosts_;

  std::vector<NodeIndex> due_hosts_;
  std::vector<std::span<const NodeIndex>> tasks_;
  std::vector<BurstPool> pools_;
  ParallelLoop loop_;
};

}  // namespace crossflow
