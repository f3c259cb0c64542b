#include "ground/catalog/store_selector.hpp"

#include <algorithm>
#include <tuple>

namespace crossflow {
namespace {

/// A write of this many bytes or files is expected to take as long as one more small write.
constexpr double kBytesPerLatency = 4 << 20;
constexpr double kFilesPerLatency = 64;
/// Caps the rate that a fast small write promises, at 140 MB/s.
constexpr Duration kMinLatency = 30ms;
/// A store is slow if its latency exceeds that of the fastest by both this factor and this margin.
constexpr int kSlowLatencyFactor = 4;
constexpr Duration kSlowLatencyMargin = 100ms;
/// Below the 3 s after which the store scheduler hedges a batch again, because the hedge must go to another store.
constexpr Duration kBlockedWriteDuration = 2s;
/// A distant bucket beside a directory is avoided too, but is no fault.
constexpr Duration kMinFaultLatency = 500ms;
/// One stall of the catalog delays all running writes.
constexpr Duration kMinFaultDuration = 10s;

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

void StoreSelector::set_volume_id(std::size_t store_index, std::string volume_id) {
  const std::lock_guard lock(mutex_);
  if (!volume_id.empty()) get_store(store_index).volume_id = std::move(volume_id);
}

StoreIndices StoreSelector::add_stores_of_same_volumes(StoreIndices holders) {
  const std::lock_guard lock(mutex_);
  std::set<std::string> volume_ids;
  for (const std::size_t index : holders) volume_ids.insert(get_store(index).volume_id);
  StoreIndices indices = holders;
  bool has_other_volume = false;
  for (std::size_t index = 0; index < stores_.size(); ++index) {
    const Store& store = stores_[index];
    if (store.volume_id.empty()) continue;
    if (volume_ids.contains(store.volume_id)) indices.insert(index);
    has_other_volume |= store.is_active && !indices.contains(index);
  }
  return has_other_volume ? indices : holders;
}

void StoreSelector::record_error(std::size_t store_index) {
  const std::lock_guard lock(mutex_);
  get_store(store_index).penalty_end_time = read_clock_() + kErrorPenalty;
}

bool StoreSelector::has_recent_error(std::size_t store_index) {
  const std::lock_guard lock(mutex_);
  return read_clock_() < get_store(store_index).penalty_end_time;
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
  if (now >= store.latency_end_time + kLatencyLifetime) store.slow_start_time.reset();
  store.latency = now < store.latency_end_time ? (3 * store.latency + sample) / 4 : sample;
  store.latency_end_time = now + kLatencyLifetime;
  store.last_finish_time = now;
  const auto is_much_faster = [&](const Store& other) {
    return &other != &store && other.is_active &&
           kSlowLatencyFactor * other.estimate_latency(now).value_or(sample) < sample;
  };
  const auto has_latency = [&](const Store& other) {
    return &other != &store && other.is_active && other.estimate_latency(now);
  };
  const bool is_slow =
      sample >= kMinFaultLatency && std::ranges::any_of(stores_, is_much_faster) &&
      2 * std::ranges::count_if(stores_, is_much_faster) >= std::ranges::count_if(stores_, has_latency);
  store.slow_start_time = is_slow ? get_earliest(store.slow_start_time, now) : std::nullopt;
}

std::map<std::size_t, Duration> StoreSelector::list_slow_stores() {
  const std::lock_guard lock(mutex_);
  std::map<std::size_t, Duration> latencies;
  for (std::size_t index = 0; index < stores_.size(); ++index) {
    const Store& store = stores_[index];
    // An avoided store gets a write only once in each kLatencyLifetime.
    if (store.is_active && store.slow_start_time &&
        store.last_finish_time >= *store.slow_start_time + kMinFaultDuration &&
        read_clock_() < store.latency_end_time + kLatencyLifetime)
      latencies[index] = store.latency;
  }
  return latencies;
}

std::vector<std::size_t> StoreSelector::list_candidates(const StoreIndices& excluded) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  std::vector<std::size_t> indices;
  for (int tolerance = 0; tolerance < 3 && indices.empty(); ++tolerance) {
    for (std::size_t index = 0; index < stores_.size(); ++index) {
      const bool is_tolerated[] = {stores_[index].is_usable && stores_[index].penalty_end_time <= now,
                                   stores_[index].is_usable, excluded.empty()};
      if (is_tolerated[tolerance] && stores_[index].is_active && !excluded.contains(index)) indices.push_back(index);
    }
  }
  // In increasing order of slowness. A store without a recent write counts as the fastest, so that it gets a try.
  const auto get_slowness = [&](std::size_t index) {
    const Store& store = stores_[index];
    return std::tuple(now < store.stall_end_time, store.is_blocked(now), store.estimate_latency(now));
  };
  std::ranges::stable_sort(indices, {}, get_slowness);
  if (indices.empty()) return indices;
  auto limit = get_slowness(indices[0]);
  const auto first_measured =
      std::ranges::find_if(indices, [&](std::size_t index) { return get_slowness(index) > limit; });
  std::optional<Duration>& max_latency = std::get<2>(limit);
  if (!max_latency && first_measured != indices.end()) max_latency = stores_[*first_measured].estimate_latency(now);
  if (max_latency) max_latency = std::max(*max_latency * kSlowLatencyFactor, *max_latency + kSlowLatencyMargin);
  // If most stores seem slow, the few others would get the load of all, and become slower than those.
  const std::size_t min_count = (indices.size() - 1) / 2;
  while (indices.size() > min_count && get_slowness(indices.back()) > limit) indices.pop_back();
  return indices;
}

std::optional<std::size_t> StoreSelector::choose_store(const StoreIndices& excluded) {
  std::vector<std::size_t> indices = list_candidates(excluded);
  if (indices.empty()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  std::ranges::rotate(indices, indices.begin() + static_cast<std::ptrdiff_t>(random_.draw_below(indices.size())));
  // Stores that have just begun to hang thus take only their share of the caller's threads.
  return std::ranges::min(indices, {}, [&](std::size_t index) {
    const Store& store = stores_[index];
    return std::tuple(now < store.stall_end_time, store.start_times.size(),
                      store.estimate_latency(now).value_or(Duration()) / kSlowLatencyMargin);
  });
}

std::optional<double> StoreSelector::estimate_best_rate(std::size_t store_index) {
  std::optional<Duration> best;
  const std::vector<std::size_t> indices = list_candidates({store_index});
  const std::lock_guard lock(mutex_);
  for (const std::size_t index : indices) {
    if (const auto latency = stores_[index].estimate_latency(read_clock_()))
      best = std::min(best.value_or(*latency), *latency);
  }
  if (!best) return std::nullopt;
  return kBytesPerLatency / to_seconds(std::max(*best, kMinLatency));
}

bool StoreSelector::has_alternative(std::size_t store_index) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = read_clock_();
  const Store& own_store = get_store(store_index);
  return std::ranges::any_of(stores_,
                             [&](const Store& store) { return &store != &own_store && store.is_healthy(now); });
}

}  // namespace crossflow
