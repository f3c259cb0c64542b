#include "testbed/run_record/run_scores.hpp"

#include <boost/icl/interval_set.hpp>
#include <cmath>
#include <functional>

#include "base/core/parallel_loop.hpp"
#include "testbed/run_record/least_latencies.hpp"
#include "testbed/run_record/share_oracle.hpp"

namespace crossflow {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kMaxSmallFileBytes = 1e7;
constexpr double kMaxMediumFileBytes = 1e9;
constexpr std::size_t kNodesPerScoringThread = 32;

/// A satellite and a tenant index.
using FlowKey = std::pair<NodeIndex, std::size_t>;

FlowKey get_flow_key(const ScenarioTransfer& transfer, std::span<const std::string> tenants) {
  return {transfer.node, std::ranges::lower_bound(tenants, transfer.tenant) - tenants.begin()};
}

/// Counts each byte in the first second in which it was decoded.
std::vector<FlowProgress> tabulate_progress(const Scenario& scenario, std::span<const std::string> tenants,
                                            std::vector<ObservedDecode> decodes) {
  using ByteRange = boost::icl::right_open_interval<std::uint64_t>;
  std::ranges::sort(decodes, {}, [](const ObservedDecode& decode) { return std::pair(decode.row, decode.second); });
  std::map<std::pair<std::int32_t, FlowKey>, std::uint64_t> totals;
  boost::icl::interval_set<std::uint64_t, std::less, ByteRange> known_ranges;
  std::optional<RowIndex> row;
  for (const ObservedDecode& decode : decodes) {
    if (std::exchange(row, decode.row) != decode.row) known_ranges.clear();
    const ScenarioTransfer& transfer = scenario.transfers[decode.row];
    const ByteRange range(std::min(decode.offset, transfer.size_bytes),
                          std::min(decode.offset + decode.length, transfer.size_bytes));
    decltype(known_ranges) overlap;
    boost::icl::add_intersection(overlap, known_ranges, range);  // The operator & would copy all of known_ranges.
    const std::uint64_t new_bytes = boost::icl::length(range) - boost::icl::length(overlap);
    known_ranges += range;
    if (new_bytes > 0) totals[{std::max(0, decode.second), get_flow_key(transfer, tenants)}] += new_bytes;
  }
  std::vector<FlowProgress> progress;
  for (const auto& [key, bytes] : totals) progress.push_back({key.first, key.second.first, key.second.second, bytes});
  return progress;
}

OracleFlow make_oracle_flow(const Scenario& scenario, std::span<const std::string> tenants, FlowKey key,
                            double demand) {
  const auto [node, tenant_index] = key;
  const TenantTerms& terms = scenario.policy.at(tenants[tenant_index]).get_terms(scenario.nodes[node].domain);
  return {node, tenant_index, terms.weight, terms.min_rate.to_bytes_per_second(), demand};
}

/// Returns the flows that have a demand in each second.
std::vector<std::vector<OracleFlow>> tabulate_demands(const Scenario& scenario, std::span<const Delivery> deliveries,
                                                      const RunScores& scores) {
  struct FlowState {
    double backlog = 0;
    double decoded = 0;
  };
  const std::size_t second_count = scores.seconds.size();
  std::vector<std::vector<const ScenarioTransfer*>> arrivals(second_count);
  for (RowIndex row = 0; row < deliveries.size(); ++row) {
    const ScenarioTransfer& transfer = scenario.transfers[row];
    const double refused_until_s =
        deliveries[row].refusal_count > 0 ? deliveries[row].accepted_s.value_or(kInfinity) : 0;
    const double second = std::ceil(std::max({0.0, transfer.start_s, refused_until_s}));
    if (second < second_count && !transfer.duplicate_of)
      arrivals[static_cast<std::size_t>(second)].push_back(&transfer);
  }
  std::vector<std::vector<OracleFlow>> demands(second_count);
  std::map<FlowKey, FlowState> flows;
  auto progress = scores.progress.begin();
  for (std::size_t second = 0; second < second_count; ++second) {
    for (const ScenarioTransfer* transfer : arrivals[second]) {
      flows[get_flow_key(*transfer, scores.tenants)].backlog += transfer->size_bytes;
    }
    for (; progress != scores.progress.end() && std::cmp_equal(progress->second, second); ++progress) {
      flows[{progress->node, progress->tenant_index}].decoded = progress->decoded_bytes;
    }
    for (auto& [key, flow] : flows) {
      const double demand = std::max(flow.backlog, flow.decoded);
      if (demand > 0) demands[second].push_back(make_oracle_flow(scenario, scores.tenants, key, demand));
      flow.backlog -= std::exchange(flow.decoded, 0);
    }
    std::erase_if(flows, [](const auto& entry) { return entry.second.backlog == 0; });
  }
  return demands;
}

void add_user_progress(const Scenario& scenario, std::span<const UserProgress> user_progress,
                       std::span<std::vector<OracleFlow>> demands, RunScores& scores) {
  for (const auto& [second, node, tenant, decoded_bytes, waiting_bytes] : user_progress) {
    if (second < 0 || second >= std::ssize(demands) || decoded_bytes + waiting_bytes == 0 ||
        !scenario.policy.contains(tenant))
      continue;
    std::vector<OracleFlow>& flows = demands[second];
    if (flows.empty()) continue;
    const FlowKey key(node, std::ranges::lower_bound(scores.tenants, tenant) - scores.tenants.begin());
    auto flow =
        std::ranges::find(flows, key, [](const OracleFlow& entry) { return FlowKey(entry.node, entry.tenant_index); });
    if (flow == flows.end()) flow = flows.insert(flow, make_oracle_flow(scenario, scores.tenants, key, 0));
    flow->demand += decoded_bytes + waiting_bytes;
    scores.seconds[second][key.second].decoded += decoded_bytes;
  }
}

void assign_shares(const Scenario& scenario, std::span<const std::vector<OracleFlow>> demands, RunScores& scores) {
  const LinkCapacities capacities(scenario);
  ParallelLoop loop(
      std::min<std::size_t>(std::thread::hardware_concurrency(), scenario.nodes.size() / kNodesPerScoringThread) + 1);
  loop.run_tasks(demands.size(), [&](std::size_t second, std::size_t /*worker_index*/) {
    const std::vector<OracleFlow>& flows = demands[second];
    const std::vector<IntervalShares> intervals =
        compute_second_shares(capacities, second, flows, scores.tenants.size());
    for (std::size_t index = 0; index < flows.size(); ++index) {
      TenantSecond& sample = scores.seconds[second][flows[index].tenant_index];
      bool has_path = false;
      for (const IntervalShares& interval : intervals) {
        sample.share += interval.flows[index].bytes;
        has_path |= interval.flows[index].has_path;
      }
      sample.demand += flows[index].demand;
      if (has_path) sample.reachable_demand += flows[index].demand;
    }
  });
}

bool is_in_class(const ScenarioTransfer& transfer, double scale, std::string_view file_class) {
  return file_class == "urgent" ? transfer.priority == Priority::Urgent
                                : get_size_class(transfer.size_bytes, scale) == file_class;
}

LatencyScore score_latency(const Scenario& scenario, std::size_t second_count, std::string_view file_class,
                           const std::function<std::optional<double>(RowIndex)>& get_end_s) {
  std::vector<double> latencies;
  for (RowIndex row = 0; row < scenario.transfers.size(); ++row) {
    const ScenarioTransfer& transfer = scenario.transfers[row];
    if (transfer.duplicate_of || !scenario.is_submitted(row) || transfer.start_s >= second_count + 1) continue;
    if (!is_in_class(transfer, scenario.scale, file_class)) continue;
    latencies.push_back(get_end_s(row).value_or(kInfinity) - std::max(0.0, transfer.start_s));
  }
  std::ranges::sort(latencies);
  const auto get_percentile = [&](std::size_t percent) {
    const double latency = latencies.empty() ? kInfinity : latencies[latencies.size() * percent / 100];
    return std::isfinite(latency) ? std::optional(latency) : std::nullopt;
  };
  return {file_class, latencies.size(), get_percentile(50), get_percentile(99)};
}

void score_deliveries(const Scenario& scenario, std::span<const Delivery> deliveries, RunScores& scores) {
  constexpr std::string_view kClasses[] = {"small", "medium", "large", "urgent"};
  const std::size_t second_count = scores.seconds.size();
  const std::vector<double> least_end_times = compute_least_end_times(scenario, scores.seconds);
  for (std::size_t index = 0; index < std::size(kClasses); ++index) {
    const auto score_class = std::bind_front(score_latency, std::cref(scenario), second_count, kClasses[index]);
    scores.latencies[index] = score_class([&](RowIndex row) { return deliveries[row].released_s; });
    scores.receipt_latencies[index] = score_class([&](RowIndex row) { return deliveries[row].acknowledged_s; });
    scores.least_latencies[index] = score_class([&](RowIndex row) { return least_end_times[row]; });
  }
  double last_receipt_s = -kInfinity;
  for (RowIndex row = 0; row < deliveries.size(); ++row) {
    const ScenarioTransfer& transfer = scenario.transfers[row];
    if (transfer.duplicate_of || !scenario.is_submitted(row)) continue;
    last_receipt_s = std::max(last_receipt_s, deliveries[row].acknowledged_s.value_or(kInfinity));
    if (second_count > 0 && deliveries[row].released_s.value_or(kInfinity) < second_count)
      scores.released_rate += Rate::from_bytes_per_second(static_cast<double>(transfer.size_bytes) / second_count);
  }
  if (std::isfinite(last_receipt_s)) scores.last_receipt_s = last_receipt_s;
}

}  // namespace

