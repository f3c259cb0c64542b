#include "transfer/ground/store_monitor.hpp"

#include <utility>

namespace crossflow {
namespace {

constexpr Duration kStallTimeout = 1s;
constexpr Duration kProbeInterval = 3s;
constexpr Duration kMaxProbeTimeout = 30s;

}  // namespace

StoreMonitor::StoreMonitor(DeliveryStore& store, Executor& executor, ReceiverCounters& counters,
                           ChangeListener on_changed)
    : store_(store),
      executor_(executor),
      counters_(counters),
      on_changed_(std::move(on_changed)),
      states_(store.get_store_count()) {}

void StoreMonitor::apply_event(std::size_t store_index, StoreEvent event, TimePoint now) {
  StoreHealth& health = states_[store_index].health;
  const StoreHealth previous_health = std::exchange(health, apply_store_event(health, event));
  if (health == previous_health) return;
  CROSSFLOW_CHECK(states_.size() > 1 || !has_failed_probe(health));
  counters_.failed_stores = std::ranges::count(states_, StoreHealth::Failed, &State::health);
  counters_.is_store_down = std::ranges::count(states_, StoreHealth::Working, &State::health) < std::ssize(states_);
  if (health == StoreHealth::Failed || previous_health == StoreHealth::Failed) on_changed_(store_index, now);
}

void StoreMonitor::record_error(const Error& error) {
  ++counters_.store_errors;
  counters_.last_store_error = error.message;
}

void StoreMonitor::record_job_start(std::size_t store_index, TimePoint now) {
  State& state = states_[store_index];
  if (++state.job_count == 1 && states_.size() > 1) state.stall_time = now + kStallTimeout;
}

void StoreMonitor::record_job_finish(std::size_t store_index, TimePoint now) {
  State& state = states_[store_index];
  state.stall_time = --state.job_count > 0 && states_.size() > 1 ? now + kStallTimeout : OptionalTime();
  if (state.is_probing) state.probe_time = now + state.probe_timeout;
}

void StoreMonitor::record_probe(StoreProbe probe, const Result<>& result, TimePoint now) {
  if (states_.size() > 1) result ? record_success(probe, now) : record_failure(probe, result.error(), now);
}

void StoreMonitor::request_probe(StoreProbe probe, TimePoint now) {
  State& state = states_[probe.store_index];
  if (states_.size() == 1 || has_failed_probe(state.health) || state.is_probing) return;
  state.probe_bytes = state.probe_time ? std::max(state.probe_bytes, probe.byte_count) : probe.byte_count;
  state.probe_time = now;
}

void StoreMonitor::poll(TimePoint now) {
  for (std::size_t index = 0; index < states_.size(); ++index) {
    State& state = states_[index];
    if (state.stall_time && *state.stall_time <= now) {
      state.stall_time = now + kProbeInterval;
      request_probe({index}, now);
    }
    if (state.is_probing && state.probe_time <= now) {
      state.probe_time = now + state.probe_timeout;
      record_failure({index, state.probe_bytes},
                     {ErrorCode::Unavailable, fmt::format("the probe of store.locations[{}] has timed out", index)},
                     now);
    }
  }
  // A separate loop, because a timeout requests probes of the other stores.
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (states_[index].probe_time.value_or(TimePoint::max()) <= now) start_probe(index, now);
  }
}

OptionalTime StoreMonitor::get_wake_time() const {
  OptionalTime wake_time;
  for (const State& state : states_)
    wake_time = get_earliest(wake_time, get_earliest(state.probe_time, state.stall_time));
  return wake_time;
}

void StoreMonitor::start_probe(std::size_t store_index, TimePoint now) {
  State& state = states_[store_index];
  state.is_probing = true;
  state.probe_time = now + state.probe_timeout;
  const StoreProbe probe{store_index, state.probe_bytes};
  executor_.submit_work([this, probe] { return store_.probe_write_access(probe.store_index, probe.byte_count); },
                        [this, &state, probe, now](const Result<>& result, TimePoint finish_time) {
                          state.is_probing = false;
                          // A slow store must not count as hung. It is probed until its timeout has returned to the
                          // minimum.
                          if (result)
                            state.probe_timeout = std::clamp(finish_time - now, kMinProbeTimeout, kMaxProbeTimeout);
                          state.probe_time =
                              state.probe_timeout > kMinProbeTimeout ? finish_time + kProbeInterval : OptionalTime();
                          record_probe(probe, result, finish_time);
                          if (has_failed_probe(state.health)) state.probe_time = finish_time + kProbeInterval;
                        });
}

void StoreMonitor::record_success(StoreProbe probe, TimePoint now) {
  for (std::size_t index = 0; index < states_.size(); ++index) {
    State& state = states_[index];
    if (state.probe_bytes > probe.byte_count) continue;
    if (index == probe.store_index) {
      apply_event(index, StoreEvent::ProbeSucceeded, now);
    } else if (state.health == StoreHealth::Suspected) {
      apply_event(index, StoreEvent::OtherProbeSucceeded, now);
      if (!state.is_probing) state.probe_time = now;
    }
  }
}

void StoreMonitor::record_failure(StoreProbe probe, const Error& error, TimePoint now) {
  State& state = states_[probe.store_index];
  if (!has_failed_probe(state.health)) {
    state.probe_bytes = probe.byte_count;
    if (!state.is_probing) state.probe_time = now + kProbeInterval;
  }
  if (state.health == StoreHealth::Confirming) record_error(error);
  apply_event(probe.store_index, StoreEvent::ProbeFailed, now);
  if (state.health != StoreHealth::Suspected) return;
  for (std::size_t index = 0; index < states_.size(); ++index) request_probe({index, state.probe_bytes}, now);
}

}  // namespace crossflow
