#include "node/ground/ground_weights.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/wire/ground_message.hpp"

namespace crossflow {
namespace {

/// A node is slow at this multiple of the others' median.
constexpr int kOutlierRatio = 3;
/// The same for a compound write. One that commits a file has up to 14 times the syncs of a plain write.
constexpr int kCompoundOutlierRatio = 16;
constexpr Duration kToleratedDelay = 250ms;
/// Writes may be slower than the others' for as long as they are below this latency and keep up with the data.
constexpr Duration kToleratedLatency = 500ms;
constexpr std::uint64_t kToleratedBacklogBytes = 64 << 20;
/// The resolution below which two latencies are equal.
constexpr Duration kMinComparedLatency = 5ms;
constexpr Duration kMeasurementLifetime = 2s;

/// The time constant with which the weight of a slow node falls.
constexpr double kDecreaseSeconds = 0.3;
constexpr double kMinWeight = 0.001;
/// Only new streams show that a node has recovered, and they wait if it has not. A weight therefore returns from 0 to 1
/// in a multiple of the time for which the node has recently been slow, within these limits.
constexpr double kRecoveryTimeRatio = 5;
constexpr double kMinRecoverySeconds = 2;
constexpr double kMaxRecoverySeconds = 30;
/// The time constant of "recently".
constexpr double kHistorySeconds = 30;
constexpr double kFaultSeconds = 4;
/// A node with slow writes gets no new streams, so a backlog of this size that lasts this long drains slowly.
constexpr std::uint64_t kMinSlowBacklogBytes = 16 << 20;
constexpr double kSlowBacklogSeconds = 8;

/// Returns the lower median, or nullopt without values.
template <typename Value>
std::optional<Value> compute_median(std::vector<Value> values) {
  if (values.empty()) return std::nullopt;
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

void GroundWeights::set_write_load(NodeId node, WriteLoad load, TimePoint now) {
  const auto position = nodes_.find(node);
  if (position == nodes_.end()) return;
  position->second.write_load = std::move(load);
  position->second.write_load_time = now;
}

void GroundWeights::update_weights(std::span<const Sample> samples, const std::set<NodeId>& other_nodes,
                                   TimePoint now) {
  // A pause of the station is no time for which a node was slow.
  const double elapsed_seconds = std::min(1.0, to_seconds(now - std::exchange(update_time_, now).value_or(now)));
  for (const Sample& sample : samples) {
    GroundNodeState& node = nodes_[sample.identity.id];
    node.name = sample.identity.name;
    node.sample_time = now;
    node.expiry_time = now + kGroundWeightLifetime;
    node.delay = sample.delay;
    node.is_delay_explained = sample.is_store_bound || sample.fills_uplink;
    if (sample.has_progress) node.progress_time = now;
  }
  for (const NodeId id : other_nodes) nodes_[id].expiry_time = now + kGroundWeightLifetime;
  std::erase_if(nodes_, [&](const auto& entry) { return now > entry.second.expiry_time; });
  for (auto& [id, node] : nodes_) {
    if (now > node.write_load_time + kMeasurementLifetime) node.write_load = {};
  }
  for (auto& [id, node] : nodes_) {
    compare_delays(node, now);
    node.has_slow_writes = compare_writes(node);
    const bool has_backlog = node.has_slow_writes && node.write_load.backlog_bytes > kMinSlowBacklogBytes;
    node.slow_backlog_seconds =
        has_backlog && node.sample_time == now ? node.slow_backlog_seconds + elapsed_seconds : 0;
    const bool is_slow = node.has_long_delay || node.has_slow_writes;
    const double retention = std::exp(-elapsed_seconds / kHistorySeconds);
    node.slow_seconds = retention * node.slow_seconds + (is_slow ? elapsed_seconds : 0);
    node.confirmed_seconds =
        retention * node.confirmed_seconds + (node.is_outrun || node.has_slow_writes ? elapsed_seconds : 0);
    if (node.sample_time != now) {
      node.weight = kMinWeight;
    } else if (is_slow) {
      node.weight = std::max(kMinWeight, node.weight * std::exp(-elapsed_seconds / kDecreaseSeconds));
    } else {
      const double recovery_seconds =
          std::clamp(kRecoveryTimeRatio * node.slow_seconds, kMinRecoverySeconds, kMaxRecoverySeconds);
      node.weight = std::min(1.0, node.weight + elapsed_seconds / recovery_seconds);
    }
    node.has_fault = node.weight < 1 && (node.has_fault || (is_slow && node.confirmed_seconds > kFaultSeconds));
  }
  update_percentages(now);
}

void GroundWeights::compare_delays(GroundNodeState& node, TimePoint now) const {
  node.has_long_delay = node.is_outrun = false;
  if (node.sample_time != now || node.delay <= kToleratedDelay) return;
  std::vector<Duration> delays;
  std::vector<Duration> busy_delays;
  for (const auto& [id, other] : nodes_) {
    if (&other == &node || other.sample_time != now) continue;
    delays.push_back(other.delay);
    if (other.delay > 0s || now < other.progress_time + kMeasurementLifetime) busy_delays.push_back(other.delay);
  }
  const auto is_outlier = [&](std::optional<Duration> median) {
    return median && node.delay > kToleratedDelay + kOutlierRatio * *median;
  };
  node.has_long_delay = is_outlier(compute_median(std::move(delays)));
  node.is_outrun =
      node.has_long_delay && !node.is_delay_explained && is_outlier(compute_median(std::move(busy_delays)));
}

// A slow store is slow for every node, and a slow node is slow with most stores.
bool GroundWeights::compare_writes(const GroundNodeState& node) const {
  const bool is_behind = node.write_load.backlog_bytes > kToleratedBacklogBytes;
  const auto exceeds_tolerance = [](const auto& entry) { return entry.second > kToleratedLatency; };
  if (!is_behind && std::ranges::none_of(node.write_load.latencies, exceeds_tolerance)) return false;
  std::map<WriteClass, bool> is_slow_by_class;
  for (const auto& [write_class, latency] : node.write_load.latencies) {
    const WriteClass plain_class = get_plain_class(write_class);
    std::vector<Duration> latencies;
    for (const auto& [id, other] : nodes_) {
      auto position = other.write_load.latencies.find(plain_class);
      if (position == other.write_load.latencies.end()) position = other.write_load.latencies.find(write_class);
      if (&other != &node && position != other.write_load.latencies.end()) latencies.push_back(position->second);
    }
    const int ratio = write_class == plain_class ? kOutlierRatio : kCompoundOutlierRatio;
    if (const std::optional<Duration> median = compute_median(std::move(latencies)))
      is_slow_by_class[plain_class] |= latency > ratio * std::max(*median, kMinComparedLatency);
  }
  // The verdict outlasts the work of the other nodes.
  if (is_slow_by_class.empty()) return node.has_slow_writes;
  const auto is_slow = [](const auto& entry) { return entry.second; };
  return 2 * std::ranges::count_if(is_slow_by_class, is_slow) > std::ssize(is_slow_by_class);
}

void GroundWeights::update_percentages(TimePoint now) {
  // Weights are relative, so that nodes which are slow in turn leave no preference, and half always have a full one.
  std::vector<double> negated_weights;
  for (const auto& [id, node] : nodes_) {
    if (node.sample_time == now) negated_weights.push_back(-node.weight);
  }
  const double full_weight = -compute_median(std::move(negated_weights)).value_or(-kMinWeight);
  percentages_.clear();
  for (const auto& [id, node] : nodes_) {
    percentages_[id] = static_cast<std::uint32_t>(100 * std::min(1.0, node.weight / full_weight));
    // A source must learn of the recovery for as long as it would keep the lower weight.
    if (percentages_[id] < 100) advice_end_time_ = now + kGroundWeightLifetime;
  }
  if (now >= advice_end_time_) percentages_.clear();
}

bool GroundWeights::has_long_delay(NodeId node) const {
  return nodes_.contains(node) && nodes_.at(node).has_long_delay;
}

bool GroundWeights::is_outrun(NodeId node) const { return nodes_.contains(node) && nodes_.at(node).is_outrun; }

bool GroundWeights::has_slow_writes(NodeId node) const {
  return nodes_.contains(node) && nodes_.at(node).has_slow_writes;
}

bool GroundWeights::has_slow_backlog(NodeId node) const {
  return nodes_.contains(node) && nodes_.at(node).slow_backlog_seconds > kSlowBacklogSeconds;
}

void GroundWeights::add_faults(std::vector<ComponentFault>& faults) const {
  for (const auto& [id, node] : nodes_) {
    if (!node.has_fault) continue;
    faults.push_back(
        {"ground node", fmt::format("{} is much slower than the other ground nodes, so new data avoids it; "
                                    "check its processor, its disks and the network path to it",
                                    node.name)});
  }
}

}  // namespace crossflow
