// Owns the health of each delivery store: applies the results of its calls and probes, and maintains the gauges.
#pragma once

#include <functional>

#include "base/executor.hpp"
#include "storage/store/delivery_store.hpp"
#include "transfer/format/receiver_counters.hpp"
#include "transfer/ground/store_health.hpp"

namespace crossflow {

struct StoreProbe {
  std::size_t store_index = 0;
  std::uint64_t byte_count = 1;

  auto operator<=>(const StoreProbe&) const = default;
};

/// A store is failed once its probe has failed or timed out both before and after a successful probe of another store,
/// so neither the start nor the end of a full outage counts. It recovers when a probe of that size succeeds.
/// A single store is never probed, because no other store's files wait behind it.
class StoreMonitor {
 public:
  /// Called after each change of is_failed().
  using ChangeListener = std::function<void(std::size_t store_index, TimePoint now)>;

  StoreMonitor(DeliveryStore& store, Executor& executor, ReceiverCounters& counters, ChangeListener on_changed);

  /// The only function that changes a store's health.
  void apply_event(std::size_t store_index, StoreEvent event, TimePoint now);
  void record_error(const Error& error);
  /// A store is probed while it has running jobs of which none finishes.
  void record_job_start(std::size_t store_index, TimePoint now);
  void record_job_finish(std::size_t store_index, TimePoint now);
  void record_probe(StoreProbe probe, const Result<>& result, TimePoint now);
  void request_probe(StoreProbe probe, TimePoint now);

  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;
  [[nodiscard]] bool is_failed(std::size_t store_index) const {
    return states_[store_index].health == StoreHealth::Failed;
  }
  [[nodiscard]] std::size_t get_job_count(std::size_t store_index) const { return states_[store_index].job_count; }

 private:
  static constexpr Duration kMinProbeTimeout = 2s;

  struct State {
    StoreHealth health = StoreHealth::Working;
    std::uint64_t probe_bytes = 1;
    bool is_probing = false;
    OptionalTime probe_time;  ///< The start of the next probe, or the timeout of the running one.
    Duration probe_timeout = kMinProbeTimeout;
    std::size_t job_count = 0;
    OptionalTime stall_time;  ///< When a probe is requested unless a job finishes.
  };

  void start_probe(std::size_t store_index, TimePoint now);
  void record_success(StoreProbe probe, TimePoint now);
  void record_failure(StoreProbe probe, const Error& error, TimePoint now);

  DeliveryStore& store_;
  Executor& executor_;
  ReceiverCounters& counters_;
  ChangeListener on_changed_;
  std::vector<State> states_;  ///< By store index.
};

}  // namespace crossflow
