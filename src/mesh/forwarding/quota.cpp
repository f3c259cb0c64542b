#include "mesh/forwarding/quota.hpp"

#include <utility>

namespace crossflow {

void Quota::add_round(TimePoint start, TimePoint end, Rate rate) {
  if (!rate.is_positive() || start >= end) return;
  rounds_.push_back({start, end, rate});
  consume_bytes(std::exchange(overdraft_bytes_, 0));
}

void Quota::end_rounds(TimePoint time) {
  std::erase_if(rounds_, [time](const Round& round) { return round.due_time >= time; });
  for (Round& round : rounds_) round.end = std::min(round.end, time);
}

void Quota::consume_bytes(double byte_count) {
  for (; !rounds_.empty(); rounds_.erase(rounds_.begin())) {
    Round& round = rounds_.front();
    const double round_bytes = round.count_bytes_due_before(round.end);
    if (byte_count < round_bytes) {
      round.due_time += from_seconds(byte_count / round.rate.to_bytes_per_second());
      return;
    }
    byte_count -= round_bytes;
  }
  overdraft_bytes_ += byte_count;
}

double Quota::expire_bytes(TimePoint time) {
  if (rounds_.empty() || rounds_.front().due_time >= time) return 0;
  const double byte_count = count_bytes_due_before(time);
  std::erase_if(rounds_, [time](const Round& round) { return round.end <= time; });
  for (Round& round : rounds_) round.due_time = std::max(round.due_time, time);
  return byte_count;
}

std::size_t Quota::count_round_symbols(std::size_t symbol_bytes) const {
  const Round& round = rounds_.front();
  return round.rate * (round.end - round.due_time) / symbol_bytes + 1;
}

double Quota::count_bytes_due_before(TimePoint time) const {
  double byte_count = 0;
  for (const Round& round : rounds_) byte_count += round.count_bytes_due_before(time);
  return byte_count;
}

double Quota::Round::count_bytes_due_before(TimePoint time) const {
  return std::max(0.0, rate.to_bytes_per_second() * to_seconds(std::min(time, end) - due_time));
}

}  // namespace crossflow
