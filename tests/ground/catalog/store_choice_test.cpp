#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <condition_variable>
#include <thread>

#include "ground/catalog/stall_meter.hpp"
#include "ground/catalog/store_selector.hpp"
#include "tests/ground/catalog/catalog_site.hpp"
#include "tests/support/test_stores.hpp"

namespace crossflow {
namespace {

constexpr double kOtherBytesPerSecond = 140e6;

/// Reports a store for `second_count` seconds, whose `upload_count` uploads share `bytes_per_second`.
std::optional<StallMeter::Stall> measure_stall(int second_count, std::uint64_t upload_count,
                                               std::uint64_t bytes_per_second,
                                               double other_bytes_per_second = kOtherBytesPerSecond) {
  StallMeter meter;
  std::optional<StallMeter::Stall> stall;
  for (int second = 0; second <= second_count; ++second) {
    StallMeter::Progress progress;
    for (std::uint64_t id = 0; id < upload_count; ++id) progress[id] = second * bytes_per_second / upload_count;
    stall = meter.record_stall(/*key=*/0, progress, other_bytes_per_second, TimePoint() + second * 1s);
  }
  return stall;
}

TEST(StallMeterTest, BusyStoreIsNotSlowAlthoughEachOfItsUploadsIs) {
  EXPECT_FALSE(measure_stall(10, /*upload_count=*/50, 150'000'000));
  EXPECT_EQ(measure_stall(10, /*upload_count=*/50, 30'000'000).value().duration, 10s);
}

TEST(StallMeterTest, StoreIsNotSlowBesideEquallySlowOnes) {
  EXPECT_FALSE(measure_stall(10, 1, 10'000'000, /*other_bytes_per_second=*/10e6));
}

TEST(StallMeterTest, UploadMovesOnlyIfItFinishesSoonerElsewhere) {
  const StallMeter::Stall stall = measure_stall(30, 1, 30'000'000).value();
  EXPECT_TRUE(stall.justifies_move(900'000'000, 3'000'000'000, 2s));
  EXPECT_FALSE(stall.justifies_move(900'000'000, 300'000'000, 2s));
  EXPECT_FALSE(stall.justifies_move(2'000'000'000, 30'000'000'000, 2s));  // It has not waited for 42 s yet.
  EXPECT_TRUE(measure_stall(30, 1, 0).value().justifies_move(900'000'000, 0, 2s));
}

TEST(StallMeterTest, SlowCatalogExcusesASlowStoreButNotOneThatHangs) {
  for (const std::uint64_t bytes_per_second : {0, 1000}) {
    StallMeter meter;
    for (int second = 0; second < 40; ++second) {
      const auto stall = meter.record_stall(/*key=*/0, {{1, second * bytes_per_second}}, kOtherBytesPerSecond,
                                            TimePoint() + second * 1s, /*catalog_latency=*/500ms);
      EXPECT_EQ(stall.has_value(), bytes_per_second == 0 && second >= 30) << second;
    }
  }
}

/// Returns how often a slow call and its equally slow hedge write one file.
std::size_t count_hedged_writes() {
  SimulatedDisk disk(/*seed=*/1);
  SimulatedCatalog catalog;
  const auto file_system = disk.mount_file_system();
  const auto store = open_test_store(catalog, *file_system);
  std::mutex mutex;
  std::condition_variable changed;
  std::set<std::string> attempt_ids;
  bool has_finished_call = false;
  // Each write of the file lasts until the other call has claimed the file again, or has returned.
  file_system->set_operation_hook([&](std::string_view operation, const std::string& path) {
    constexpr std::string_view kPrefix = "/publishing/acme/";
    if (operation != "create_directory" || path.find(kPrefix) == std::string::npos) return Result<>();
    const std::string suffix = path.substr(path.find(kPrefix) + kPrefix.size());
    std::unique_lock lock(mutex);
    if (!attempt_ids.insert(suffix.substr(0, suffix.find_first_of("/."))).second) return Result<>();
    changed.notify_all();
    changed.wait(lock, [&, count = attempt_ids.size()] { return has_finished_call || attempt_ids.size() > count; });
    return Result<>();
  });
  const SampleFile file({"acme", "scene"}, 1, 100);
  std::jthread slow_call([&] {
    std::ignore = file.deliver_file(*store);
    const std::lock_guard lock(mutex);
    has_finished_call = true;
    changed.notify_all();
  });
  std::unique_lock lock(mutex);
  changed.wait(lock, [&] { return has_finished_call || !attempt_ids.empty(); });
  lock.unlock();
  EXPECT_TRUE(file.deliver_file(*store));
  slow_call.join();
  return attempt_ids.size();
}

TEST(HedgedReleaseTest, SlowCallAndItsHedgeDoNotKeepRevokingEachOther) { EXPECT_EQ(count_hedged_writes(), 4); }

TEST(HedgedReleaseTest, SlowCallAndItsHedgeEachWriteOnce) {
  const std::size_t write_count = count_hedged_writes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(write_count, 2), "write_count");
}

TEST(StallVerdictTest, SlowCatalogMovesNoUpload) {
  for (const Duration operation_duration : {0ms, 200ms}) {
    CatalogSite site("dd", /*seed=*/1);
    Duration delay{};
    const auto store = site.start_process({.gate = [&] { return site.now += delay, true; }});
    const SampleFile file{{"acme", "scene"}, 1, 3000, 1000};
    require_value(file.write_segment(*store, 0));
    const std::size_t index = store->find_content_store_index(file.key.file).value();
    std::size_t moved_count = 0;
    for (int second = 0; second < 10 && moved_count == 0; ++second, site.now += 1s) {
      delay = operation_duration;
      require_value(store->write_manifest(file.layout, as_byte_view("manifest"), kStartTime));
      moved_count = require_value(store->report_stalled_store(index, {file.key.file}, kStartTime)).moved_files.size();
    }
    EXPECT_EQ(moved_count, operation_duration == 0ms ? 1U : 0U);
  }
}

TEST(StoreSelectorTest, ListsAnAvoidedStoreAsSlowOnlyWhileItsOwnWritesAre) {
  TimePoint now;
  StoreSelector selector(3, [&] { return now; }, /*seed=*/1);
  // Returns the stores that are listed at the end.
  const auto write_files = [&](std::array<Duration, 3> latencies, Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 100ms) {
      const std::size_t index = selector.choose_store({}).value();
      selector.measure_write(index, 0, 0, [&] { return now += latencies[index]; });
    }
    return selector.list_slow_stores();
  };
  EXPECT_TRUE(write_files({5ms, 200ms, 5ms}, 60s).empty());
  EXPECT_TRUE(write_files({2s, 2s, 2s}, 120s).empty());
  EXPECT_EQ(write_files({5ms, 2s, 5ms}, 60s), (std::map<std::size_t, Duration>{{1, 2s}}));
  for (int second = 0; second < 60; ++second) EXPECT_EQ(write_files({5ms, 2s, 5ms}, 1s).size(), 1U) << second;
  EXPECT_TRUE(write_files({5ms, 5ms, 5ms}, 25s).empty());
  selector.measure_write(0, 0, 0, [&] { return now += 5s; });
  EXPECT_TRUE(selector.list_slow_stores().empty());
}

TEST(StoreSelectorTest, KeepsAboutHalfOfTheStoresIfMostSeemSlow) {
  constexpr std::size_t kStoreCount = 32;
  TimePoint now;
  StoreSelector selector(kStoreCount, [&] { return now; }, /*seed=*/1);
  StoreIndices slow_indices;
  for (std::size_t index = 1; index < kStoreCount; ++index) slow_indices.insert(index);
  selector.set_stalled_stores(slow_indices, 1s);
  EXPECT_EQ(selector.list_candidates({}).size(), 15U);
  EXPECT_EQ(selector.choose_store({}), 0U);

  now += 1s;
  for (std::size_t index = 0; index < kStoreCount; ++index) {
    const Duration latency = index == 0 ? 10ms : 400ms + static_cast<int>(index) * 1ms;
    std::ignore = selector.measure_write(index, 0, 0, [&] { return now += latency; });
  }
  const std::vector<std::size_t> candidates = selector.list_candidates({});
  EXPECT_EQ(candidates.size(), 15U);
  EXPECT_EQ(std::ranges::max(candidates), 14U);
}

}  // namespace
}  // namespace crossflow
