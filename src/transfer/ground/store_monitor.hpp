// The only judge of the delivery store's health. The gauges, the faults and the stations' choice of a ground node all
// derive from its state. The catalog and all content stores count as one, because each call chooses among those.
#pragma once

#include <functional>
#include <map>

#include "base/core/executor.hpp"
#include "ground/catalog/catalog_store.hpp"
#include "transfer/format/receiver_counters.hpp"
#include "transfer/ground/store_health.hpp"

namespace crossflow {

/// Latency is no evidence of a failure: the store is alive while any write or probe succeeds, however long the others
/// take.
class StoreMonitor {
 public:
  /// A store with running calls is down after this long without a successful write or probe.
  static constexpr Duration kSilenceTimeout = 30s;
  /// A call that takes longer fails, and its result is discarded.
  static constexpr Duration kCallTimeout = 5min;

  using TimeoutHandler = std::function<void(const Error& error, TimePoint now)>;

  StoreMonitor(CatalogStore& store, Executor& executor, ReceiverCounters& counters);

  /// As Executor::submit_work(). After kCallTimeout, `on_timeout` runs instead of `completion`, if it is set.
  template <typename Work, typename Completion>
  void submit_call(TimePoint now, Work work, Completion completion, TimeoutHandler on_timeout = {}) {
    const std::uint64_t call_id = next_call_id_++;
    calls_[call_id] = {now, std::move(on_timeout)};
    executor_.submit_work(std::move(work),
                          [this, call_id, completion = std::move(completion)](auto result, TimePoint finish_time) {
                            if (calls_.erase(call_id) == 1) return completion(std::move(result), finish_time);
                            --abandoned_call_count_;
                          });
  }

  /// The only function that changes the health.
  void apply_event(StoreEvent event, TimePoint now);
  void record_error(const Error& error);
  void record_write_success(TimePoint now);
  void record_write_failure(const Error& error, TimePoint now);
  void record_probe(std::uint64_t byte_count, const Result<>& result, TimePoint start_time, TimePoint now);
  void request_probe(TimePoint now);
  /// The store is closed while it has failed to open, or is not the fleet's.
  void set_closed(bool is_closed);
  /// The content stores that fail their checks. New files avoid them, but only another node can answer for their files.
  void set_failed_store_count(std::size_t count, TimePoint now);

  /// `is_blocking` means that the backlog is full, so that the stations wait for the store.
  void poll_store(bool is_blocking, TimePoint now);
  /// Call it after poll_store(), which can request a probe.
  void start_due_probe(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return get_earliest(probe_time_, get_silence_check_time()); }

  [[nodiscard]] StoreHealth get_health() const { return health_; }
  /// True if no content store has passed the last probe.
  [[nodiscard]] bool is_total_outage() const { return health_ == StoreHealth::Suspected; }
  /// Returns the fault of a store whose calls hang.
  [[nodiscard]] std::optional<Error> find_hang(TimePoint now) const;
  /// As find_hang(), and also for a store that has refused its writes for kSilenceTimeout.
  [[nodiscard]] std::optional<Error> find_fault(TimePoint now) const;
  [[nodiscard]] StoreState get_node_state(TimePoint now) const;
  [[nodiscard]] bool has_usable_store() const { return !is_down_ && !is_closed_; }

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

  void extend_refusal(const Error& error, TimePoint now);
  /// Returns since when a call or probe has been running without a successful write.
  [[nodiscard]] OptionalTime get_silence_start_time() const;
  [[nodiscard]] OptionalTime get_silence_check_time() const;
  [[nodiscard]] bool is_stalled(TimePoint now) const;
  void expire_calls(TimePoint now);
  void record_failure(std::uint64_t probe_bytes, const Error& error, bool is_down, TimePoint now);
  void update_gauge() { counters_.is_store_down = !has_usable_store(); }

  CatalogStore& store_;
  Executor& executor_;
  ReceiverCounters& counters_;
  const Duration min_probe_interval_;

  StoreHealth health_ = StoreHealth::Working;
  bool is_down_ = false;  // The evidence has outlasted what load explains. Requires a health other than Working.
  bool is_closed_ = false;
  std::optional<Refusal> refusal_;
  TimePoint failure_time_;  // When the health left Working.
  OptionalTime partial_failure_time_;
  TimePoint write_time_ = TimePoint::min();          // Of the last successful write or probe.
  TimePoint segment_time_ = TimePoint::min();        // Of the last successful write.
  TimePoint silence_check_time_ = TimePoint::min();  // Of the last check.
  std::map<std::uint64_t, Call> calls_;              // Oldest first.
  std::uint64_t next_call_id_ = 0;
  std::size_t abandoned_call_count_ = 0;  // They have timed out, and still occupy a thread.

  Duration probe_interval_ = min_probe_interval_;  // While the store is silent.
  std::uint64_t probe_bytes_ = 1;
  OptionalTime probe_time_;  // Of the next probe.
  std::size_t running_probe_count_ = 0;
  int unanswered_probe_count_ = 0;   // Those that have started since the last answer.
  TimePoint unanswered_probe_time_;  // The start of the first of them.
};

}  // namespace crossflow
