// Counts of lost packets, and the confidence bounds that they give.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace crossflow {

struct LossSample {
  std::uint64_t sent_count = 0;
  std::uint64_t lost_count = 0;
  std::uint64_t gap_count = 0;  ///< Runs of lost packets.

  LossSample& operator+=(const LossSample& other) {
    sent_count += other.sent_count;
    lost_count += other.lost_count;
    gap_count += other.gap_count;
    return *this;
  }

  [[nodiscard]] std::uint64_t get_delivered_count() const { return sent_count - std::min(lost_count, sent_count); }
  /// Returns the lost packets for each delivered one.
  [[nodiscard]] double get_odds() const {
    return static_cast<double>(lost_count) / std::max(1.0, static_cast<double>(get_delivered_count()));
  }
  /// True if the gaps are about as short as those of random loss. A full queue drops the rest of a burst.
  [[nodiscard]] bool has_independent_losses() const {
    return static_cast<double>(lost_count) < 1.25 * (1 + get_odds()) * static_cast<double>(gap_count);
  }
  [[nodiscard]] double get_max_odds() const { return get_odds() * get_odds_margin(); }
  [[nodiscard]] bool exceeds_odds(double odds) const { return get_odds() > odds * get_odds_margin(); }
  /// Returns the factor by which the true odds may differ from get_odds(): 6.3 for 16 gaps, and 2 for 100. It is the
  /// likelihood-ratio bound for gaps and clear runs of exponential length, so a fade is one observation however long.
  [[nodiscard]] double get_odds_margin() const {
    constexpr double kLogLikelihoodRatio = 12;
    return std::exp(2 * std::acosh(std::exp(kLogLikelihoodRatio / 2 / std::max(1.0, static_cast<double>(gap_count)))));
  }
};

}  // namespace crossflow
