// Chooses the store of new content by what this process has recently seen of each store.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "base/core/random.hpp"
#include "base/core/time.hpp"

namespace crossflow {

using Clock = std::function<TimePoint()>;
using StoreIndices = std::set<std::size_t>;

/// Thread-safe, and does not block.
class StoreSelector {
 public:
  /// A store gets no new content for this long after an error, unless all stores have one.
  static constexpr Duration kErrorPenalty = 1s;
  /// A latency is forgotten after this long, so that a store that was slow gets another try.
  static constexpr Duration kLatencyLifetime = 20s;

  StoreSelector(std::size_t store_count, Clock read_clock, std::uint64_t seed)
      : read_clock_(std::move(read_clock)), random_(seed), stores_(store_count, {.is_active = true}) {}

  /// Of `store_count` stores, only those in `active_indices` get new content.
  void set_active_stores(std::size_t store_count, const StoreIndices& active_indices);
  /// A store is unusable while it fails its check.
  void set_usable(std::size_t store_index, bool is_usable);
  /// `volume_id` is from BlobStore::read_volume_id().
  void set_volume_id(std::size_t store_index, std::string volume_id);
  /// Returns `holders` and the stores on their volumes, or only `holders` if no active store has another known volume.
  [[nodiscard]] StoreIndices add_stores_of_same_volumes(StoreIndices holders);
  void record_error(std::size_t store_index);
  [[nodiscard]] bool has_recent_error(std::size_t store_index);
  /// Replaces the stores that any node has reported as stalled. They count as the slowest for `duration`.
  void set_stalled_stores(const StoreIndices& indices, Duration duration);
  /// Measures `write()`, which stores `byte_count` bytes in `file_count` files, and returns its result.
  auto measure_write(std::size_t store_index, std::uint64_t byte_count, std::size_t file_count, const auto& write) {
    const TimePoint start_time = start_write(store_index);
    auto result = write();
    finish_write(store_index, start_time, byte_count, file_count);
    return result;
  }

  /// Returns the usable stores outside `excluded` that have no recent error. Without any, it ignores errors, and then
  /// that a store is unusable. It omits those that are far slower than the fastest, but keeps about half.
  [[nodiscard]] std::vector<std::size_t> list_candidates(const StoreIndices& excluded);
  /// Returns a random one of the fastest among the candidates with the fewest running writes.
  [[nodiscard]] std::optional<std::size_t> choose_store(const StoreIndices& excluded);
  /// Returns the bytes per second of one writer to the fastest store but `store_index`, if any has had a recent write.
  [[nodiscard]] std::optional<double> estimate_best_rate(std::size_t store_index);
  /// Returns the stores whose writes have for some time been slow, also beside the others', with their latencies.
  [[nodiscard]] std::map<std::size_t, Duration> list_slow_stores();
  /// Returns whether another store than `store_index` is usable and has no recent error.
  [[nodiscard]] bool has_alternative(std::size_t store_index);

 private:
  struct Store {
    bool is_active = false;
    bool is_usable = true;
    TimePoint penalty_end_time = TimePoint::min();
    TimePoint stall_end_time = TimePoint::min();
    TimePoint last_finish_time = TimePoint::min();
    TimePoint latency_end_time = TimePoint::min();
    Duration latency{};            ///< A moving average, for one small write.
    OptionalTime slow_start_time;  ///< The end of the first write since which all have been slow.
    std::multiset<TimePoint> start_times;
    std::string volume_id;

    /// True if no write has finished since the start of one that has run for seconds.
    [[nodiscard]] bool is_blocked(TimePoint now) const;
    [[nodiscard]] bool is_healthy(TimePoint now) const {
      return is_active && is_usable && std::max(penalty_end_time, stall_end_time) <= now;
    }
    /// Returns nullopt if the store has had no recent write. A write that hangs counts too.
    [[nodiscard]] std::optional<Duration> estimate_latency(TimePoint now) const;
  };

  /// Requires mutex_. Another node can name a store that this one does not know yet.
  Store& get_store(std::size_t store_index);
  TimePoint start_write(std::size_t store_index);
  void finish_write(std::size_t store_index, TimePoint start_time, std::uint64_t byte_count, std::size_t file_count);

  const Clock read_clock_;
  std::mutex mutex_;
  Random random_;
  std::vector<Store> stores_;
};

}  // namespace crossflow
