// The only judge of each delivery store's health. The gauges, the faults, the deferral of files and the stations'
// choice of a ground node all derive from its state.
#pragma once

#include <functional>
#include <map>

#include "base/core/executor.hpp"
#include "ground/store/delivery_store.hpp"
#include "transfer/format/receiver_counters.hpp"
#include "transfer/ground/store_health.hpp"

namespace crossflow {

struct StoreProbe {
  std::size_t store_index = 0;
  std::uint64_t byte_count = 1;

  auto operator<=>(const StoreProbe&) const = default;
};

/// Latency is no evidence of a failure: a store is alive while any write or probe succeeds, however long the others
/// take. It is failed once its probe has failed both before and after a successful probe of another store, so neither
/// the start nor the end of a full outage counts.
class StoreMonitor {
 public:
  /// A store with running calls is down after this long without a successful write or probe.
  static constexpr Duration kSilenceTimeout = 30s;
  /// A call that takes longer fails, and its result is discarded.
  static constexpr Duration kCallTimeout = 5min;

  /// Called after each change of is_failed().
  using ChangeListener = std::function<void(std::size_t store_index, TimePoint now)>;
  using TimeoutHandler = std::function<void(const Error& error, TimePoint now)>;

  StoreMonitor(DeliveryStore& store, Executor& executor, ReceiverCounters& counters, ChangeListener on_changed);

  /// As Executor::submit_work(). After kCallTimeout, `on_timeout` runs instead of `completion`, if it is set.
  template <typename Work, typename Completion>
  void submit_call(std::size_t store_index, TimePoint now, Work work, Completion completion,
                   TimeoutHandler on_timeout = {}) {
    State& state = states_[store_index];
    const std::uint64_t call_id = next_call_id_++;
    state.calls[call_id] = {now, std::move(on_timeout)};
    executor_.submit_work(std::move(work),
                          [&state, call_id, completion = std::move(completion)](auto result, TimePoint finish_time) {
                            if (state.calls.erase(call_id) == 1) return completion(std::move(result), finish_time);
                            --state.abandoned_call_count;
                          });
  }

  /// The only function that changes a store's health.
  void apply_event(std::size_t store_index, StoreEvent event, TimePoint now);
  void record_error(const Error& error);
  void record_write_success(std::size_t store_index, TimePoint now);
  void record_write_failure(std::size_t store_index, const Error& error, TimePoint now);
  void record_probe(StoreProbe probe, const Result<>& result, TimePoint start_time, TimePoint now);
  void request_probe(StoreProbe probe, TimePoint now);
  /// A store is closed while it has failed to open, or is not the fleet's.
  void set_closed(std::size_t store_index, bool is_closed);
  /// Whether one of several content stores fails its checks. New files avoid it, but only another node can answer for
  /// its files.
  void set_partial_failure(bool is_failing, TimePoint now) {
    partial_failure_time_ = is_failing ? partial_failure_time_.value_or(now) : OptionalTime();
  }

  /// `is_blocking` means that the store holds a part of a full backlog, so that other stores wait for it.
  void poll_store(std::size_t store_index, bool is_blocking, TimePoint now);
  /// Call it after poll_store(), which can request probes of any store.
  void start_probes(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;

  [[nodiscard]] StoreHealth get_health(std::size_t store_index) const { return states_[store_index].health; }
  [[nodiscard]] bool is_failed(std::size_t store_index) const { return get_health(store_index) == StoreHealth::Failed; }
  /// True if no store has passed its last probe.
  [[nodiscard]] bool is_total_outage() const;
  /// Returns the fault of a store whose calls hang.
  [[nodiscard]] std::optional<Error> find_hang(std::size_t store_index, TimePoint now) const;
  /// As find_hang(), and also for a store that has refused its writes for kSilenceTimeout.
  [[nodiscard]] std::optional<Error> find_fault(std::size_t store_index, TimePoint now) const;
  [[nodiscard]] StoreState get_node_state(TimePoint now) const;
  [[nodiscard]] bool has_usable_store() const {
    return std::ranges::any_of(states_, [](const State& state) { return !state.is_down && !state.is_closed; });
  }

 private:
  struct Call {
    TimePoint start_time;
    TimeoutHandler on_timeout;
  };

  /// Failed probes and allocations that no successful write has interrupted.
  struct Refusal {
    TimePoint start_time;
    TimePoint end_time;
    Error error;  ///< The last one.
  };

  struct State {
    void extend_refusal(const Error& error, TimePoint now);
    /// Returns since when a call or probe has been running without a successful write.
    [[nodiscard]] OptionalTime get_silence_start_time() const;
    [[nodiscard]] OptionalTime get_silence_check_time() const;

    StoreHealth health = StoreHealth::Working;
    bool is_down = false;  ///< The evidence has outlasted what load explains. Requires a health other than Working.
    bool is_closed = false;
    std::optional<Refusal> refusal;
    TimePoint failure_time;                           ///< When the health left Working.
    TimePoint write_time = TimePoint::min();          ///< Of the last successful write or probe.
    TimePoint silence_check_time = TimePoint::min();  ///< Of the last check.
    std::map<std::uint64_t, Call> calls;              ///< Oldest first.
    std::size_t abandoned_call_count = 0;             ///< They have timed out, and still occupy a thread.

    Duration probe_interval{};  ///< While the store is silent.
    std::uint64_t probe_bytes = 1;
    OptionalTime probe_time;  ///< Of the next probe.
    std::size_t running_probe_count = 0;
    int unanswered_probe_count = 0;   ///< Those that have started since the last answer.
    TimePoint unanswered_probe_time;  ///< The start of the first of them.
  };

  [[nodiscard]] Duration get_min_probe_interval(std::size_t store_index) const;
  void expire_calls(std::size_t store_index, TimePoint now);
  void start_probe(std::size_t store_index, TimePoint now);
  void record_success(StoreProbe probe, TimePoint now);
  void record_failure(StoreProbe probe, const Error& error, bool is_down, TimePoint now);
  void update_gauges();

  DeliveryStore& store_;
  Executor& executor_;
  ReceiverCounters& counters_;
  ChangeListener on_changed_;
  std::vector<State> states_;  ///< By store index.
  std::uint64_t next_call_id_ = 0;
  OptionalTime partial_failure_time_;
  TimePoint segment_time_ = TimePoint::min();  ///< Of the last segment that any store has accepted.
};

}  // namespace crossflow
