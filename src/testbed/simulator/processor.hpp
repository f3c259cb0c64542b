// Charges the steps of a simulated node to a finite number of cores (journal/simulated-processors.md).
#pragma once

#include "testbed/scenario/scenario.hpp"

namespace crossflow {

/// The work of one step. Only data packets count, because control packets do not shrink with the scale.
struct StepWork {
  ByteCount received_bytes = 0;
  ByteCount sent_bytes = 0;
  ByteCount source_bytes = 0;  ///< Read from the node's own spool. Later steps may send them.
};

/// All cores share each step's work, and the next step waits for them. As in the daemon, an overloaded node therefore
/// polls late, and its datagrams wait in the socket buffer.
class Processor {
 public:
  Processor(const Scenario& scenario, Role role, Duration poll_interval)
      : poll_interval_(poll_interval),
        core_count_(scenario.processors.core_counts[static_cast<std::size_t>(role)]),
        step_s_(to_seconds(scenario.processors.step_time)),
        send_s_per_byte_(scenario.processors.hop_s_per_gb / 2e9 / scenario.scale),
        receive_s_per_byte_(role == Role::Ground ? scenario.processors.ground_s_per_gb / 1e9 / scenario.scale
                                                 : send_s_per_byte_),
        source_s_per_byte_(scenario.processors.source_s_per_gb / 1e9 / scenario.scale) {}

  void charge_step(const StepWork& work, TimePoint now) {
    // A batch does not shrink with the scale, so its cost is spread over the packets that follow it.
    const ByteCount source_bytes = std::min(uncharged_source_bytes_ += work.source_bytes, work.sent_bytes);
    uncharged_source_bytes_ -= source_bytes;
    const double work_s = step_s_ + work.received_bytes * receive_s_per_byte_ + work.sent_bytes * send_s_per_byte_ +
                          source_bytes * source_s_per_byte_;
    charged_s_ += work_s;
    if (!core_count_) return;
    end_time_ = std::max(end_time_, now) + from_seconds(work_s / *core_count_);
    next_step_time_ = end_time_ - poll_interval_;
  }

  /// Steps are multiples of `poll_interval`. The next one is that within which the cores become free, so they lose no
  /// time.
  [[nodiscard]] TimePoint get_next_step_time() const { return next_step_time_; }
  /// Returns how many bytes one step may receive, or nullopt if the cores are infinitely fast.
  [[nodiscard]] std::optional<ByteCount> get_receive_limit() const {
    if (!core_count_) return std::nullopt;
    return static_cast<ByteCount>(kMaxReceiveSeconds * *core_count_ / receive_s_per_byte_);
  }
  [[nodiscard]] double get_charged_seconds() const { return charged_s_; }

 private:
  /// The daemon also polls between its reads of a full socket.
  static constexpr double kMaxReceiveSeconds = 0.01;

  Duration poll_interval_;
  std::optional<double> core_count_;
  double step_s_;
  double send_s_per_byte_;
  double receive_s_per_byte_;
  double source_s_per_byte_;
  ByteCount uncharged_source_bytes_ = 0;
  double charged_s_ = 0;
  TimePoint end_time_ = TimePoint::min();
  TimePoint next_step_time_ = TimePoint::min();
};

}  // namespace crossflow