std::string_view get_size_class(double size_bytes, double scale) {
  if (size_bytes <= kMaxSmallFileBytes * scale) return "small";
  return size_bytes <= kMaxMediumFileBytes * scale ? "medium" : "large";
}

RunScores compute_scores(const Scenario& scenario, std::span<const Delivery> deliveries,
                         std::span<const ObservedDecode> decodes, std::size_t second_count,
                         std::span<const UserProgress> user_progress) {
  RunScores scores;
  for (const auto& [tenant, policy] : scenario.policy) scores.tenants.push_back(tenant);
  scores.progress = tabulate_progress(scenario, scores.tenants, {decodes.begin(), decodes.end()});
  scores.seconds.assign(second_count, std::vector<TenantSecond>(scores.tenants.size()));
  for (const FlowProgress& progress : scores.progress) {
    if (std::cmp_less(progress.second, second_count)) {
      scores.seconds[progress.second][progress.tenant_index].decoded += progress.decoded_bytes;
    }
  }
  std::vector<std::vector<OracleFlow>> demands = tabulate_demands(scenario, deliveries, scores);
  add_user_progress(scenario, user_progress, demands, scores);
  assign_shares(scenario, demands, scores);
  for (const std::vector<TenantSecond>& samples : scores.seconds) {
    const TenantSecond total = sum_tenants(samples);
    scores.goodput += Rate::from_bytes_per_second(total.decoded / second_count);
    scores.bound += Rate::from_bytes_per_second(total.share / second_count);
  }
  if (scores.bound.to_bytes_per_second() * second_count >= 1) scores.efficiency = scores.goodput / scores.bound;
  static_cast<WindowScores&>(scores) = score_windows(scores.seconds);
  score_deliveries(scenario, deliveries, scores);
  return scores;
}

}  // namespace crossflow
