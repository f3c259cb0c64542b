#include "daemon/runtime/event_loop.hpp"

#include "daemon/runtime/clock.hpp"
#include "mesh/link/link.hpp"
#include "mesh/link/packet_offload.hpp"

namespace crossflow {
namespace {

/// The offset between the clocks changes only when the wall clock is set. Smaller differences are measurement noise.
constexpr Duration kMinClockStep = 500us;

}  // namespace

EventLoop::EventLoop(Node& node, Network& network, TaskQueue& tasks, Duration poll_interval, WallClock wall_clock)
    : node_(node),
      network_(network),
      tasks_(tasks),
      poll_interval_(poll_interval),
      coalescer_(poll_interval),
      wall_clock_(wall_clock),
      descriptors_(network.get_descriptors()) {}

void EventLoop::run(const TaskQueue::Task& before_poll, const TaskQueue::Task& after_poll) {
  network_.set_decryption_target(*this);
  const Network::DatagramHandler handler = [&](PortIndex port, ByteView datagram, TimePoint arrival, TimePoint now) {
    ++datagram_count_;
    node_.handle_datagram(port, datagram, arrival, now);
  };
  while (true) {
    const TimePoint step_start = TimePoint::clock::now();
    update_wall_clock(step_start);
    const bool has_run_tasks = tasks_.run_tasks(step_start);
    if (is_stopping_) return;
    if (has_run_tasks) descriptors_ = network_.get_descriptors();
    datagram_count_ = 0;
    network_.receive_datagrams(wall_clock_, handler);

    const TimePoint now = TimePoint::clock::now();
    if (has_run_tasks || datagram_count_ > 0 || (node_wake_time_ && *node_wake_time_ <= now)) {
      const std::uint64_t sent_count = network_.get_counters().sent_datagrams;
      before_poll(now);
      node_.poll(now, network_.get_sink(wall_clock_.to_wall_time(now)));
      network_.flush_datagrams();
      node_wake_time_ = node_.get_wake_time();
      coalescer_.record_step(step_start, datagram_count_ + network_.get_counters().sent_datagrams - sent_count,
                             node_.tolerates_late_steps());
      ++statistics_.polls;
      after_poll(now);
    }
    wait_for_work(step_start);
  }
}

ReceiveKey EventLoop::get_receive_key(PortIndex port) const { return node_.get_link(port).get_receive_key(); }

void EventLoop::handle_decrypted_packets(PortIndex port, const DecryptedPackets& packets, TimePoint now) {
  datagram_count_ += packets.symbols.size();
  node_.get_link(port).handle_decrypted_packets(packets, now);
}

void EventLoop::update_wall_clock(TimePoint now) {
  const WallClock wall_clock = read_wall_clock();
  if (std::chrono::abs(wall_clock.offset - wall_clock_.offset) < kMinClockStep) return;
  wall_clock_ = wall_clock;
  node_.set_wall_clock(wall_clock, now);
  node_wake_time_ = now;
}

void EventLoop::wait_for_work(TimePoint step_start) {
  const bool is_busy = step_start < coalescer_.get_end_time();
  const TimePoint next_step = is_busy ? coalescer_.get_end_time() : round_up(step_start + 1ns);
  OptionalTime wake_time = is_busy ? next_step : get_earliest(node_wake_time_, network_.get_wake_time());
  if (wake_time) wake_time = round_up(std::clamp(*wake_time, next_step, next_step + 24h));
  tasks_.wait_for_input(wake_time == next_step ? std::span<const int>() : descriptors_, wake_time);
  ++statistics_.wakeups;
  if (wake_time) record_lateness(TimePoint::clock::now() - *wake_time);
}

void EventLoop::record_lateness(Duration lateness) {
  if (lateness < 0ns) return;
  ++statistics_.timed_steps;
  if (lateness > poll_interval_) ++statistics_.late_steps;
  statistics_.total_lateness += lateness;
  statistics_.max_lateness = std::max(statistics_.max_lateness, lateness);
}

TimePoint EventLoop::round_up(TimePoint time) const {
  return TimePoint((time.time_since_epoch() + poll_interval_ - 1ns) / poll_interval_ * poll_interval_);
}

}  // namespace crossflow
