// The state that all transfers of one sender share.
#pragma once

#include <bit>

#include "transfer/source/ground_steering.hpp"
#include "transfer/source/repair_timeout.hpp"
#include "transfer/source/sender.hpp"

namespace crossflow {

struct SendContext {
  SenderSettings settings;
  NodeIdentity source;
  Random random;
  Duration query_phase{static_cast<std::int64_t>(random() >> 24)};
  RepairTimeout repair_timeout;
  GroundSteering steering;
  std::unique_ptr<SourceCoding> coding =
      settings.make_baseline_coding != nullptr ? settings.make_baseline_coding() : std::make_unique<SourceCoding>();
  SenderCounters counters;
  std::shared_ptr<const StreamSealer> sealer;  ///< For new streams. May be null.
  std::optional<WallClock> ground_clock;       ///< From the latest reply with a time. Behind by that reply's delay.
  std::string received_key_announcement;
  std::string unsent_key_announcement;
  bool needs_keys = false;
  std::size_t buffered_symbols = 0;         ///< Read or being read, and not yet taken.
  std::uint64_t manifest_memory_bytes = 0;  ///< Of all open files.
  TimePoint last_batch_time = TimePoint::min();
  TimePoint busy_start;  ///< The time of the first batch after a pause, such as that between two contacts.

  [[nodiscard]] std::size_t get_symbol_bytes() const { return settings.symbol_format.get_symbol_bytes(); }

  /// Returns a time 1 to 1.5 times `interval` after `now`. Such times lie on nested grids, so queries share requests.
  [[nodiscard]] TimePoint align_query_time(TimePoint now, Duration interval) const {
    const Duration grid(std::bit_floor(static_cast<std::uint64_t>(interval.count() / 2)));
    return now + interval + (grid - (now.time_since_epoch() + interval + query_phase) % grid) % grid;
  }
};

}  // namespace crossflow
