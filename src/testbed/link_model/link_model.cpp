#include "testbed/link_model/link_model.hpp"

#include <algorithm>
#include <cmath>

namespace crossflow {
namespace {

constexpr Duration kQueueDuration = 50ms;
constexpr double kMinQueueBytes = 128 << 10;
constexpr double kMinStatedQueueBytes = 16 << 10;

}  // namespace

LinkModel::LinkModel(std::vector<LinkInterval> intervals, std::uint64_t seed)
    : intervals_(std::move(intervals)), random_(seed) {
  std::erase_if(intervals_, [](const LinkInterval& interval) { return interval.end <= interval.start; });
  std::ranges::sort(intervals_, {}, &LinkInterval::start);
  for (std::size_t index = 0; index < intervals_.size(); ++index) {
    CROSSFLOW_CHECK(intervals_[index].conditions.rate.is_positive());
    CROSSFLOW_CHECK(index == 0 || intervals_[index - 1].end <= intervals_[index].start);
  }
}

PacketTransit LinkModel::send_packet(std::size_t size_bytes, TimePoint now) {
  if (now >= interval_.end) advance_interval(now);
  if (now < interval_.start) return {PacketOutcome::LinkDown};
  const LinkConditions& conditions = interval_.conditions;

  const TimePoint departure = compute_departure(std::max(now, busy_until_), static_cast<double>(size_bytes));
  const double queue_bytes =
      std::max(conditions.queue_duration ? kMinStatedQueueBytes : kMinQueueBytes,
               conditions.rate.to_bytes_per_second() * to_seconds(conditions.queue_duration.value_or(kQueueDuration)));
  if (departure > compute_departure(now, queue_bytes)) return {PacketOutcome::QueueFull};
  busy_until_ = departure;

  // A decrease of the delay does not reorder packets.
  last_arrival_ = std::max(last_arrival_, departure + conditions.delay);
  TimePoint arrival = last_arrival_;
  if (draw_event(conditions.reordering)) arrival += draw_extra_delay(conditions);
  if (arrival >= link_end_) return {PacketOutcome::LinkDown};

  const bool has_fades = conditions.mean_fade > 0ns && conditions.loss > 0 && conditions.loss < 1;
  if (has_fades ? is_in_fade(conditions, departure) : draw_event(conditions.loss)) return {PacketOutcome::Lost};

  PacketTransit delivery{PacketOutcome::Delivered, draw_event(conditions.corruption), interval_.destination, arrival};
  if (draw_event(conditions.duplication)) {
    const TimePoint duplicate_arrival = arrival + draw_extra_delay(conditions);
    if (duplicate_arrival < link_end_) delivery.duplicate_arrival = duplicate_arrival;
  }
  return delivery;
}

void LinkModel::corrupt_packet(MutableByteView packet) {
  if (packet.empty()) return;
  const std::size_t index = random_.draw_below(packet.size());
  packet[index] ^= static_cast<std::uint8_t>(1 + random_.draw_below(255));
}

void LinkModel::advance_interval(TimePoint now) {
  while (next_interval_index_ < intervals_.size() && intervals_[next_interval_index_].end <= now) {
    ++next_interval_index_;
  }
  if (next_interval_index_ == intervals_.size()) {
    interval_ = {TimePoint::max(), TimePoint::max()};
    return;
  }
  interval_ = intervals_[next_interval_index_++];

  fade_transition_.reset();
  if (interval_.start < link_end_) return;

  // A new link starts with an empty queue.
  busy_until_ = last_arrival_ = TimePoint::min();
  link_end_ = interval_.end;
  for (std::size_t index = next_interval_index_; index < intervals_.size(); ++index) {
    if (intervals_[index].start != link_end_ || intervals_[index].destination != interval_.destination) break;
    link_end_ = intervals_[index].end;
  }
}

/// Bytes that are still queued when the link's rate changes leave at the new rate.
TimePoint LinkModel::compute_departure(TimePoint start, double byte_count) const {
  const LinkInterval* interval = &interval_;
  for (std::size_t index = next_interval_index_; interval->end < link_end_; interval = &intervals_[index++]) {
    if (start >= interval->end) continue;
    const double available_bytes = interval->conditions.rate.to_bytes_per_second() * to_seconds(interval->end - start);
    if (byte_count <= available_bytes) break;
    byte_count -= available_bytes;
    start = interval->end;
  }
  // Rounding up keeps the rate an upper bound, and every arrival later than its send time.
  return start +
         Duration(static_cast<Duration::rep>(byte_count * 1e9 / interval->conditions.rate.to_bytes_per_second()) + 1);
}

bool LinkModel::is_in_fade(const LinkConditions& conditions, TimePoint time) {
  if (fade_transition_ && time < *fade_transition_) return is_fading_;
  // The transient solution of the two-state Markov chain skips any number of transitions in one step.
  const double fade_seconds = to_seconds(conditions.mean_fade);
  const double clear_seconds = fade_seconds * (1 - conditions.loss) / conditions.loss;
  double fade_probability = conditions.loss;
  if (fade_transition_) {
    const double decay = std::exp(-to_seconds(time - *fade_transition_) * (1 / fade_seconds + 1 / clear_seconds));
    fade_probability += ((is_fading_ ? 0 : 1) - conditions.loss) * decay;
  }
  is_fading_ = random_.draw_fraction() < fade_probability;
  const double mean_seconds = is_fading_ ? fade_seconds : clear_seconds;
  fade_transition_ = time + from_seconds(-mean_seconds * std::log1p(-random_.draw_fraction()));
  return is_fading_;
}

Duration LinkModel::draw_extra_delay(const LinkConditions& conditions) {
  return from_seconds(to_seconds(conditions.max_extra_delay) * random_.draw_fraction());
}

}  // namespace crossflow
