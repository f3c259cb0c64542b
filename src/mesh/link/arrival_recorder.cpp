#include "mesh/link/arrival_recorder.hpp"

#include <bit>
#include <cmath>
#include <utility>

#include "base/core/arithmetic.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kMaxHistoryPackets = 4096;
constexpr double kJitterAveragingPairs = 256;
/// The reported time is lower by this many standard deviations, so jitter can only raise the rate.
constexpr double kMarginDeviations = 2;
/// A measurement ends once its margin is below this fraction. Until then, it follows about this many pairs.
constexpr double kPreciseMarginFraction = 0.1;
constexpr double kMaxMeasuredPairs = 8192;
/// Uniform jitter spans this many standard deviations.
constexpr double kReorderingDeviations = 3.5;
constexpr Duration kMinReorderingTime = 1ms;
constexpr Duration kMaxReorderingTime = 25ms;

}  // namespace

void ArrivalRecorder::record_arrival(std::uint64_t number, bool is_back_to_back, bool is_full_size, TimePoint arrival) {
  ++received_count_;
  if (is_full_size) highest_full_size_number_ = std::max(highest_full_size_number_, number);
  const bool is_late = number < highest_number_;
  if (is_late) {
    grow_history(highest_number_ - number);
    if (number <= first_known_number_ || highest_number_ - number + 1 >= history_.size()) return;
  }
  Arrival* previous = find_arrival(number - 1);
  Arrival* next = is_late ? find_arrival(number + 1) : nullptr;
  if (is_late) {
    gap_count_ += previous == nullptr && next == nullptr ? 1 : 0;
    gap_count_ -= previous != nullptr && next != nullptr ? 1 : 0;
  } else {
    gap_count_ += number > highest_number_ + 1 ? 1 : 0;
    highest_number_ = number;
  }
  Arrival& current = get_slot(number) = {number, arrival, is_back_to_back};
  if (previous != nullptr && is_back_to_back) add_pair(*previous, current, /*precedes_pair=*/false);
  if (next == nullptr || !next->is_back_to_back) return;
  const Arrival* after_next = find_arrival(number + 2);
  add_pair(current, *next, after_next != nullptr && after_next->is_paired);
}

void ArrivalRecorder::extend_arrival(std::uint64_t offset_mask) {
  const Arrival first = get_slot(highest_number_);
  const std::uint64_t paired_mask = offset_mask & offset_mask << 1;
  const int packet_count = std::popcount(offset_mask) - 1;
  const int new_pair_count = std::popcount(paired_mask);
  received_count_ += packet_count;
  gap_count_ += packet_count - new_pair_count;
  measurement_.pair_count += new_pair_count;
  measurement_.run_count += std::popcount(paired_mask & ~((paired_mask | std::uint64_t{first.is_paired}) << 1));
  const std::uint64_t end_pair_count = pair_count_ + new_pair_count;
  while (pair_count_ < end_pair_count && jitter_variance_ >= 1) add_jitter_sample(0);
  pair_count_ = end_pair_count;

  const std::uint64_t end_offset = std::bit_width(offset_mask);
  highest_full_size_number_ = highest_number_ = first.number + end_offset - 1;
  for (auto offset = std::max<std::uint64_t>(subtract_saturating(end_offset, history_.size()), 1); offset < end_offset;
       ++offset) {
    if ((offset_mask >> offset & 1) == 0) continue;
    get_slot(first.number + offset) = {first.number + offset, first.time, true, (paired_mask >> offset & 1) != 0};
  }
}

ArrivalRecorder::Arrival* ArrivalRecorder::find_arrival(std::uint64_t number) {
  Arrival& slot = get_slot(number);
  return number != 0 && slot.number == number ? &slot : nullptr;
}

