// The memory in which a launcher states the current speed limits to its nodes.
#pragma once

#include <atomic>
#include <climits>
#include <cstdint>

namespace crossflow {

/// The path of a file that holds one LimitTable, followed by one SharedLimit for each node.
inline constexpr char kLimitTableVariable[] = "CROSSFLOW_LIMIT_TABLE";
inline constexpr char kLimitNodeIndexVariable[] = "CROSSFLOW_LIMITED_NODE";

struct SharedRate {
  std::atomic<double> bytes_per_second;     ///< Infinite if there is no limit.
  std::atomic<std::int64_t> busy_until_ns;  ///< On the monotonic clock.
};

struct SharedLimit {
  SharedRate write_rate;
  SharedRate receive_rate;
  std::atomic<std::int64_t> sync_latency_ns;
};

struct LimitTable {
  static constexpr std::size_t kMaxStoreCount = 128;

  struct Store {
    char directory[PATH_MAX];  ///< Canonical, and with a final slash.
    SharedLimit limit;
  };

  std::size_t store_count;
  Store stores[kMaxStoreCount];

  SharedLimit& get_node_limit(std::size_t node_index) { return reinterpret_cast<SharedLimit*>(this + 1)[node_index]; }
};

}  // namespace crossflow
