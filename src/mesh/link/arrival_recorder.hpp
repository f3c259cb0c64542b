// Collects the arrival statistics from which the peer estimates loss, delay and capacity.
#pragma once

#include "base/core/time.hpp"
#include "base/wire/control_packet.hpp"

namespace crossflow {

/// Returns the wire form of a time: microseconds modulo 2^32.
constexpr std::uint32_t to_wire_microseconds(TimePoint time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

class ArrivalRecorder {
 public:
  /// Call once for each distinct, authentic packet.
  void record_arrival(std::uint64_t number, bool is_back_to_back, bool is_full_size, TimePoint arrival) {
    ++received_count_;
    if (is_full_size) highest_full_size_number_ = std::max(highest_full_size_number_, number);
    if (number < highest_number_) return;
    if (number > highest_number_ + 1) ++gap_count_;
    if (is_back_to_back && number == highest_number_ + 1 && highest_number_ != 0) {
      ++pair_count_;
      pair_time_ += std::max(arrival - highest_arrival_, 0ns);
    }
    highest_number_ = number;
    highest_arrival_ = arrival;
  }

  void fill_feedback(Feedback& feedback, TimePoint now) const {
    if (highest_number_ == 0) return;
    feedback.highest_packet_number = highest_number_;
    feedback.missing_packet_count = highest_number_ - received_count_;
    feedback.arrival_microseconds = to_wire_microseconds(highest_arrival_);
    feedback.delay_microseconds = to_wire_microseconds(now) - feedback.arrival_microseconds;
    feedback.short_packet_run = highest_number_ - highest_full_size_number_;
    feedback.gap_count = gap_count_;
    feedback.pair_count = pair_count_;
    feedback.pair_nanoseconds = static_cast<std::uint64_t>(pair_time_.count());
  }

  /// Returns the runs of lost packets per packet that the peer has sent in the session.
  [[nodiscard]] double get_loss_event_rate() const {
    return static_cast<double>(gap_count_) / static_cast<double>(highest_number_ + 1);
  }

 private:
  std::uint64_t highest_full_size_number_ = 0;
  std::uint64_t highest_number_ = 0;
  std::uint64_t received_count_ = 0;
  std::uint64_t gap_count_ = 0;
  std::uint64_t pair_count_ = 0;
  TimePoint highest_arrival_;
  Duration pair_time_{};
};

}  // namespace crossflow
