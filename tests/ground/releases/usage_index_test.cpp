#include "ground/releases/usage_index.hpp"

#include <gtest/gtest.h>

#include <set>

#include "ground/ledger/rollback_detection/guarded_store.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "ground/store/store_identity.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

/// Releases arrive in any order of time, as after clock steps, and last 10 minutes to 3 hours.
TEST(UsageIndexTest, AgreesWithTheReleasesForAnyPeriodWhileItGrows) {
  const TemporaryDirectory directory;
  ReleaseOptions options{.stores = {directory.get_path()}, .tenant = "imaging"};
  GuardedStore ground(make_directory_location(get_posix_file_system(), directory.get_path()), {}, {.seed = 1}, 1);
  const auto records = require_value(open_store_backend(directory.get_path(), {.seed = 2}));
  Random random(1);
  const auto draw_time = [&] { return kStartTime + static_cast<int>(random.draw_below(4 * 24 * 3)) * 20min; };
  std::vector<ReleaseInfo> releases;
  for (int index = 0; index < 40; ++index) {
    SampleFile file({"imaging", std::to_string(index)}, index, 1 + index);
    file.release.release_time = draw_time();
    file.release.accept_time = file.release.release_time - static_cast<int>(1 + random.draw_below(18)) * 10min;
    require_value(file.deliver_file(ground));
    releases.push_back(file.release);

    for (StoreBackend* index_records : {records.get(), records.get(), static_cast<StoreBackend*>(nullptr)}) {
      const WallTime start_time = draw_time() - 1h;
      const WallTime end_time = start_time + (draw_time() - kStartTime);
      std::uint64_t expected_bytes = 0;
      Duration expected_latency{};
      std::set<WallTime> backlogged_slots;
      for (const ReleaseInfo& release : releases) {
        if (release.release_time < start_time || release.release_time >= end_time) continue;
        expected_bytes += release.size;
        expected_latency = std::max<Duration>(expected_latency, release.release_time - release.accept_time);
        for (WallTime time = release.accept_time; time < release.release_time; time += 10min)
          backlogged_slots.insert(time);
      }
      options.min_usage_update_count = random.draw_below(4) == 0 ? std::nullopt : std::optional(1);
      Result<> completeness;
      const usage::Totals totals =
          require_value(read_usage(options, index_records, start_time, end_time, completeness));
      EXPECT_EQ(totals.size_bytes(), expected_bytes);
      EXPECT_EQ(get_latency_seconds(totals, 100), to_seconds(expected_latency));
      EXPECT_NEAR(get_backlogged_seconds(totals), 600.0 * static_cast<double>(backlogged_slots.size()), 1e-3);
    }
  }
}

TEST(UsageIndexTest, BackloggedTimeIsExactIfAFileWaitsAcrossPeriods) {
  std::vector<UsageSample> first_samples{{0, 10'000'000}, {99'000'000, 100'000'000}};
  std::vector<UsageSample> second_samples{{50'000'000, 110'000'000}};
  const std::array periods{compute_totals(first_samples), compute_totals(second_samples)};
  EXPECT_EQ(get_backlogged_seconds(combine_totals(periods)), 70);
}

TEST(UsageIndexTest, OmitsALoggedReleaseThatAnAdoptedStoreLacks) {
  const TemporaryDirectory directory;
  const ReleaseOptions options{.stores = {directory.get_path()}, .tenant = "imaging"};
  GuardedStore ground(make_directory_location(get_posix_file_system(), directory.get_path()), {}, {.seed = 1}, 1);
  for (const char* file_id : {"kept", "lost"})
    require_value(SampleFile({"imaging", file_id}, 1, 10).deliver_file(ground));
  const auto records = require_value(open_store_backend(directory.get_path(), {.seed = 2}));
  const auto count_files = [&] {
    Result<> completeness;
    return require_value(read_usage(options, records.get(), WallTime(), WallTime::max(), completeness)).file_count();
  };
  EXPECT_EQ(count_files(), 2);
  require_value(records->remove_record("ledger/imaging/lost.json"));
  require_value(replace_store_identity(*records, {.generation = 1, .creation_time_ms = 1, .id = 2}));
  EXPECT_EQ(count_files(), 1);
}

}  // namespace
}  // namespace crossflow