void ArrivalRecorder::grow_history(std::uint64_t depth) {
  const std::uint64_t size = std::bit_ceil(std::min(2 * depth + 2, kMaxHistoryPackets));
  if (size <= history_.size()) return;
  if (highest_number_ >= history_.size())
    first_known_number_ = std::max<std::uint64_t>(first_known_number_, highest_number_ + 1 - history_.size());
  for (const Arrival& entry : std::exchange(history_, std::vector<Arrival>(size))) {
    if (entry.number != 0) get_slot(entry.number) = entry;
  }
}

void ArrivalRecorder::add_pair(const Arrival& first, Arrival& second, bool precedes_pair) {
  second.is_paired = true;
  const auto nanoseconds = static_cast<double>((second.time - first.time).count());
  measurement_.pair_count += 1;
  measurement_.run_count += 1 - int{first.is_paired} - int{precedes_pair};
  measurement_.nanoseconds += nanoseconds;
  add_jitter_sample(nanoseconds);
}

void ArrivalRecorder::add_jitter_sample(double nanoseconds) {
  ++pair_count_;
  // The difference of two arrivals has twice the variance, and is negative half of the time.
  if (nanoseconds >= 0 && jitter_variance_ < 1) return;
  const double square = nanoseconds < 0 ? nanoseconds * nanoseconds : 0;
  jitter_variance_ += (square - jitter_variance_) / std::min(static_cast<double>(pair_count_), kJitterAveragingPairs);
}

void ArrivalRecorder::report_pairs() {
  const std::uint64_t new_count = pair_count_ - std::exchange(reported_pair_count_, pair_count_);
  if (new_count == 0) return;
  auto& [pair_count, run_count, nanoseconds] = measurement_;
  const double margin = kMarginDeviations * std::sqrt(2 * jitter_variance_ * std::max(1.0, run_count));
  reported_pair_nanoseconds_ +=
      static_cast<std::uint64_t>(std::max(0.0, nanoseconds - margin) * (static_cast<double>(new_count) / pair_count));
  if (margin <= kPreciseMarginFraction * nanoseconds || margin == 0) {
    measurement_ = {};
  } else if (pair_count > kMaxMeasuredPairs) {
    measurement_ = {pair_count / 2, run_count / 2, nanoseconds / 2};
  }
}

std::uint64_t ArrivalRecorder::select_reported_number(TimePoint now) {
  const Duration reordering_time = from_seconds(1e-9 * kReorderingDeviations * std::sqrt(jitter_variance_));
  if (reordering_time < kMinReorderingTime) return highest_number_;
  const TimePoint settled_time = now - std::min(reordering_time, kMaxReorderingTime);
  for (std::uint64_t number = highest_number_; number >= reported_number_ && number > 0; --number) {
    if (number < first_known_number_ || highest_number_ - number + 1 >= history_.size()) break;
    const Arrival* arrival = find_arrival(number);
    if (arrival == nullptr || (arrival->time > settled_time && number > reported_number_)) continue;
    while (find_arrival(number + 1) != nullptr) ++number;
    return number;
  }
  return highest_number_;
}

void ArrivalRecorder::fill_feedback(Feedback& feedback, TimePoint now) {
  if (highest_number_ == 0) return;
  report_pairs();
  reported_gap_count_ = std::max(reported_gap_count_, gap_count_);
  feedback.highest_packet_number = reported_number_ = select_reported_number(now);
  feedback.missing_packet_count = highest_number_ - received_count_;
  for (std::uint64_t number = highest_number_ - 1; number > reported_number_; --number)
    feedback.missing_packet_count -= find_arrival(number) == nullptr ? 1 : 0;
  feedback.arrival_microseconds = to_wire_microseconds(get_slot(reported_number_).time);
  feedback.delay_microseconds = to_wire_microseconds(now) - feedback.arrival_microseconds;
  feedback.short_packet_run = subtract_saturating(reported_number_, highest_full_size_number_);
  feedback.gap_count = reported_gap_count_;
  feedback.pair_count = reported_pair_count_;
  feedback.pair_nanoseconds = reported_pair_nanoseconds_;
}

}  // namespace crossflow
