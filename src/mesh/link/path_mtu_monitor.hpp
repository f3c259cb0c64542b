// Detects a path that delivers short packets and drops those of full size, as RFC 8899 does with padded probes.
#pragma once

#include <cstdint>

#include "base/wire/control_packet.hpp"

namespace crossflow {

/// Each round trip in which packets of full size were sent is one check. A fade fails only one check, however long it
/// lasts, because a check ends only with feedback about a later packet.
class PathMtuMonitor {
 public:
  /// Call after each transmission, with the number of the last packet of full size.
  void record_sent(std::uint64_t full_size_number) {
    last_sent_number_ = full_size_number;
    if (!has_open_check()) check_number_ = full_size_number;
  }

  /// `feedback` must report a higher packet than the previous one.
  void add_feedback(const Feedback& feedback) {
    const std::uint64_t delivered_number = feedback.highest_packet_number - feedback.short_packet_run;
    if (delivered_number > delivered_number_) {
      delivered_number_ = delivered_number;
      failure_count_ = 0;
    } else if (has_open_check() && feedback.highest_packet_number >= check_number_ && !is_black_hole()) {
      ++failure_count_;
    }
    reported_number_ = feedback.highest_packet_number;
    record_sent(last_sent_number_);
  }

  /// True if packets of full size are known to arrive.
  [[nodiscard]] bool is_confirmed() const { return delivered_number_ > 0 && !is_black_hole(); }
  [[nodiscard]] bool is_black_hole() const { return failure_count_ == kBlackHoleFailureCount; }
  [[nodiscard]] bool needs_padded_probe() const { return !is_confirmed() && !has_open_check(); }

 private:
  /// At 25% loss, one in 17 million sequences of single packets fails this often.
  static constexpr unsigned kBlackHoleFailureCount = 12;

  [[nodiscard]] bool has_open_check() const { return check_number_ > reported_number_; }

  std::uint64_t last_sent_number_ = 0;
  std::uint64_t check_number_ = 0;
  std::uint64_t reported_number_ = 0;
  std::uint64_t delivered_number_ = 0;
  unsigned failure_count_ = 0;
};

}  // namespace crossflow
