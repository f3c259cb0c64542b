#include "ground/queries/usage_totals.hpp"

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

class BacklogPeriods {
 public:
  /// `end_time` must not precede that of an earlier call.
  void add_period(std::int64_t start_time, std::int64_t end_time) {
    for (; !periods_.empty() && periods_.back().second >= start_time; periods_.pop_back())
      start_time = std::min(start_time, periods_.back().first);
    periods_.emplace_back(start_time, end_time);
  }

  void write_offsets(usage::Totals& totals) const {
    for (std::int64_t previous_time = 0; const auto& [start_time, end_time] : periods_) {
      totals.add_backlog_offsets(start_time - previous_time);
      totals.add_backlog_offsets(end_time - start_time);
      previous_time = end_time;
    }
  }

 private:
  std::vector<std::pair<std::int64_t, std::int64_t>> periods_;
};

}  // namespace

usage::Totals compute_totals(std::vector<UsageSample>& samples) {
  std::ranges::sort(samples, {}, [](const UsageSample& sample) { return std::pair(sample.release_time, sample); });
  samples.erase(std::unique(samples.begin(), samples.end()), samples.end());
  usage::Totals totals;
  totals.set_file_count(samples.size());
  LatencyHistogram histogram;
  BacklogPeriods backlogs;
  for (const UsageSample& sample : samples) {
    totals.set_size_bytes(totals.size_bytes() + sample.size);
    totals.set_late_file_count(totals.late_file_count() + (sample.is_late ? 1 : 0));
    histogram.add_files(sample.release_time - sample.accept_time, /*file_count=*/1);
    backlogs.add_period(sample.accept_time, sample.release_time);
  }
  histogram.write_buckets(totals);
  backlogs.write_offsets(totals);
  return totals;
}

usage::Totals combine_totals(std::span<const usage::Totals> periods) {
  usage::Totals sum;
  LatencyHistogram histogram;
  std::vector<std::pair<std::int64_t, std::int64_t>> intervals;  // The end and the start.
  for (const usage::Totals& totals : periods) {
    sum.set_file_count(sum.file_count() + totals.file_count());
    sum.set_size_bytes(sum.size_bytes() + totals.size_bytes());
    sum.set_late_file_count(sum.late_file_count() + totals.late_file_count());
    for (int index = 0; index < totals.latencies_size(); ++index)
      histogram.add_files(totals.latencies(index), totals.latency_counts(index));
    std::int64_t end_time = 0;
    for (int index = 0; index + 1 < totals.backlog_offsets_size(); index += 2) {
      const std::int64_t start_time = end_time + totals.backlog_offsets(index);
      end_time = start_time + totals.backlog_offsets(index + 1);
      intervals.emplace_back(end_time, start_time);
    }
  }
  std::ranges::sort(intervals);
  BacklogPeriods backlogs;
  for (const auto& [end_time, start_time] : intervals) backlogs.add_period(start_time, end_time);
  backlogs.write_offsets(sum);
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
  for (int index = 1; index < totals.backlog_offsets_size(); index += 2)
    microseconds += static_cast<double>(totals.backlog_offsets(index));
  return microseconds / 1e6;
}

double get_backlogged_rate_mbps(const usage::Totals& totals) {
  const double seconds = get_backlogged_seconds(totals);
  return seconds > 0 ? 8e-6 * static_cast<double>(totals.size_bytes()) / seconds : 0;
}

}  // namespace crossflow
