#include "link/liveness_monitor.hpp"

#include "link/idle_interval.hpp"

namespace crossflow {
namespace {

/// Tolerates the loss of one keepalive.
constexpr Duration kIdleProbeDelay = IdleIntervals(2) + 150ms;
constexpr Duration kMinPeriodicProbeDelay = 100ms;
constexpr Duration kMaxFeedbackTimeout = 3s;
constexpr Duration kProbeInterval = 40ms;
/// Eight times the mean length of a long fade.
constexpr Duration kFadeAllowance = 160ms;
constexpr unsigned kSilenceProbeCount = 5;
/// From silence to the end of the session.
constexpr Duration kFailureDelay = 1500ms;
constexpr unsigned kFailureProbeCount = 16;

}  // namespace

void LivenessMonitor::set_timing(Duration feedback_timeout, Duration packet_time) {
  feedback_timeout_ = std::min(feedback_timeout, kMaxFeedbackTimeout);
  packet_time_ = packet_time;
}

void LivenessMonitor::record_request(std::uint32_t number, TimePoint departure) {
  last_request_number_ = number;
  if (waiting_since_) return;
  waiting_since_ = departure;
  probe_time_ = departure + feedback_timeout_;
}

void LivenessMonitor::record_probe(std::uint32_t number, TimePoint departure, TimePoint now) {
  const bool needs_fast_retry = waiting_since_ || !has_progress_;
  record_request(number, departure);
  if (needs_fast_retry) probe_time_ = now + std::max(kProbeInterval, packet_time_);

  ++probe_count_;
  const TimePoint silence_time = *waiting_since_ + 2 * feedback_timeout_ + std::max(kFadeAllowance, 4 * packet_time_);
  is_silent_ = probe_count_ >= kSilenceProbeCount && now >= silence_time;
  has_failed_ = probe_count_ >= kFailureProbeCount && now >= silence_time + kFailureDelay;
}

void LivenessMonitor::record_progress(std::uint32_t highest_number, TimePoint arrival, TimePoint now) {
  has_progress_ = true;
  is_silent_ = false;
  probe_count_ = 0;
  progress_time_ = arrival;
  probe_time_ = arrival + kIdleProbeDelay;
  waiting_since_.reset();
  if (highest_number < last_request_number_) record_request(last_request_number_, now + packet_time_);
}

void LivenessMonitor::request_probe(TimePoint time) {
  if (!waiting_since_) probe_time_ = std::min(probe_time_, time);
}

void LivenessMonitor::request_periodic_probe() {
  request_probe(progress_time_ + std::max(2 * feedback_timeout_, kMinPeriodicProbeDelay));
}

}  // namespace crossflow
