// The bytes that rounds have allocated to one flow or one link, each with the time at which it is due.
#pragma once

#include <vector>

#include "base/core/units.hpp"

namespace crossflow {

/// Bytes are used in the order in which they are due, also late. Data that lags behind its round thus still divides
/// between the links as that round decided.
class Quota {
 public:
  /// Ignores a rate of 0.
  void add_round(TimePoint start, TimePoint end, Rate rate);
  /// Discards the bytes that are due after `time`.
  void end_rounds(TimePoint time);
  /// What exceeds the quota is taken from the next round.
  void consume_bytes(double byte_count);
  /// Discards the bytes that were due before `time`, and returns their count.
  double expire_bytes(TimePoint time);

  /// Returns when the next byte is due, or nullopt if the quota is empty.
  [[nodiscard]] OptionalTime get_due_time() const {
    return rounds_.empty() ? OptionalTime() : rounds_.front().due_time;
  }
  /// These two describe the round of the next byte, which must exist.
  [[nodiscard]] Rate get_rate() const { return rounds_.front().rate; }
  [[nodiscard]] std::size_t count_round_symbols(std::size_t symbol_bytes) const;
  [[nodiscard]] double count_bytes_due_before(TimePoint time) const;

 private:
  struct Round {
    TimePoint due_time;
    TimePoint end;
    Rate rate;

    [[nodiscard]] double count_bytes_due_before(TimePoint time) const;
  };

  std::vector<Round> rounds_;
  double overdraft_bytes_ = 0;
};

}  // namespace crossflow
