// Collects the arrival statistics from which the peer estimates loss, delay and capacity.
#pragma once

#include <vector>

#include "base/core/time.hpp"
#include "base/wire/control_packet.hpp"

namespace crossflow {

/// Returns the wire form of a time: microseconds modulo 2^32.
constexpr std::uint32_t to_wire_microseconds(TimePoint time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

/// A pair is two consecutive packets that were sent back to back. Its time is negative if they arrive in reverse, so
/// the jitter of all but the first and last packet of a burst cancels (journal/backhaul.md).
class ArrivalRecorder {
 public:
  /// Call once for each distinct, authentic packet.
  void record_arrival(std::uint64_t number, bool is_back_to_back, bool is_full_size, TimePoint arrival);
  /// Records the packets that arrived together with the highest one, and were sent back to back after it with the full
  /// size. Bit i of the odd `offset_mask` stands for the number that exceeds that packet's by i.
  void extend_arrival(std::uint64_t offset_mask);
  /// The peer repairs every packet that is missing below the reported one. On a path that reorders, the report
  /// therefore ends before a packet that may still arrive.
  void fill_feedback(Feedback& feedback, TimePoint now);
  [[nodiscard]] bool has_unreported_packets() const { return reported_number_ < highest_number_; }

  /// Returns the runs of lost packets per packet that the peer has sent in the session.
  [[nodiscard]] double get_loss_event_rate() const {
    return static_cast<double>(reported_gap_count_) / static_cast<double>(highest_number_ + 1);
  }

 private:
  struct Arrival {
    std::uint64_t number = 0;
    TimePoint time;
    bool is_back_to_back = false;
    bool is_paired = false;  ///< Its pair with the previous packet has been counted.
  };
  /// The pairs since the last precise measurement.
  struct Measurement {
    double pair_count = 0;
    double run_count = 0;  ///< Runs of adjacent pairs.
    double nanoseconds = 0;
  };

  Arrival& get_slot(std::uint64_t number) { return history_[number & (history_.size() - 1)]; }
  Arrival* find_arrival(std::uint64_t number);
  void grow_history(std::uint64_t depth);
  void add_pair(const Arrival& first, Arrival& second, bool precedes_pair);
  void add_jitter_sample(double nanoseconds);
  void report_pairs();
  std::uint64_t select_reported_number(TimePoint now);

  std::vector<Arrival> history_ = std::vector<Arrival>(2);  // A power of two. It grows with the depth of reordering.
  std::uint64_t first_known_number_ = 0;                    // The history may lack earlier packets that have arrived.
  std::uint64_t highest_full_size_number_ = 0;
  std::uint64_t highest_number_ = 0;
  std::uint64_t received_count_ = 0;
  std::uint64_t gap_count_ = 0;  // Falls when late packets close a gap.
  std::uint64_t pair_count_ = 0;
  Measurement measurement_;
  double jitter_variance_ = 0;  // Of one arrival, in square nanoseconds. Only reordering reveals it.

  // The totals on the wire never decrease.
  std::uint64_t reported_number_ = 0;
  std::uint64_t reported_gap_count_ = 0;
  std::uint64_t reported_pair_count_ = 0;
  std::uint64_t reported_pair_nanoseconds_ = 0;
};

}  // namespace crossflow
