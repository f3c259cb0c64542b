#include "transfer/ground/slow_store_detector.hpp"

#include <fmt/format.h>

namespace crossflow {

void SlowStoreDetector::update_delays(const std::map<std::size_t, StoreDelay>& delays, TimePoint now,
                                      std::map<std::size_t, Duration> avoided_latencies) {
  avoided_latencies_ = std::move(avoided_latencies);
  std::erase_if(move_end_times_, [now](const auto& entry) { return now >= entry.second; });
  std::set<std::size_t> slow_indices;
  for (const auto& [index, end_time] : move_end_times_) slow_indices.insert(index);
  for (const auto& [index, latency] : avoided_latencies_) slow_indices.insert(index);
  std::size_t delayed_count = 0;
  for (const auto& [index, delay] : delays) {
    if (delay.current >= (slow_indices_.contains(index) ? kSlowDelay / 2 : kSlowDelay)) slow_indices.insert(index);
    // A lower limit, because the stores of a slow node do not all reach kSlowDelay at once.
    if (delay.recent >= kSlowDelay / 5) ++delayed_count;
  }
  slow_indices_ = std::move(slow_indices);
  // A few stores that are the only ones in use say nothing about the node.
  is_node_suspected_ =
      2 * delayed_count > delays.size() && delayed_count >= std::min<std::size_t>(4, store_count_ / 2 + 1);
}

void SlowStoreDetector::add_faults(const std::vector<std::string>& store_names,
                                   std::vector<ComponentFault>& faults) const {
  if (slow_indices_.empty()) return;
  const std::string symptom = fmt::format("segments wait over {} s", kSlowDelay / 1s);
  if (is_node_suspected_) {
    faults.push_back(
        {"slow storage",
         fmt::format("{} for {}. If other ground nodes do not report this, check this node's CPU, disk and "
                     "network; otherwise the storage is too slow for the load",
                     symptom, store_count_ == 1 && *slow_indices_.rbegin() == 0 ? store_names.at(0) : "most stores")});
    return;
  }
  for (const std::size_t index : slow_indices_) {
    std::string evidence = move_end_times_.contains(index) ? "files have moved to faster stores" : symptom;
    if (const auto entry = avoided_latencies_.find(index); entry != avoided_latencies_.end())
      evidence = fmt::format("a write takes {:.1f} s, so new files avoid it", to_seconds(entry->second));
    faults.push_back({fmt::format("slow store {}", index),
                      fmt::format("{}: {}. Files of the other stores are not delayed. Check the store's load and disks",
                                  index < store_names.size() ? store_names[index] : "an added store", evidence)});
  }
}

}  // namespace crossflow
