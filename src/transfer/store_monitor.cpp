#include "transfer/store_monitor.hpp"

namespace crossflow {

StoreMonitor::StoreMonitor(DeliveryStore& store, Executor& executor, RecoveryListener on_recovered)
    : store_(store), executor_(executor), on_recovered_(std::move(on_recovered)), states_(store.get_store_count()) {}

ProbeOutcome StoreMonitor::run_probe(StoreProbe probe) const {
  if (store_.probe_write_access(probe.store_index, probe.byte_count)) return ProbeOutcome::Working;
  for (std::size_t index = 0; index < store_.get_store_count(); ++index) {
    if (index != probe.store_index && store_.probe_write_access(index, probe.byte_count))
      return ProbeOutcome::PartialOutage;
  }
  return ProbeOutcome::FullOutage;
}

void StoreMonitor::record_outcome(StoreProbe probe, ProbeOutcome outcome, TimePoint now) {
  constexpr Duration kProbeInterval = 3s;
  State& state = states_[probe.store_index];
  if (outcome == ProbeOutcome::PartialOutage && !state.failed_probe) state.failed_probe = probe;
  if (!state.failed_probe) return;
  if (outcome == ProbeOutcome::Working && probe.byte_count >= state.failed_probe->byte_count) {
    state.failed_probe.reset();
    on_recovered_(probe.store_index, now);
  } else {
    state.probe_time = get_earliest(state.probe_time, now + kProbeInterval);
  }
}

void StoreMonitor::request_probe(std::size_t store_index, TimePoint now) {
  if (states_.size() > 1 && !is_failed(store_index)) states_[store_index].probe_time = now;
}

void StoreMonitor::poll(TimePoint now) {
  for (std::size_t index = 0; index < states_.size(); ++index) {
    State& state = states_[index];
    if (state.get_start_time().value_or(TimePoint::max()) > now) continue;
    state.probe_time.reset();
    state.is_probing = true;
    const StoreProbe probe = state.failed_probe.value_or(StoreProbe{index});
    executor_.submit_work([this, probe] { return run_probe(probe); },
                          [this, probe](ProbeOutcome outcome, TimePoint finish_time) {
                            states_[probe.store_index].is_probing = false;
                            record_outcome(probe, outcome, finish_time);
                          });
  }
}

Deadline StoreMonitor::get_deadline() const {
  Deadline deadline;
  for (const State& state : states_) deadline = get_earliest(deadline, state.get_start_time());
  return deadline;
}

std::size_t StoreMonitor::count_failed_stores() const {
  return std::ranges::count_if(states_, [](const State& state) { return state.failed_probe.has_value(); });
}

}  // namespace crossflow
