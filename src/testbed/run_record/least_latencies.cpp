#include "testbed/run_record/least_latencies.hpp"

#include <cmath>
#include <set>

namespace crossflow {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

/// Returns the median share for a unit of weight among the backlogged tenants, or infinity without any.
double compute_median_level(std::span<const TenantSecond> samples, std::span<const double> weights) {
  std::vector<double> levels;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    if (samples[index].is_backlogged()) levels.push_back(samples[index].share / weights[index]);
  }
  std::ranges::sort(levels);
  return levels.empty() ? kInfinity : levels[levels.size() / 2];
}

/// Sends `rows`, which are sorted by start, at `rates`, which are by second. `end_times` holds the start times.
void send_files(const Scenario& scenario, std::span<const RowIndex> rows, std::span<const double> rates,
                std::span<double> end_times) {
  std::set<std::tuple<int, double, RowIndex>> queue;  // The negated priority, and the remaining bytes.
  for (double time_s = 0; !rows.empty() || !queue.empty();) {
    for (; !rows.empty() && end_times[rows.front()] <= time_s; rows = rows.subspan(1)) {
      const ScenarioTransfer& transfer = scenario.transfers[rows.front()];
      queue.emplace(-static_cast<int>(transfer.priority), transfer.size_bytes, rows.front());
    }
    const double arrival_s = rows.empty() ? kInfinity : end_times[rows.front()];
    if (queue.empty()) {
      time_s = arrival_s;
      continue;
    }
    const auto [order, remaining_bytes, row] = queue.extract(queue.begin()).value();
    const double rate = time_s < rates.size() ? rates[static_cast<std::size_t>(time_s)] : kInfinity;
    const double event_s = std::min(arrival_s, std::floor(time_s) + 1);
    if (const double byte_count = rate * (event_s - time_s); byte_count < remaining_bytes) {
      queue.emplace(order, remaining_bytes - byte_count, row);
      time_s = event_s;
    } else {
      end_times[row] = time_s += remaining_bytes > 0 ? remaining_bytes / rate : 0;
    }
  }
}

}  // namespace

std::vector<double> compute_least_end_times(const Scenario& scenario,
                                            std::span<const std::vector<TenantSecond>> seconds) {
  std::vector<double> end_times;
  std::map<std::string_view, std::vector<RowIndex>> tenant_rows;
  for (RowIndex row = 0; row < scenario.transfers.size(); ++row) {
    const ScenarioTransfer& transfer = scenario.transfers[row];
    end_times.push_back(std::max(0.0, transfer.start_s));
    if (!transfer.duplicate_of) tenant_rows[transfer.tenant].push_back(row);
  }
  std::vector<double> weights;
  for (const auto& [tenant, policy] : scenario.policy) weights.push_back(policy.get_terms({}).weight);
  std::vector<double> levels;
  for (const std::vector<TenantSecond>& samples : seconds) levels.push_back(compute_median_level(samples, weights));

  for (std::size_t index = 0; const auto& [tenant, policy] : scenario.policy) {
    std::vector<double> rates;
    for (std::size_t second = 0; second < seconds.size(); ++second) {
      const TenantSecond& sample = seconds[second][index];
      rates.push_back(sample.is_backlogged() ? sample.share : std::max(sample.share, weights[index] * levels[second]));
    }
    std::vector<RowIndex>& rows = tenant_rows[tenant];
    std::ranges::stable_sort(rows, {}, [&](RowIndex row) { return end_times[row]; });
    send_files(scenario, rows, rates, end_times);
    ++index;
  }
  return end_times;
}

}  // namespace crossflow
