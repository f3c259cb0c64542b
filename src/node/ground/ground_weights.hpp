// A station's verdict on which ground nodes are slow, as weights by which the sources steer new streams
// (journal/slow-ground-nodes.md).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/core/component_fault.hpp"
#include "base/core/identity.hpp"
#include "transfer/ground/write_timer.hpp"

namespace crossflow {

/// What a ground node reports about its writes.
struct WriteLoad {
  std::map<WriteClass, Duration> latencies;
  std::uint64_t backlog_bytes = 0;
};

/// A node is slow only in comparison with the others, so a slow store or a slow uplink of the station demotes none.
/// Stations need not agree, because a source fixes the address of a stream before its first symbol.
class GroundWeights {
 public:
  /// A ground node that the station selects.
  struct Sample {
    const NodeIdentity& identity;
    Duration delay{};             ///< From a batch's arrival at the station until the node returns its credit.
    bool has_progress = false;    ///< It has returned credit since the previous sample.
    bool is_store_bound = false;  ///< It has stated that it withholds credit for a store, which explains any delay.
    bool fills_uplink = false;    ///< It takes most of the uplink, or an equal part, which explains any delay too.
  };

  void set_write_load(NodeId node, WriteLoad load, TimePoint now);
  /// Call it about ten times a second. A known node without a sample gets no weight, and is forgotten later.
  /// `other_nodes` are known through other ground nodes. Avoiding them keeps the data of a region within it.
  void update_weights(std::span<const Sample> samples, const std::set<NodeId>& other_nodes, TimePoint now);

  /// True if the delay of `node` is far above the median, in which an idle node counts as quick.
  [[nodiscard]] bool has_long_delay(NodeId node) const;
  /// As has_long_delay(), but only the nodes that carry data count. They show that the cause is not the station's.
  [[nodiscard]] bool is_outrun(NodeId node) const;
  /// True if the writes of `node` are far slower than those of the others to the same stores.
  [[nodiscard]] bool has_slow_writes(NodeId node) const;
  /// True if several segments have waited for the slow writes of `node` for longer than sending them again would take.
  [[nodiscard]] bool has_slow_backlog(NodeId node) const;
  /// Returns the percentage of its addresses that each node should get. It is empty unless one was recently below 100.
  [[nodiscard]] const std::map<NodeId, std::uint32_t>& get_percentages() const { return percentages_; }
  void add_faults(std::vector<ComponentFault>& faults) const;

 private:
  struct GroundNodeState {
    std::string name;
    double weight = 1;
    TimePoint sample_time = TimePoint::min();
    TimePoint expiry_time;
    Duration delay{};
    TimePoint progress_time = TimePoint::min();
    WriteLoad write_load;
    TimePoint write_load_time;
    bool has_long_delay = false;
    bool is_outrun = false;
    bool is_delay_explained = false;
    bool has_slow_writes = false;
    double slow_backlog_seconds = 0;
    /// Decaying sums of the time with any verdict, and with one that a busy node has confirmed.
    double slow_seconds = 0;
    double confirmed_seconds = 0;
    bool has_fault = false;
  };

  void compare_delays(GroundNodeState& node, TimePoint now) const;
  [[nodiscard]] bool compare_writes(const GroundNodeState& node) const;
  void update_percentages(TimePoint now);

  std::map<NodeId, GroundNodeState> nodes_;
  std::map<NodeId, std::uint32_t> percentages_;
  OptionalTime update_time_;
  TimePoint advice_end_time_ = TimePoint::min();
};

}  // namespace crossflow
