// Names the stores whose segments wait too long, and distinguishes them from a node that is slow with all its stores.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/core/component_fault.hpp"
#include "base/core/time.hpp"

namespace crossflow {

class SlowStoreDetector {
 public:
  /// A store is slow from this delay until it has fallen to a half.
  static constexpr Duration kSlowDelay = 10s;

  struct StoreDelay {
    Duration current{};  ///< Of the oldest unstored segment.
    Duration recent{};   ///< Includes the segments that were stored last.
  };

  explicit SlowStoreDetector(std::size_t store_count) : store_count_(store_count) {}

  /// `delays` covers the working stores that the node has used lately, by content store index.
  /// `avoided_latencies` has the write latencies of those that are so slow that they get almost no new file.
  void update_delays(const std::map<std::size_t, StoreDelay>& delays, TimePoint now,
                     std::map<std::size_t, Duration> avoided_latencies = {});
  /// Files have left the store because it is slow. It has no segments then, but counts as slow for a while.
  void record_move(std::size_t index, TimePoint now) { move_end_times_[index] = now + 3 * kSlowDelay; }
  [[nodiscard]] bool has_recent_move() const { return !move_end_times_.empty(); }

  [[nodiscard]] std::size_t get_slow_store_count() const { return slow_indices_.size(); }
  /// True if most stores are slow for this node, so that the cause may be the node or its network.
  [[nodiscard]] bool is_node_suspected() const { return is_node_suspected_; }
  /// `store_names` are by content store index.
  void add_faults(const std::vector<std::string>& store_names, std::vector<ComponentFault>& faults) const;

 private:
  std::size_t store_count_;
  std::set<std::size_t> slow_indices_;
  std::map<std::size_t, TimePoint> move_end_times_;
  std::map<std::size_t, Duration> avoided_latencies_;
  bool is_node_suspected_ = false;
};

}  // namespace crossflow
