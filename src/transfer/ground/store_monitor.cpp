#include "transfer/ground/store_monitor.hpp"

#include <utility>

namespace crossflow {
namespace {

constexpr Duration kMinDirectoryProbeInterval = 1s;
/// Covers two lost SYN packets, which a congested network causes without any failure.
constexpr Duration kMinRemoteProbeInterval = 4s;
/// Errors, or a silence with a full backlog, count after this many probe intervals.
constexpr int kToleratedIntervalCount = 3;
constexpr Duration kMaxProbeInterval = StoreMonitor::kSilenceTimeout / kToleratedIntervalCount;
constexpr Duration kRecoveryProbeInterval = 3s;
// Each of these occupies a thread while the store hangs.
constexpr std::size_t kMaxRunningProbeCount = 6;
constexpr std::size_t kMaxAbandonedCallCount = 8;
constexpr Duration kStallTimeout = 15s;
/// A stalled node gets no new work that could succeed, and the cause may be one file, so a stall expires unless a
/// probe confirms it.
constexpr Duration kMaxStallDuration = 5min;

Error make_timeout_error(std::string_view subject, Duration duration) {
  return {ErrorCode::Unavailable,
          fmt::format("the store or its catalog has not answered {} for {} s", subject, duration / 1s)};
}

}  // namespace

StoreMonitor::StoreMonitor(CatalogStore& store, Executor& executor, ReceiverCounters& counters)
    : store_(store),
      executor_(executor),
      counters_(counters),
      min_probe_interval_(store.is_remote() ? kMinRemoteProbeInterval : kMinDirectoryProbeInterval) {}

OptionalTime StoreMonitor::get_silence_start_time() const {
  const OptionalTime start_time = get_earliest(calls_.empty() ? OptionalTime() : calls_.begin()->second.start_time,
                                               unanswered_probe_count_ == 0 ? OptionalTime() : unanswered_probe_time_);
  return start_time ? std::max(*start_time, write_time_) : OptionalTime();
}

OptionalTime StoreMonitor::get_silence_check_time() const {
  const OptionalTime start_time = get_silence_start_time();
  return start_time ? std::max(*start_time, silence_check_time_) + probe_interval_ : OptionalTime();
}

void StoreMonitor::extend_refusal(const Error& error, TimePoint now) {
  refusal_ = {refusal_ && now < refusal_->end_time + kSilenceTimeout ? refusal_->start_time : now, now, error};
}

void StoreMonitor::apply_event(StoreEvent event, TimePoint now) {
  const StoreHealth previous_health = std::exchange(health_, apply_store_event(health_, event));
  const bool is_error = event == StoreEvent::CallFailed || event == StoreEvent::WriteFailed;
  if (health_ == previous_health && !is_error) return;
  if (previous_health == StoreHealth::Working) failure_time_ = now;
  if (health_ == StoreHealth::Working) is_down_ = false;
  if (previous_health == StoreHealth::Suspected && health_ == StoreHealth::Working) refusal_.reset();
  is_down_ |= is_error && now >= failure_time_ + kToleratedIntervalCount * probe_interval_;
  update_gauge();
}

void StoreMonitor::set_closed(bool is_closed) {
  is_closed_ = is_closed;
  update_gauge();
}

void StoreMonitor::set_failed_store_count(std::size_t count, TimePoint now) {
  partial_failure_time_ = count > 0 ? partial_failure_time_.value_or(now) : OptionalTime();
  counters_.failed_stores = count < store_.get_content_store_count() ? count : 0;
}

void StoreMonitor::record_error(const Error& error) {
  ++counters_.store_errors;
  counters_.last_store_error = error.message;
}

void StoreMonitor::record_write_success(TimePoint now) {
  segment_time_ = write_time_ = now;
  refusal_.reset();
  unanswered_probe_count_ = 0;
  // A nearly full store still accepts small files.
  if (probe_bytes_ == 1) apply_event(StoreEvent::ProbeSucceeded, now);
  apply_event(StoreEvent::WriteSucceeded, now);
}

void StoreMonitor::record_write_failure(const Error& error, TimePoint now) {
  // A store without space for content still accepts a probe.
  if (error.code == ErrorCode::NoSpace) extend_refusal(error, now);
  apply_event(StoreEvent::WriteFailed, now);
}

void StoreMonitor::record_probe(std::uint64_t byte_count, const Result<>& result, TimePoint start_time, TimePoint now) {
  unanswered_probe_count_ = 0;
  if (result) {
    write_time_ = now;
    if (probe_bytes_ <= byte_count) apply_event(StoreEvent::ProbeSucceeded, now);
  } else if (write_time_ <= start_time || result.error().code != ErrorCode::Unavailable) {
    record_failure(byte_count, result.error(), /*is_down=*/true, now);
  }
  if (is_total_outage()) probe_time_ = get_earliest(probe_time_, now + kRecoveryProbeInterval);
}

void StoreMonitor::request_probe(TimePoint now) {
  if (is_total_outage() || unanswered_probe_count_ > 0) return;
  if (!probe_time_) probe_bytes_ = 1;
  probe_time_ = now;
}

void StoreMonitor::poll_store(bool is_blocking, TimePoint now) {
  if (get_silence_check_time().value_or(TimePoint::max()) > now) return;
  silence_check_time_ = now;
  const Duration silence = now - *get_silence_start_time();
  request_probe(now);
  // One connection can hang while the store works, so further probes overlap it at growing intervals.
  if (unanswered_probe_count_ > 0 &&
      now >= unanswered_probe_time_ + probe_interval_ * ((1 << unanswered_probe_count_) - 1)) {
    probe_time_ = now;
  }
  if (silence >= (is_blocking ? kToleratedIntervalCount * probe_interval_ : kSilenceTimeout))
    record_failure(probe_bytes_, make_timeout_error("any write", silence), /*is_down=*/silence >= kSilenceTimeout, now);
  expire_calls(now);
}

void StoreMonitor::expire_calls(TimePoint now) {
  // While the whole store hangs, a retry would only occupy another thread.
  if (is_total_outage()) return;
  for (auto next = calls_.begin(); next != calls_.end() && now >= next->second.start_time + kCallTimeout;) {
    const auto call = next++;
    if (!call->second.on_timeout || abandoned_call_count_ == kMaxAbandonedCallCount) continue;
    ++abandoned_call_count_;
    calls_.extract(call).mapped().on_timeout(make_timeout_error("a call", kCallTimeout), now);
  }
}

std::optional<Error> StoreMonitor::find_hang(TimePoint now) const {
  if (now - get_silence_start_time().value_or(now) >= kSilenceTimeout)
    return make_timeout_error("any write", kSilenceTimeout);
  if (abandoned_call_count_ > 0 || (!calls_.empty() && now >= calls_.begin()->second.start_time + kCallTimeout))
    return make_timeout_error("a call", kCallTimeout);
  return std::nullopt;
}

std::optional<Error> StoreMonitor::find_fault(TimePoint now) const {
  if (auto hang = find_hang(now)) return hang;
  if (!refusal_ || refusal_->end_time < refusal_->start_time + kSilenceTimeout ||
      now >= refusal_->end_time + kSilenceTimeout)
    return std::nullopt;
  return refusal_->error;
}

bool StoreMonitor::is_stalled(TimePoint now) const {
  if (now - get_earliest(get_silence_start_time(), partial_failure_time_).value_or(now) >= kStallTimeout) return true;
  if (health_ == StoreHealth::Working) return false;
  if (is_total_outage()) return now >= failure_time_ + kStallTimeout;
  // A file that does not fit a store that passes its probes would not fit for another node either.
  if (refusal_ && refusal_->error.code == ErrorCode::NoSpace && now < refusal_->end_time + kSilenceTimeout)
    return false;
  return (now - std::max(failure_time_, segment_time_)) % (kStallTimeout + kMaxStallDuration) >= kStallTimeout;
}

StoreState StoreMonitor::get_node_state(TimePoint now) const {
  if (is_closed_) return StoreState::Closed;
  return is_stalled(now) ? StoreState::Stalled : StoreState::Working;
}

void StoreMonitor::start_due_probe(TimePoint now) {
  if (probe_time_.value_or(TimePoint::max()) > now) return;
  probe_time_.reset();
  if (running_probe_count_ == kMaxRunningProbeCount) return;
  ++running_probe_count_;
  if (unanswered_probe_count_++ == 0) unanswered_probe_time_ = now;
  executor_.submit_work([this, byte_count = probe_bytes_] { return store_.probe_write_access(byte_count); },
                        [this, byte_count = probe_bytes_, now](const Result<>& result, TimePoint finish_time) {
                          --running_probe_count_;
                          if (result)
                            probe_interval_ = std::clamp(finish_time - now, min_probe_interval_, kMaxProbeInterval);
                          record_probe(byte_count, result, /*start_time=*/now, /*now=*/finish_time);
                        });
}

void StoreMonitor::record_failure(std::uint64_t probe_bytes, const Error& error, bool is_down, TimePoint now) {
  if (!is_total_outage()) probe_bytes_ = probe_bytes;
  if (is_down && !is_down_) record_error(error);
  is_down_ |= is_down;
  extend_refusal(error, now);
  apply_event(StoreEvent::ProbeFailed, now);
  update_gauge();
}

}  // namespace crossflow
