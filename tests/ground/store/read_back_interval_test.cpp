// The publication that a node resumes dates its read-back by the system's clock.
#include <gtest/gtest.h>

#include <atomic>

#include "ground/ledger/store_backends/open_store.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {

// The linker redirects each call of std::chrono::system_clock::now() to the second function.
WallTime read_system_clock() asm("__real__ZNSt6chrono3_V212system_clock3nowEv");
WallTime read_offset_clock() asm("__wrap__ZNSt6chrono3_V212system_clock3nowEv");

namespace {

std::atomic<Duration> clock_offset;

/// Returns the number of calls that publish a committed file of three segments, if each reads one.
int count_publication_calls(Duration first_interval) {
  constexpr std::uint64_t kSegmentBytes = 4096;
  SimulatedDisk disk(1);
  const auto file_system = disk.mount_file_system();
  SampleFile file({"acme", "scene"}, 1, 3 * kSegmentBytes, kSegmentBytes);
  const auto first_store = require_value(open_directory_store(*file_system, "store", {}));
  require_value(file_system->open_file("store/acme", OpenMode::Create));
  EXPECT_FALSE(file.deliver_file(*first_store));
  require_value(file_system->remove_path("store/acme"));
  const auto store = require_value(
      open_directory_store(*file_system, "store", {.seed = 1, .read_back_bytes_per_call = kSegmentBytes}));
  int call_count = 0;
  for (; call_count < 10 && file_system->has_path("store/acme/scene") != true; ++call_count) {
    std::ignore = store->get_status(file.key, kStartTime);
    clock_offset = first_interval;
  }
  clock_offset = Duration();
  return call_count;
}

TEST(ReadBackIntervalTest, ResumedPublicationStartsAgainAfterALongInterval) {
  EXPECT_EQ(count_publication_calls(20min), 3);
  EXPECT_EQ(count_publication_calls(31min), 4);
}

}  // namespace

WallTime read_offset_clock() { return read_system_clock() + clock_offset.load(); }

}  // namespace crossflow
