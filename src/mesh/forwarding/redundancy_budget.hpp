// Limits the part of a link that redundant symbols use.
#pragma once

#include "base/core/time.hpp"

namespace crossflow {

/// A token bucket in link time, which also charges what it refuses. A link that is offered more than its fraction
/// therefore carries no redundancy at all: a part of each file's would cost as much, and protect none of the files.
class RedundancyBudget {
 public:
  /// Returns whether symbols that occupy the link for `link_time` fit `fraction` of the recent past.
  bool admit_symbols(Duration link_time, double fraction, TimePoint now) {
    const Duration cost = from_seconds(to_seconds(link_time) / fraction);
    virtual_finish_time_ = std::min(std::max(virtual_finish_time_, now) + cost, now + 2 * kAveragingPeriod);
    return virtual_finish_time_ <= now + kAveragingPeriod;
  }

 private:
  static constexpr Duration kAveragingPeriod = 10s;

  TimePoint virtual_finish_time_ =
      TimePoint::min();  ///< When the fraction will have covered everything that was offered.
};

}  // namespace crossflow
