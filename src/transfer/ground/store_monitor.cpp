#include "transfer/ground/store_monitor.hpp"

#include <utility>

namespace crossflow {
namespace {

constexpr Duration kMinDirectoryProbeInterval = 1s;
/// Covers two lost SYN packets, which a congested network causes without any failure.
constexpr Duration kMinRemoteProbeInterval = 4s;
/// Errors, or a silence that blocks other stores, count after this many probe intervals.
constexpr int kToleratedIntervalCount = 3;
constexpr Duration kMaxProbeInterval = StoreMonitor::kSilenceTimeout / kToleratedIntervalCount;
constexpr Duration kRecoveryProbeInterval = 3s;
// Each of these occupies a thread while the store hangs.
constexpr std::size_t kMaxRunningProbeCount = 6;
constexpr std::size_t kMaxAbandonedCallCount = 8;
/// Probing all other stores would multiply the load that may have caused the failure.
constexpr int kComparedStoreCount = 2;
constexpr Duration kStallTimeout = 15s;
/// A stalled node gets no new work that could succeed, and the cause may be one file, so a stall expires unless a
/// probe confirms it.
constexpr Duration kMaxStallDuration = 5min;

Error make_timeout_error(std::size_t store_index, std::string_view subject, Duration duration) {
  return {ErrorCode::Unavailable,
          fmt::format("store.locations[{}] has not answered {} for {} s", store_index, subject, duration / 1s)};
}

}  // namespace

OptionalTime StoreMonitor::State::get_silence_start_time() const {
  const OptionalTime start_time = get_earliest(calls.empty() ? OptionalTime() : calls.begin()->second.start_time,
                                               unanswered_probe_count == 0 ? OptionalTime() : unanswered_probe_time);
  return start_time ? std::max(*start_time, write_time) : OptionalTime();
}

OptionalTime StoreMonitor::State::get_silence_check_time() const {
  const OptionalTime start_time = get_silence_start_time();
  return start_time ? std::max(*start_time, silence_check_time) + probe_interval : OptionalTime();
}

void StoreMonitor::State::extend_refusal(const Error& error, TimePoint now) {
  refusal = {refusal && now < refusal->end_time + kSilenceTimeout ? refusal->start_time : now, now, error};
}

StoreMonitor::StoreMonitor(DeliveryStore& store, Executor& executor, ReceiverCounters& counters,
                           ChangeListener on_changed)
    : store_(store),
      executor_(executor),
      counters_(counters),
      on_changed_(std::move(on_changed)),
      states_(store.get_store_count()) {
  for (std::size_t index = 0; index < states_.size(); ++index)
    states_[index].probe_interval = get_min_probe_interval(index);
}

Duration StoreMonitor::get_min_probe_interval(std::size_t store_index) const {
  return store_.is_remote(store_index) ? kMinRemoteProbeInterval : kMinDirectoryProbeInterval;
}

void StoreMonitor::apply_event(std::size_t store_index, StoreEvent event, TimePoint now) {
  State& state = states_[store_index];
  const StoreHealth previous_health = std::exchange(state.health, apply_store_event(state.health, event));
  const bool is_error = event == StoreEvent::CallFailed || event == StoreEvent::WriteFailed;
  if (state.health == previous_health && !is_error) return;
  if (previous_health == StoreHealth::Working) state.failure_time = now;
  if (state.health == StoreHealth::Working) state.is_down = false;
  if (has_failed_probe(previous_health) && state.health == StoreHealth::Working) state.refusal.reset();
  state.is_down |= state.health == StoreHealth::Failed ||
                   (is_error && now >= state.failure_time + kToleratedIntervalCount * state.probe_interval);
  update_gauges();
  if ((state.health == StoreHealth::Failed) != (previous_health == StoreHealth::Failed)) on_changed_(store_index, now);
}

void StoreMonitor::update_gauges() {
  counters_.failed_stores = std::ranges::count(states_, StoreHealth::Failed, &State::health);
  counters_.is_store_down =
      std::ranges::any_of(states_, [](const State& state) { return state.is_down || state.is_closed; });
}

void StoreMonitor::set_closed(std::size_t store_index, bool is_closed) {
  if (std::exchange(states_[store_index].is_closed, is_closed) != is_closed) update_gauges();
}

void StoreMonitor::record_error(const Error& error) {
  ++counters_.store_errors;
  counters_.last_store_error = error.message;
}

void StoreMonitor::record_write_success(std::size_t store_index, TimePoint now) {
  State& state = states_[store_index];
  segment_time_ = state.write_time = now;
  state.refusal.reset();
  state.unanswered_probe_count = 0;
  // A nearly full store still accepts small files.
  if (state.probe_bytes == 1) apply_event(store_index, StoreEvent::ProbeSucceeded, now);
  apply_event(store_index, StoreEvent::WriteSucceeded, now);
}

void StoreMonitor::record_write_failure(std::size_t store_index, const Error& error, TimePoint now) {
  // A store without space for content still accepts a probe.
  if (error.code == ErrorCode::NoSpace) states_[store_index].extend_refusal(error, now);
  apply_event(store_index, StoreEvent::WriteFailed, now);
}

void StoreMonitor::record_probe(StoreProbe probe, const Result<>& result, TimePoint start_time, TimePoint now) {
  State& state = states_[probe.store_index];
  state.unanswered_probe_count = 0;
  if (result) {
    record_success(probe, now);
  } else if (state.write_time <= start_time || result.error().code != ErrorCode::Unavailable) {
    record_failure(probe, result.error(), /*is_down=*/true, now);
  }
  if (has_failed_probe(state.health)) state.probe_time = get_earliest(state.probe_time, now + kRecoveryProbeInterval);
}

void StoreMonitor::request_probe(StoreProbe probe, TimePoint now) {
  State& state = states_[probe.store_index];
  if (has_failed_probe(state.health) || state.unanswered_probe_count > 0) return;
  state.probe_bytes = state.probe_time ? std::max(state.probe_bytes, probe.byte_count) : probe.byte_count;
  state.probe_time = now;
}

void StoreMonitor::poll_store(std::size_t store_index, bool is_blocking, TimePoint now) {
  State& state = states_[store_index];
  if (state.get_silence_check_time().value_or(TimePoint::max()) > now) return;
  state.silence_check_time = now;
  const Duration silence = now - *state.get_silence_start_time();
  request_probe({store_index}, now);
  // One connection can hang while the store works, so further probes overlap it at growing intervals.
  if (state.unanswered_probe_count > 0 &&
      now >= state.unanswered_probe_time + state.probe_interval * ((1 << state.unanswered_probe_count) - 1)) {
    state.probe_time = now;
  }
  if (silence >= (is_blocking ? kToleratedIntervalCount * state.probe_interval : kSilenceTimeout)) {
    record_failure({store_index, state.probe_bytes}, make_timeout_error(store_index, "any write", silence),
                   /*is_down=*/silence >= kSilenceTimeout, now);
  }
  expire_calls(store_index, now);
}

void StoreMonitor::expire_calls(std::size_t store_index, TimePoint now) {
  State& state = states_[store_index];
  // While the whole store hangs, a retry would only occupy another thread.
  if (has_failed_probe(state.health)) return;
  for (auto next = state.calls.begin(); next != state.calls.end() && now >= next->second.start_time + kCallTimeout;) {
    const auto call = next++;
    if (!call->second.on_timeout || state.abandoned_call_count == kMaxAbandonedCallCount) continue;
    ++state.abandoned_call_count;
    state.calls.extract(call).mapped().on_timeout(make_timeout_error(store_index, "a call", kCallTimeout), now);
  }
}

void StoreMonitor::start_probes(TimePoint now) {
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (states_[index].probe_time.value_or(TimePoint::max()) <= now) start_probe(index, now);
  }
}

