#include "daemon/runtime/worker_pool.hpp"

#include <gmock/gmock.h>

#include <latch>

namespace crossflow {
namespace {

TEST(WorkerPoolTest, RunsJobsConcurrentlyAndCompletesThemOnTheOwnerThread) {
  constexpr int kJobCount = 4;
  std::latch all_running(kJobCount);
  TaskQueue tasks;
  WorkerPool pool(kJobCount, tasks);
  std::vector<std::thread::id> completion_threads;
  for (int index = 0; index < kJobCount; ++index) {
    pool.submit_work(
        [&] {
          all_running.arrive_and_wait();
          return true;
        },
        [&](bool /*result*/, TimePoint /*now*/) { completion_threads.push_back(std::this_thread::get_id()); });
  }
  while (completion_threads.size() < kJobCount) {
    tasks.wait_for_input({}, std::nullopt);
    tasks.run_tasks({});
  }
  EXPECT_THAT(completion_threads, testing::Each(std::this_thread::get_id()));
}

}  // namespace
}  // namespace crossflow
