#include "releases/usage_totals.hpp"

#include <algorithm>
#include <cmath>
#include <map>

namespace crossflow {

usage::Totals compute_totals(std::vector<UsageSample>& samples) {
  constexpr std::int64_t kMaxJoinedMicroseconds = 300'000'000;
  std::ranges::sort(samples);
  samples.erase(std::unique(samples.begin(), samples.end()), samples.end());
  usage::Totals totals;
  totals.set_file_count(samples.size());
  std::map<int, std::pair<std::int64_t, std::uint64_t>> buckets;
  std::vector<std::pair<std::int64_t, std::int64_t>> backlogs;
  for (const UsageSample& sample : samples) {
    totals.set_size_bytes(totals.size_bytes() + sample.size);
    const std::int64_t latency = sample.release_time - sample.accept_time;
    auto& bucket = buckets[static_cast<int>(std::log1p(latency) / std::log(1.01))];
    bucket = {std::max(bucket.first, latency), bucket.second + 1};
    if (backlogs.empty() || sample.accept_time > backlogs.back().second) backlogs.emplace_back(sample.accept_time, 0);
    backlogs.back().second = std::max(backlogs.back().second, sample.release_time);
  }
  for (const auto& [index, bucket] : buckets) {
    totals.add_latencies(bucket.first);
    totals.add_latency_counts(bucket.second);
  }
  for (auto backlog = backlogs.begin(); backlog != backlogs.end();) {
    auto [start_time, end_time] = *backlog;
    std::int64_t duration = end_time - start_time;
    while (++backlog != backlogs.end() && backlog->second - start_time <= kMaxJoinedMicroseconds) {
      end_time = backlog->second;
      duration += end_time - backlog->first;
    }
    totals.add_start_times(start_time);
    totals.add_end_times(end_time);
    totals.add_backlogged_durations(duration);
  }
  return totals;
}

double get_latency_seconds(std::span<const usage::Totals> periods, std::uint64_t percentile) {
  std::vector<std::pair<std::int64_t, std::uint64_t>> buckets;
  std::uint64_t file_count = 0;
  for (const usage::Totals& totals : periods) {
    file_count += totals.file_count();
    for (int index = 0; index < totals.latencies_size(); ++index)
      buckets.emplace_back(totals.latencies(index), totals.latency_counts(index));
  }
  std::ranges::sort(buckets);
  for (std::uint64_t rank = 0; const auto& [latency, count] : buckets) {
    rank += count;
    if (100 * rank >= percentile * file_count) return static_cast<double>(latency) / 1e6;
  }
  return 0;
}

double get_backlogged_seconds(std::span<const usage::Totals> periods) {
  double microseconds = 0;
  // A backlog that starts before its period covers everything from its start to that period.
  std::int64_t covered_time = INT64_MAX;
  for (std::size_t period_index = periods.size(); period_index-- > 0;) {
    const usage::Totals& totals = periods[period_index];
    for (int index = totals.start_times_size(); index-- > 0;) {
      const std::int64_t start_time = totals.start_times(index);
      const std::int64_t length = totals.end_times(index) - start_time;
      if (start_time >= covered_time || length == 0) continue;
      const double fraction =
          static_cast<double>(std::min(length, covered_time - start_time)) / static_cast<double>(length);
      microseconds += fraction * static_cast<double>(totals.backlogged_durations(index));
      covered_time = start_time;
    }
  }
  return microseconds / 1e6;
}

}  // namespace crossflow