OptionalTime StoreMonitor::get_wake_time() const {
  OptionalTime wake_time;
  for (const State& state : states_)
    wake_time = get_earliest(wake_time, get_earliest(state.probe_time, state.get_silence_check_time()));
  return wake_time;
}

bool StoreMonitor::is_total_outage() const { return std::ranges::all_of(states_, has_failed_probe, &State::health); }

std::optional<Error> StoreMonitor::find_hang(std::size_t store_index, TimePoint now) const {
  const State& state = states_[store_index];
  if (now - state.get_silence_start_time().value_or(now) >= kSilenceTimeout)
    return make_timeout_error(store_index, "any write", kSilenceTimeout);
  if (state.abandoned_call_count > 0 ||
      (!state.calls.empty() && now >= state.calls.begin()->second.start_time + kCallTimeout))
    return make_timeout_error(store_index, "a call", kCallTimeout);
  return std::nullopt;
}

std::optional<Error> StoreMonitor::find_fault(std::size_t store_index, TimePoint now) const {
  if (auto hang = find_hang(store_index, now)) return hang;
  const std::optional<Refusal>& refusal = states_[store_index].refusal;
  if (!refusal || refusal->end_time < refusal->start_time + kSilenceTimeout ||
      now >= refusal->end_time + kSilenceTimeout)
    return std::nullopt;
  return refusal->error;
}

