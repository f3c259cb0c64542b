#include "ground/catalog/store_selector.hpp"

#include <algorithm>

namespace crossflow {
namespace {

/// A write of this many bytes or files is expected to take as long as one more small write.
constexpr double kBytesPerLatency = 4 << 20;
constexpr double kFilesPerLatency = 64;
/// A store is slow if its latency exceeds that of the fastest by both this factor and this margin.
constexpr int kSlowLatencyFactor = 4;
constexpr Duration kSlowLatencyMargin = 100ms;
/// Below the 3 s after which the store scheduler hedges a batch, because the hedge must go to another store.
constexpr Duration kBlockedWriteDuration = 2s;

}  // namespace

std::optional<Duration> StoreSelector::Store::estimate_latency(TimePoint now) const {
  const Duration running_time = start_times.empty() ? Duration() : (now - *start_times.begin()) / kSlowLatencyFactor;
  if (now < latency_end_time) return std::max(latency, running_time);
  return running_time > kSlowLatencyMargin ? std::optional(running_time) : std::nullopt;
}

bool StoreSelector::Store::is_blocked(TimePoint now) const {
  const auto oldest_start = start_times.lower_bound(last_finish_time);
  return oldest_start != start_times.end() && now - *oldest_start >= kBlockedWriteDuration;
}

auto StoreSelector::get_store(std::size_t store_index) -> Store& {
  if (store_index >= stores_.size()) stores_.resize(store_index + 1);
  return stores_[store_index];
}

void StoreSelector::set_active_stores(std::size_t store_count, const StoreIndices& active_indices) {
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < std::max(store_count, stores_.size()); ++index)
    get_store(index).is_active = active_indices.contains(index);
}

void StoreSelector::set_usable(std::size_t store_index, bool is_usable) {
  const std::lock_guard lock(mutex_);
  get_store(store_index).is_usable = is_usable;
}

void StoreSelector::record_error(std::size_t store_index) {
  const std::lock_guard lock(mutex_);
  get_store(store_index).penalty_end_time = read_clock_() + kErrorPenalty;
}

void StoreSelector::set_stalled_stores(const StoreIndices& indices, Duration duration) {
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < stores_.size(); ++index)
    stores_[index].stall_end_time = indices.contains(index) ? read_clock_() + duration : TimePoint::min();
}

TimePoint StoreSelector::start_write(std::size_t store_index) {
  const std::lock_guard lock(mutex_);
  return *get_store(store_index).start_times.insert(read_clock_());
}

void StoreSelector::finish_write(std::size_t store_index, TimePoint start_time, std::uint64_t byte_count,
                                 std::size_t file_count) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  Store& store = get_store(store_index);
  store.start_times.erase(store.start_times.find(start_time));
  const double work =
      1 + static_cast<double>(byte_count) / kBytesPerLatency + static_cast<double>(file_count) / kFilesPerLatency;
  const auto sample = std::chrono::duration_cast<Duration>((now - start_time) / work);
  store.latency = now < store.latency_end_time ? (3 * store.latency + sample) / 4 : sample;
  store.latency_end_time = now + kLatencyLifetime;
  store.last_finish_time = now;
}

std::vector<std::size_t> StoreSelector::list_candidates(const StoreIndices& excluded) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  std::vector<std::size_t> indices;
  for (int tolerance = 0; tolerance < 3 && indices.empty(); ++tolerance) {
    for (std::size_t index = 0; index < stores_.size(); ++index) {
      const bool is_tolerated[] = {stores_[index].is_healthy(now), stores_[index].is_usable, excluded.empty()};
      if (is_tolerated[tolerance] && stores_[index].is_active && !excluded.contains(index)) indices.push_back(index);
    }
  }
  const auto is_blocked = [&](std::size_t index) { return stores_[index].is_blocked(now); };
  if (!std::ranges::all_of(indices, is_blocked)) std::erase_if(indices, is_blocked);
  std::optional<Duration> best;
  for (const std::size_t index : indices) {
    if (const auto latency = stores_[index].estimate_latency(now)) best = std::min(best.value_or(*latency), *latency);
  }
  if (!best) return indices;
  std::erase_if(indices, [&](std::size_t index) {
    return stores_[index].estimate_latency(now) > std::max(*best * kSlowLatencyFactor, *best + kSlowLatencyMargin);
  });
  return indices;
}

std::optional<std::size_t> StoreSelector::choose_store(const StoreIndices& excluded) {
  std::vector<std::size_t> indices = list_candidates(excluded);
  if (indices.empty()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  std::ranges::rotate(indices, indices.begin() + static_cast<std::ptrdiff_t>(random_.draw_below(indices.size())));
  // Stores that have just begun to hang thus take only their share of the caller's threads.
  return std::ranges::min(indices, {}, [this](std::size_t index) { return stores_[index].start_times.size(); });
}

bool StoreSelector::has_alternative(std::size_t store_index) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  const Store& own_store = get_store(store_index);
  return std::ranges::any_of(stores_,
                             [&](const Store& store) { return &store != &own_store && store.is_healthy(now); });
}

}  // namespace crossflow
