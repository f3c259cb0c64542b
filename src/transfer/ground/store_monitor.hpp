// Detects which of several delivery stores fail or hang while another one works, and probes them until they recover.
#pragma once

#include <functional>

#include "base/executor.hpp"
#include "storage/store/delivery_store.hpp"

namespace crossflow {

struct StoreProbe {
  std::size_t store_index = 0;
  std::uint64_t byte_count = 1;

  auto operator<=>(const StoreProbe&) const = default;
};

/// A store is failed once its probe has failed or timed out both before and after a successful probe of another store,
/// so neither the start nor the end of a full outage counts. It recovers when a probe of that size succeeds.
/// Does nothing if there is only one store.
class StoreMonitor {
 public:
  /// Called after each change of is_failed(). `error` is null for a recovery.
  using ChangeListener = std::function<void(std::size_t store_index, const Error* error, TimePoint now)>;

  StoreMonitor(DeliveryStore& store, Executor& executor, ChangeListener on_changed);

  /// A store is probed while it has running jobs of which none finishes.
  void record_job_start(std::size_t store_index, TimePoint now);
  void record_job_finish(std::size_t store_index, TimePoint now);
  void record_probe(StoreProbe probe, const Result<>& result, TimePoint now);
  void request_probe(StoreProbe probe, TimePoint now);

  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const;
  [[nodiscard]] bool is_failed(std::size_t store_index) const { return states_[store_index].health == Health::Failed; }
  [[nodiscard]] std::size_t count_failed_stores() const;

 private:
  static constexpr Duration kMinProbeTimeout = 2s;

  enum class Health : std::uint8_t {
    Working,
    Suspected,   ///< Its last probe has failed.
    Confirming,  ///< Since then, a probe of another store has succeeded.
    Failed
  };
  struct State {
    Health health = Health::Working;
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
  ChangeListener on_changed_;
  std::vector<State> states_;  ///< By store index.
};

}  // namespace crossflow
