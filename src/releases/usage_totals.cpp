#include "releases/usage_totals.hpp"

#include <algorithm>
#include <cmath>

namespace crossflow {
namespace {

class LatencyHistogram {
 public:
  void add_files(std::int64_t latency, std::uint64_t file_count) {
    const auto index = static_cast<std::size_t>(std::log1p(std::max<std::int64_t>(latency, 0)) / std::log(1.01));
    buckets_.resize(std::max(buckets_.size(), index + 1));
    buckets_[index] = {std::max(buckets_[index].first, latency), buckets_[index].second + file_count};
  }

  void write_buckets(usage::Totals& totals) const {
    for (const auto& [latency, file_count] : buckets_) {
      if (file_count == 0) continue;
      totals.add_latencies(latency);
      totals.add_latency_counts(file_count);
    }
  }

 private:
  std::vector<std::pair<std::int64_t, std::uint64_t>> buckets_;  // As in usage::Totals.
};

}  // namespace

usage::Totals compute_totals(std::vector<UsageSample>& samples) {
  constexpr std::int64_t kMaxJoinedMicroseconds = 300'000'000;
  std::ranges::sort(samples);
  samples.erase(std::unique(samples.begin(), samples.end()), samples.end());
  usage::Totals totals;
  totals.set_file_count(samples.size());
  LatencyHistogram histogram;
  std::vector<std::pair<std::int64_t, std::int64_t>> backlogs;
  for (const UsageSample& sample : samples) {
    totals.set_size_bytes(totals.size_bytes() + sample.size);
    histogram.add_files(sample.release_time - sample.accept_time, /*file_count=*/1);
    if (backlogs.empty() || sample.accept_time > backlogs.back().second) backlogs.emplace_back(sample.accept_time, 0);
    backlogs.back().second = std::max(backlogs.back().second, sample.release_time);
  }
  histogram.write_buckets(totals);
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

usage::Totals combine_totals(std::span<const usage::Totals> periods) {
  usage::Totals sum;
  LatencyHistogram histogram;
  for (const usage::Totals& totals : periods) {
    sum.set_file_count(sum.file_count() + totals.file_count());
    sum.set_size_bytes(sum.size_bytes() + totals.size_bytes());
    for (int index = 0; index < totals.latencies_size(); ++index)
      histogram.add_files(totals.latencies(index), totals.latency_counts(index));
    sum.mutable_start_times()->MergeFrom(totals.start_times());
    sum.mutable_end_times()->MergeFrom(totals.end_times());
    sum.mutable_backlogged_durations()->MergeFrom(totals.backlogged_durations());
  }
  histogram.write_buckets(sum);
  return sum;
}

double get_latency_seconds(const usage::Totals& totals, std::uint64_t percentile) {
  std::uint64_t rank = 0;
  for (int index = 0; index < totals.latencies_size(); ++index) {
    rank += totals.latency_counts(index);
    if (100 * rank >= percentile * totals.file_count()) return static_cast<double>(totals.latencies(index)) / 1e6;
  }
  return 0;
}

double get_backlogged_seconds(const usage::Totals& totals) {
  double microseconds = 0;
  // A backlog that starts before its hour covers everything from its start to that hour.
  std::int64_t covered_time = INT64_MAX;
  for (int index = totals.start_times_size(); index-- > 0;) {
    const std::int64_t start_time = totals.start_times(index);
    const std::int64_t length = totals.end_times(index) - start_time;
    if (start_time >= covered_time || length == 0) continue;
    const double fraction =
        static_cast<double>(std::min(length, covered_time - start_time)) / static_cast<double>(length);
    microseconds += fraction * static_cast<double>(totals.backlogged_durations(index));
    covered_time = start_time;
  }
  return microseconds / 1e6;
}

double get_backlogged_rate_mbps(const usage::Totals& totals) {
  const double seconds = get_backlogged_seconds(totals);
  return seconds > 0 ? 8e-6 * static_cast<double>(totals.size_bytes()) / seconds : 0;
}

}  // namespace crossflow
