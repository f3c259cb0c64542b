// Drives a node with the real clock and network (journal/event-loop.md).
#pragma once

#include "daemon/runtime/network.hpp"
#include "daemon/runtime/task_queue.hpp"
#include "node/common/node.hpp"
#include "node/common/step_coalescer.hpp"

namespace crossflow {

/// A step delivers all pending datagrams and tasks, then polls the node once. Deadlines are rounded up to a multiple of
/// `poll_interval` on the monotonic clock, which all processes of a machine share. Datagrams wake an idle node at once,
/// and wait for a later multiple on a busy one. Only the loop's thread may call any member.
class EventLoop final : private DecryptionTarget {
 public:
  EventLoop(Node& node, Network& network, TaskQueue& tasks, Duration poll_interval, WallClock wall_clock);

  /// Runs until a task calls stop(). Calls `before_poll` and `after_poll` around each poll of the node.
  void run(const TaskQueue::Task& before_poll, const TaskQueue::Task& after_poll);
  void stop() { is_stopping_ = true; }

  [[nodiscard]] const LoopStatistics& get_statistics() const { return statistics_; }

 private:
  [[nodiscard]] ReceiveKey get_receive_key(PortIndex port) const override;
  void handle_decrypted_packets(PortIndex port, const DecryptedPackets& packets, TimePoint now) override;
  void update_wall_clock(TimePoint now);
  void wait_for_work(TimePoint step_start);
  void record_lateness(Duration lateness);
  [[nodiscard]] TimePoint round_up(TimePoint time) const;

  Node& node_;
  Network& network_;
  TaskQueue& tasks_;
  Duration poll_interval_;
  StepCoalescer coalescer_;
  WallClock wall_clock_;
  std::vector<int> descriptors_;
  OptionalTime node_wake_time_ = TimePoint();
  LoopStatistics statistics_;
  std::size_t datagram_count_ = 0;  // Of the current step.
  bool is_stopping_ = false;
};

}  // namespace crossflow
