// Samples the nodes' reports and follows the ground nodes' decode logs.
#pragma once

#include "testbed/emulated_network/decode_log.hpp"
#include "testbed/emulator/node_clients.hpp"
#include "testbed/emulator/node_processes.hpp"

namespace crossflow {

class UserFileTracker;

class FleetMonitor {
 public:
  FleetMonitor(const RunContext& context, const NodeProcesses& processes, NodeClients& clients,
               UserFileTracker& user_files);

  /// Call it once the time origin is set.
  void start_sampling();
  /// Requests a last report from each node.
  void stop_sampling();
  [[nodiscard]] bool is_idle() const { return pending_count_ == 0; }
  void read_decode_logs();

  /// Returns the fraction of the nodes' timers that ran late between samples, which excludes the start-up.
  [[nodiscard]] double get_late_fraction() const { return late_steps_ / std::max(timed_steps_, 1.0); }

 private:
  struct NodeState {
    bool has_pending_request = false;
    double request_time_s = 0;
    std::optional<pid_t> sampled_process_id;
    LoopStatistics loop;
  };

  [[nodiscard]] bool is_sample_due(NodeIndex node) const;
  void request_report(NodeIndex node);
  void handle_report(NodeIndex node, pid_t process_id, NodeReport report);

  RunContext context_;
  const NodeProcesses& processes_;
  NodeClients& clients_;
  UserFileTracker& user_files_;
  std::vector<NodeState> nodes_;
  std::vector<DecodeLogReader> decode_logs_;
  std::size_t pending_count_ = 0;
  double timed_steps_ = 0;
  double late_steps_ = 0;
  bool is_stopped_ = false;
};

}  // namespace crossflow
