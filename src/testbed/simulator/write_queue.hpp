// Concurrent writes that share one rate equally, so that a small file does not wait for a large one.
#pragma once

#include <map>

#include "base/core/time.hpp"
#include "base/core/units.hpp"

namespace crossflow {

template <typename Write>
class WriteQueue {
 public:
  WriteQueue(Rate rate, TimePoint now) : rate_(rate), time_(now) {}

  /// Calls `handler(write, end_time)` for each write that has ended by `time`. An earlier time than the last is
  /// ignored.
  void advance_time(TimePoint time, const auto& handler) {
    if (time < time_) return;
    for (OptionalTime end = get_next_end(); end && *end <= time; end = get_next_end()) {
      auto entry = writes_.extract(writes_.begin());
      time_ = *end;
      bytes_per_write_ = entry.key();
      handler(std::move(entry.mapped()), *end);
    }
    if (!writes_.empty()) bytes_per_write_ += rate_.to_bytes_per_second() * to_seconds(time - time_) / writes_.size();
    time_ = time;
  }

  // These two take effect at the time of the last advance_time().
  void add_write(ByteCount byte_count, Write write) {
    writes_.emplace(bytes_per_write_ + byte_count, std::move(write));
  }
  void set_rate(Rate rate) { rate_ = rate; }

  [[nodiscard]] OptionalTime get_next_end() const {
    if (writes_.empty()) return std::nullopt;
    const double remaining_bytes = std::max(0.0, writes_.begin()->first - bytes_per_write_);
    return time_ + from_seconds(remaining_bytes * writes_.size() / rate_.to_bytes_per_second());
  }

 private:
  Rate rate_;
  TimePoint time_;
  double bytes_per_write_ = 0;           // What a write that never ends would have written by `time_`.
  std::multimap<double, Write> writes_;  // By the value of `bytes_per_write_` at which each ends.
};

}  // namespace crossflow
