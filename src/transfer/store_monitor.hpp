// Tracks which of several delivery stores have failed while another one works, and probes them until they recover.
#pragma once

#include <functional>

#include "base/executor.hpp"
#include "storage/delivery_store.hpp"

namespace crossflow {

struct StoreProbe {
  std::size_t store_index = 0;
  std::uint64_t byte_count = 1;

  auto operator<=>(const StoreProbe&) const = default;
};

enum class ProbeOutcome : std::uint8_t {
  Working,
  PartialOutage,  ///< The store refuses the write, but another one accepts it.
  FullOutage
};

class StoreMonitor {
 public:
  using RecoveryListener = std::function<void(std::size_t store_index, TimePoint now)>;

  StoreMonitor(DeliveryStore& store, Executor& executor, RecoveryListener on_recovered);

  /// Blocking and thread-safe. The other functions run on the node's thread.
  [[nodiscard]] ProbeOutcome run_probe(StoreProbe probe) const;
  /// A store is failed from a PartialOutage until a probe of at least that size returns Working.
  void record_outcome(StoreProbe probe, ProbeOutcome outcome, TimePoint now);
  /// Schedules a probe, unless there is only one store.
  void request_probe(std::size_t store_index, TimePoint now);

  void poll(TimePoint now);
  [[nodiscard]] Deadline get_deadline() const;
  [[nodiscard]] bool is_failed(std::size_t store_index) const { return states_[store_index].failed_probe.has_value(); }
  [[nodiscard]] std::size_t count_failed_stores() const;

 private:
  struct State {
    std::optional<StoreProbe> failed_probe;
    Deadline probe_time;
    bool is_probing = false;

    [[nodiscard]] Deadline get_start_time() const { return is_probing ? std::nullopt : probe_time; }
  };

  DeliveryStore& store_;
  Executor& executor_;
  RecoveryListener on_recovered_;
  std::vector<State> states_;  ///< By store index.
};

}  // namespace crossflow
