#include "releases/entitlements.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "storage/rollback_detection/guarded_store.hpp"
#include "storage/store_backends/open_store.hpp"
#include "tests/storage/test_support.hpp"

namespace crossflow {
namespace {

TEST(EntitlementsTest, SumsAddUpAcrossARestartButNotAcrossGroundNodes) {
  const TemporaryDirectory directory;
  GuardedStore ground(make_directory_location(get_posix_file_system(), directory.get_path()), {}, {.seed = 1}, 1);
  require_value(SampleFile({"imaging", "scene"}, 1, 10).deliver_file(ground));
  const auto records = require_value(open_store_backend(directory.get_path(), {.is_read_only = true}));
  const WallTime start_time = std::chrono::floor<std::chrono::hours>(kStartTime);
  const auto read_bytes = [&] { return require_value(read_entitlements(*records, start_time, start_time + 1h)); };
  // Each process also records a tenant of its own, which shows that it has written.
  const auto run_process = [&](const std::string& name, Duration time) {
    EntitlementRecorder(directory.get_path())
        .add_sample({{"imaging", 1000}, {name, 1}}, start_time + time, TimePoint());
    for (int count = 0; count < 6000 && !read_bytes().contains(name); ++count) std::this_thread::sleep_for(10ms);
    return read_bytes()["imaging"];
  };
  EXPECT_EQ(run_process("first", 10s), 1000);
  EXPECT_EQ(run_process("concurrent", 10s), 1000);
  EXPECT_EQ(run_process("restarted", 60s), 2000);
}

}  // namespace
}  // namespace crossflow
