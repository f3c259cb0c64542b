// Limits a link whose policer passes less than the smallest window of its CongestionController.
#pragma once

#include <optional>

#include "base/core/units.hpp"
#include "mesh/link/loss_sample.hpp"

namespace crossflow {

/// A policer delivers the same rate however much is sent, and a channel delivers the same fraction. A link that loses
/// over half of its packets is therefore limited to slightly more than it delivers, unless the delivery then falls too.
class PolicerLimit {
 public:
  /// `packet_bytes` is the size of a data packet.
  explicit PolicerLimit(ByteCount packet_bytes) : packet_bytes_(packet_bytes) {}

  /// `sample` is empty after an outage. A limit starts only below `max_policed_rate`, and ends at `link_rate`.
  void add_sample(const LossSample& sample, Rate max_policed_rate, Rate link_rate, TimePoint now);

  /// Returns `rate`, or the limit if that is lower.
  [[nodiscard]] Rate limit_rate(Rate rate) const { return limit_ ? std::min(rate, limit_->rate) : rate; }
  /// Returns what the link delivers at the limit, if there is one.
  [[nodiscard]] std::optional<Rate> get_capacity() const {
    return limit_ ? std::optional(limit_->capacity) : std::nullopt;
  }

 private:
  struct Limit {
    Rate rate;
    Rate capacity;
    unsigned interval_count = 0;  ///< Since the last reduction.
  };

  void reduce_limit(Rate delivery_rate);
  void update_limit(const LossSample& sample, Rate delivery_rate, TimePoint now);

  ByteCount packet_bytes_;
  std::optional<Limit> limit_;
  LossSample interval_sample_;
  TimePoint interval_start_;
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace crossflow
