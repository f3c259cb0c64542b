#include "mesh/link/delay_estimator.hpp"

#include "mesh/link/arrival_recorder.hpp"

namespace crossflow {
namespace {

/// Short, because clock drift and a change of range look like queueing until the minimum expires.
constexpr Duration kOneWayPeriod = 3s;
constexpr Duration kRoundTripPeriod = 60s;
/// A terrestrial route can change at any time.
constexpr Duration kBackhaulRoundTripPeriod = 3s;
/// A longer delay from arrival to processing is a pause of this node, which does not predict the next delay.
constexpr Duration kMaxProcessingDelay = 100ms;

}  // namespace

void DelayEstimator::WindowedMinimum::add_sample(Duration sample, Duration period, TimePoint now) {
  if (period_end_ && now < *period_end_) {
    current_ = std::min(current_, sample);
    return;
  }
  previous_ = period_end_ ? current_ : sample;
  current_ = sample;
  period_end_ = now + period;
}

void DelayEstimator::add_sample(const SentPacket& packet, const Feedback& feedback, TimePoint arrival, TimePoint now) {
  const Duration modelled_queueing = packet.departure - packet.send_time;
  const Duration peer_delay = feedback.delay_microseconds * 1us;
  latest_round_trip_ = std::max(arrival - packet.send_time - peer_delay, 0ns);
  min_round_trip_.add_sample(latest_round_trip_, is_backhaul_ ? kBackhaulRoundTripPeriod : kRoundTripPeriod, now);

  // An increase is followed faster than a decrease, because timeouts are derived from this value.
  const Duration error =
      std::min(now, arrival + kMaxProcessingDelay) - packet.departure - peer_delay - smoothed_round_trip_;
  smoothed_round_trip_ = std::max(smoothed_round_trip_ + error / (error > 0ns ? 2 : 8), get_min_round_trip());

  const std::uint32_t offset = feedback.arrival_microseconds - to_wire_microseconds(packet.send_time);
  if (!clock_offset_microseconds_) clock_offset_microseconds_ = offset;
  const Duration one_way_delay = static_cast<std::int32_t>(offset - *clock_offset_microseconds_) * 1us;
  min_one_way_delay_.add_sample(one_way_delay, kOneWayPeriod, now);
  excess_delay_ = std::max(one_way_delay - min_one_way_delay_.get_minimum() - modelled_queueing, 0ns);

  // The first packet precedes any queue of this link's own.
  if (sample_count_ == 0) min_usual_delay_.add_sample(one_way_delay, kOneWayPeriod, now);
  recent_delays_[sample_count_++ % recent_delays_.size()] = one_way_delay;
  if (sample_count_ % recent_delays_.size() == 0) {
    const auto median = recent_delays_.begin() + std::ssize(recent_delays_) / 2;
    std::ranges::nth_element(recent_delays_, median);
    min_usual_delay_.add_sample(*median, kOneWayPeriod, now);
  }
  excess_over_usual_delay_ = one_way_delay - min_usual_delay_.get_minimum() - modelled_queueing;
}

}  // namespace crossflow
