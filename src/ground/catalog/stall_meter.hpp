// Tells a store that is slow from one that is busy, by what all ground nodes have stored in it
// (journal/store-choice.md).
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "base/core/time.hpp"

namespace crossflow {

/// Thread-safe, and does not block.
class StallMeter {
 public:
  /// The stored bytes by upload ID.
  using Progress = std::map<std::uint64_t, std::uint64_t>;

  /// A period in which writes have waited, although their store took far less than another could.
  struct Stall {
    Duration duration{};
    double bytes_per_second = 0;
    double other_bytes_per_second = 0;

    /// True if the upload would finish sooner in the other store, and has waited for `min_duration` and as long as
    /// sending `stored_bytes` again takes. A wrong guess thus costs at most twice the time.
    [[nodiscard]] bool justifies_move(std::uint64_t stored_bytes, std::uint64_t remaining_bytes,
                                      Duration min_duration) const;
  };

  /// Call it about every second while the writes of `key` wait or fail. `other_bytes_per_second` is the rate of the
  /// best other store, if that is known. Returns nullopt if `progress` has advanced fast enough, or if
  /// `catalog_latency`, which lowers the progress of every store, can explain the stall.
  std::optional<Stall> record_stall(std::uint64_t key, const Progress& progress,
                                    std::optional<double> other_bytes_per_second, TimePoint now,
                                    Duration catalog_latency = {});

 private:
  struct Period {
    TimePoint start_time;
    Progress progress;  ///< At report_time.
    TimePoint report_time;
    std::uint64_t new_bytes = 0;
    Duration max_catalog_latency{};
  };

  std::mutex mutex_;
  std::map<std::uint64_t, Period> periods_;
};

}  // namespace crossflow