StoreState StoreMonitor::get_node_state(TimePoint now) const {
  const auto is_stalled = [&](const State& state) {
    if (state.is_closed || now - state.get_silence_start_time().value_or(now) >= kStallTimeout) return true;
    if (state.health == StoreHealth::Working) return false;
    if (has_failed_probe(state.health)) return now >= state.failure_time + kStallTimeout;
    // A file that does not fit a store that passes its probes would not fit for another node either.
    if (state.refusal && state.refusal->error.code == ErrorCode::NoSpace &&
        now < state.refusal->end_time + kSilenceTimeout)
      return false;
    return (now - std::max(state.failure_time, segment_time_)) % (kStallTimeout + kMaxStallDuration) >= kStallTimeout;
  };
  if (std::ranges::all_of(states_, &State::is_closed)) return StoreState::Closed;
  if (now - partial_failure_time_.value_or(now) >= kStallTimeout) return StoreState::Stalled;
  return std::ranges::any_of(states_, is_stalled) ? StoreState::Stalled : StoreState::Working;
}

void StoreMonitor::start_probe(std::size_t store_index, TimePoint now) {
  State& state = states_[store_index];
  state.probe_time.reset();
  if (state.running_probe_count == kMaxRunningProbeCount) return;
  ++state.running_probe_count;
  if (state.unanswered_probe_count++ == 0) state.unanswered_probe_time = now;
  const StoreProbe probe{store_index, state.probe_bytes};
  executor_.submit_work([this, probe] { return store_.probe_write_access(probe.store_index, probe.byte_count); },
                        [this, &state, probe, now](const Result<>& result, TimePoint finish_time) {
                          --state.running_probe_count;
                          if (result) {
                            state.probe_interval = std::clamp(
                                finish_time - now, get_min_probe_interval(probe.store_index), kMaxProbeInterval);
                          }
                          record_probe(probe, result, /*start_time=*/now, /*now=*/finish_time);
                        });
}

void StoreMonitor::record_success(StoreProbe probe, TimePoint now) {
  states_[probe.store_index].write_time = now;
  for (std::size_t index = 0; index < states_.size(); ++index) {
    State& state = states_[index];
    if (state.probe_bytes > probe.byte_count) continue;
    if (index == probe.store_index) {
      apply_event(index, StoreEvent::ProbeSucceeded, now);
    } else if (state.health == StoreHealth::Suspected) {
      apply_event(index, StoreEvent::OtherProbeSucceeded, now);
      state.silence_check_time = now;
      if (state.unanswered_probe_count == 0) state.probe_time = now;
    }
  }
}

void StoreMonitor::record_failure(StoreProbe probe, const Error& error, bool is_down, TimePoint now) {
  State& state = states_[probe.store_index];
  if (!has_failed_probe(state.health)) state.probe_bytes = probe.byte_count;
  if (state.health == StoreHealth::Confirming || (is_down && !state.is_down)) record_error(error);
  state.is_down |= is_down;
  state.extend_refusal(error, now);
  apply_event(probe.store_index, StoreEvent::ProbeFailed, now);
  update_gauges();
  int remaining_count = state.health == StoreHealth::Suspected ? kComparedStoreCount : 0;
  for (std::size_t offset = 1; offset < states_.size() && remaining_count > 0; ++offset) {
    const std::size_t index = (probe.store_index + offset) % states_.size();
    if (has_failed_probe(states_[index].health) || states_[index].unanswered_probe_count > 0) continue;
    request_probe({index, state.probe_bytes}, now);
    --remaining_count;
  }
}

}  // namespace crossflow
