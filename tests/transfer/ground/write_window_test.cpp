// Several nodes with endless backlogs write to one store, which divides its rate equally among the running writes.
#include "transfer/ground/write_window.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <list>
#include <vector>

namespace crossflow {
namespace {

class StoreModel {
 public:
  struct Measurement {
    double writes_per_second = 0;
    double mean_running_count = 0;  ///< What a small file would share the store with.
  };

  /// A write first waits for `latency`, and then for its part of `writes_per_second`.
  StoreModel(double initial_writes_per_second, Duration initial_latency)
      : writes_per_second(initial_writes_per_second), latency(initial_latency) {}

  void add_nodes(std::size_t count) {
    for (; count > 0; --count) windows_.emplace_back(/*max_size=*/64, common_target, /*seed=*/windows_.size());
  }

  Measurement run_for(Duration duration) {
    constexpr Duration kStep = 2ms;
    Measurement measurement;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      for (std::size_t index = 0; index < windows_.size(); ++index) {
        for (WriteWindow& window = windows_[index]; window.get_start_time().value_or(TimePoint::max()) <= now_;) {
          window.record_segment(/*file_hash=*/1, segment_count_++);
          window.start_write(now_);
          writes_.push_back(
              {index, now_, from_seconds(-std::log(1 - random_.draw_fraction()) * to_seconds(mean_jitter))});
        }
      }
      const auto is_running = [&](const Write& write) { return now_ >= write.start_time + latency + write.jitter; };
      const auto running_count = static_cast<double>(std::ranges::count_if(writes_, is_running));
      measurement.mean_running_count += running_count * to_seconds(kStep) / to_seconds(duration);
      writes_.remove_if([&](Write& write) {
        if (is_running(write)) write.progress += writes_per_second * to_seconds(kStep) / running_count;
        if (write.progress < 1) return false;
        windows_[write.node_index].finish_write(write.start_time, now_ - write.start_time, now_);
        measurement.writes_per_second += 1 / to_seconds(duration);
        return true;
      });
    }
    return measurement;
  }

  double writes_per_second;
  Duration latency;
  Duration mean_jitter{};  ///< Of an exponential addition to the latency.
  Duration common_target = 400ms;

 private:
  struct Write {
    std::size_t node_index = 0;
    TimePoint start_time;
    Duration jitter;
    double progress = 0;
  };

  TimePoint now_{1000s};
  Random random_{1};
  std::uint32_t segment_count_ = 0;
  std::vector<WriteWindow> windows_;
  std::list<Write> writes_;
};

/// 2 Gbit/s in segments of 8 MiB.
constexpr double kStoreRate = 30;

TEST(WriteWindowTest, ManyNodesSaturateAStoreWithFewerWritesThanNodes) {
  StoreModel store(kStoreRate, 10ms);
  store.add_nodes(32);
  store.run_for(15s);
  for (int minute = 0; minute < 5; ++minute) {
    const StoreModel::Measurement measurement = store.run_for(1min);
    EXPECT_GT(measurement.writes_per_second, 0.95 * kStoreRate) << minute;
    EXPECT_LT(measurement.mean_running_count, 20) << minute;
  }
}

TEST(WriteWindowTest, LaterNodesDoNotRaiseTheTargets) {
  StoreModel store(kStoreRate, 10ms);
  for (int count = 0; count < 16; ++count) {
    store.add_nodes(2);
    store.run_for(15s);
  }
  EXPECT_LT(store.run_for(1min).mean_running_count, 20);
}

TEST(WriteWindowTest, VerySlowStoreStaysBusy) {
  for (const std::size_t node_count : {1, 6, 32}) {
    StoreModel store(/*initial_writes_per_second=*/1, 10ms);
    store.add_nodes(node_count);
    store.run_for(3min);
    EXPECT_GT(store.run_for(3min).writes_per_second, 0.95) << node_count;
  }
}

TEST(WriteWindowTest, VaryingLatencyBelowTheTargetCostsNoThroughput) {
  for (const std::size_t node_count : {1, 32}) {
    StoreModel store(kStoreRate, 250ms);
    store.mean_jitter = 200ms;
    store.common_target = 600ms;
    store.add_nodes(node_count);
    store.run_for(10s);
    EXPECT_GT(store.run_for(30s).writes_per_second, 0.95 * kStoreRate) << node_count;
  }
}

TEST(WriteWindowTest, OneNodeFillsItsWindowIfOnlyLatencyLimitsTheStore) {
  StoreModel store(/*initial_writes_per_second=*/10'000, 120ms);
  store.add_nodes(1);
  store.run_for(1s);
  EXPECT_GT(store.run_for(2s).writes_per_second, 0.9 * 64 / 0.12);
}

TEST(WriteWindowTest, AdaptsToALastingChangeOfTheLatency) {
  for (const Duration latency : {Duration(700ms), Duration(4s)}) {
    StoreModel store(/*initial_writes_per_second=*/10'000, 50ms);
    store.add_nodes(1);
    store.run_for(5s);
    store.latency = latency;
    store.run_for(30 * latency);
    EXPECT_GT(store.run_for(1min).writes_per_second, 0.9 * 64 / to_seconds(latency));
  }
}

}  // namespace
}  // namespace crossflow
