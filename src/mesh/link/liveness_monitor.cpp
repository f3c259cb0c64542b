#include "mesh/link/liveness_monitor.hpp"

#include "mesh/link/idle_interval.hpp"

namespace crossflow {
namespace {

/// These two tolerate the loss of one keepalive.
constexpr Duration kIdleProbeDelay = IdleIntervals(2) + 150ms;
constexpr Duration kStandbyProbeDelay = StandbyIntervals(2) + 150ms;
constexpr Duration kMinPeriodicProbeDelay = 100ms;
constexpr Duration kProbeInterval = 40ms;
constexpr Duration kStalledProbeInterval = 200ms;
/// Eight times the mean length of a laser link's fade.
constexpr Duration kMinFadeAllowance = 160ms;
/// For this long after a fade, a link is allowed a multiple of the longest recent one, up to the maximum. With
/// exponential lengths, one fade in nine exceeds that multiple of a single earlier one.
constexpr Duration kFadeHistoryDuration = 5min;
constexpr int kFadeAllowanceMultiple = 8;
constexpr Duration kMaxFadeAllowance = 8s;
constexpr unsigned kOverdueProbeCount = 5;
/// The first counts from when feedback is overdue, and the second from the start of silence.
constexpr Duration kStallDelay = 1500ms;
constexpr Duration kFailureDelay = 30s;
constexpr unsigned kStallProbeCount = 16;

}  // namespace

void LivenessMonitor::set_timing(Duration feedback_timeout, Duration packet_time) {
  feedback_timeout_ = feedback_timeout;
  packet_time_ = packet_time;
}

void LivenessMonitor::set_standby(bool is_standby) {
  is_standby_ = is_standby;
  if (!is_standby) request_probe(progress_time_ + kIdleProbeDelay);
}

void LivenessMonitor::record_request(std::uint64_t number, TimePoint departure) {
  last_request_number_ = number;
  if (waiting_since_) return;
  waiting_since_ = departure;
  probe_time_ = departure + feedback_timeout_;
}

void LivenessMonitor::record_probe(std::uint64_t number, TimePoint departure, TimePoint now) {
  const bool needs_fast_retry = waiting_since_ || !has_progress_;
  record_request(number, departure);
  if (needs_fast_retry)
    probe_time_ = now + std::max(is_stalled() ? kStalledProbeInterval : kProbeInterval, packet_time_);
  ++probe_count_;
  stage_ = get_stage(now);
}

LivenessMonitor::Stage LivenessMonitor::get_stage(TimePoint now) const {
  const TimePoint overdue_time =
      *waiting_since_ + 2 * feedback_timeout_ + std::max(kMinFadeAllowance, 4 * packet_time_);
  if (probe_count_ < kOverdueProbeCount || now < overdue_time) return Stage::Answering;
  if (is_only_path_ && now < overdue_time + kMaxFadeAllowance) return Stage::Overdue;
  const TimePoint silence_time = overdue_time + (*waiting_since_ < fade_history_end_ ? fade_allowance_ : 0s);
  // The peer still sends at least its keepalives, and they show that nothing arrives there.
  const bool is_send_direction_down =
      feedback_time_ > std::max<TimePoint>(*waiting_since_ + 2 * feedback_timeout_, now - IdleIntervals(1) - 50ms);
  if (now < silence_time) return is_send_direction_down ? Stage::Silent : Stage::Overdue;
  if (probe_count_ < kStallProbeCount || now < overdue_time + kStallDelay) return Stage::Silent;
  return can_fade_ && now < silence_time + kFailureDelay ? Stage::Stalled : Stage::Failed;
}

void LivenessMonitor::record_fade(Duration duration, TimePoint now) {
  const Duration earlier_allowance = *waiting_since_ < fade_history_end_ ? fade_allowance_ * 15 / 16 : 0s;
  fade_allowance_ = std::clamp(kFadeAllowanceMultiple * duration, earlier_allowance, kMaxFadeAllowance);
  fade_history_end_ = now + kFadeHistoryDuration;
}

void LivenessMonitor::record_progress(std::uint64_t highest_number, bool is_mostly_lost, TimePoint arrival,
                                      TimePoint now) {
  // Sending through an outage of both directions gains nothing, so it is no reason to wait longer in the next one.
  if (can_fade_ && is_overdue() && (!is_mostly_lost || feedback_time_ > *waiting_since_ + 2 * feedback_timeout_))
    record_fade(arrival - *waiting_since_, now);
  has_progress_ = true;
  stage_ = Stage::Answering;
  probe_count_ = 0;
  progress_time_ = arrival;
  probe_time_ = arrival + (is_standby_ ? kStandbyProbeDelay : kIdleProbeDelay);
  waiting_since_.reset();
  if (highest_number < last_request_number_) record_request(last_request_number_, now + packet_time_);
}

void LivenessMonitor::request_probe(TimePoint time) {
  if (!waiting_since_) probe_time_ = std::min(probe_time_, time);
}

void LivenessMonitor::request_periodic_probe() {
  request_probe(progress_time_ + std::max({2 * feedback_timeout_, 2 * packet_time_, kMinPeriodicProbeDelay}));
}

}  // namespace crossflow
