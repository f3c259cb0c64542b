// Starts, signals and reaps the processes of this host's nodes.
#pragma once

#include "testbed/emulator/progress_display.hpp"
#include "testbed/emulator/speed_limiter.hpp"

namespace crossflow {

/// The kernel kills every node when the thread that started it ends, so no node outlives a crashed launcher.
class NodeProcesses {
 public:
  NodeProcesses(const RunContext& context, const ProgressDisplay& display);
  ~NodeProcesses() { kill_nodes(); }

  /// Until schedule_faults(), a node that exits aborts the run.
  void start_nodes();
  /// Schedules the kill, wipe, pause and slow faults. From now on, a node that exits by itself is restarted.
  void schedule_faults();
  /// Resumes the paused nodes, and starts no further fault or process.
  void stop_faults();
  /// Sends SIGKILL to every node, and waits for them.
  void kill_nodes();

  /// Returns nullopt if the node is down, is being killed or is paused.
  [[nodiscard]] std::optional<pid_t> find_responsive_process(NodeIndex node) const;
  /// Covers running and terminated processes.
  [[nodiscard]] double get_cpu_seconds() const;
  /// Has an entry for each role of which a process has run.
  [[nodiscard]] std::map<Role, double> get_role_cpu_seconds() const;
  /// Returns one sentence for each exit that no fault caused. Thread-safe.
  [[nodiscard]] std::vector<std::string> get_unexpected_exits() const;

 private:
  struct NodeState {
    std::optional<pid_t> process_id;
    std::size_t outage_count = 0;  // Faults may overlap.
    std::size_t pause_count = 0;
    bool is_killed = false;
    bool needs_wipe = false;
  };

  void begin_fault(const ScenarioFault& fault);
  void end_fault(const ScenarioFault& fault);
  void send_signal(NodeIndex node, int number) const;
  void start_node_if_due(NodeIndex node);
  void reap_processes(int wait_options);
  void handle_unexpected_exit(NodeIndex node, int status);

  RunContext context_;
  const ProgressDisplay& display_;
  std::string executable_path_;
  SpeedLimiter speed_limiter_{context_};
  std::vector<NodeState> nodes_;
  std::map<pid_t, NodeIndex> process_nodes_;
  mutable std::mutex mutex_;  // Guards the next member.
  std::vector<std::string> unexpected_exits_;
  std::map<Role, double> reaped_cpu_seconds_;
  bool is_starting_ = true;
  bool is_stopped_ = false;
};

}  // namespace crossflow
