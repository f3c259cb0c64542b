// The rate limit of a source or a link that cannot send what the rounds allocate to it (journal/usable-rates.md).
#pragma once

#include <utility>

#include "base/core/time.hpp"
#include "base/core/units.hpp"

namespace crossflow {

class UsableRate {
 public:
  void add_sent_bytes(ByteCount byte_count) { sent_bytes_ += static_cast<double>(byte_count); }
  void add_expired_bytes(double byte_count) { new_expired_bytes_ += byte_count; }
  /// Forgets the expired bytes since the last update_limit().
  void discard_expired_bytes() { new_expired_bytes_ = 0; }
  /// Ages the counts. Returns the highest rate that rounds should allocate, or 0 for no limit.
  BytesPerSecond update_limit(std::size_t symbol_bytes, TimePoint now) {
    const double decay = 1 / (1 + to_seconds(now - std::exchange(update_time_, now)) / to_seconds(kTimeConstant));
    sent_bytes_ *= decay;
    if (new_expired_bytes_ > 0) limit_end_ = now + kTimeConstant;
    expired_bytes_ = now < limit_end_ ? decay * (expired_bytes_ + std::exchange(new_expired_bytes_, 0)) : 0;
    if (expired_bytes_ <= kToleratedExpiredRatio * sent_bytes_ + static_cast<double>(symbol_bytes)) return 0;
    const auto min_bytes = static_cast<double>(kMinSymbolCount * symbol_bytes);
    return (kSentFactor * sent_bytes_ + kExpiredFactor * expired_bytes_ + min_bytes) / to_seconds(kTimeConstant);
  }

 private:
  static constexpr Duration kTimeConstant = 1s;
  static constexpr double kToleratedExpiredRatio = 0.2;
  /// With these, the limit converges to 1.8 times the sent rate, so bytes keep expiring until the cause has ended.
  static constexpr double kSentFactor = 1.4;
  static constexpr double kExpiredFactor = 0.5;
  static constexpr std::size_t kMinSymbolCount = 8;

  double sent_bytes_ = 0;
  double expired_bytes_ = 0;
  double new_expired_bytes_ = 0;
  TimePoint update_time_;
  TimePoint limit_end_;
};

}  // namespace crossflow
