#include "node/ground/store_supervisor.hpp"

#include <gtest/gtest.h>

#include <utility>

#include "testbed/simulated_catalog/simulated_catalog.hpp"
#include "tests/support/disconnected_transport.hpp"

namespace crossflow {
namespace {

struct QueueExecutor final : Executor {
  void submit_job(std::unique_ptr<Job> job) override { jobs.push_back(std::move(job)); }

  std::vector<std::unique_ptr<Job>> jobs;
};

struct StoreSupervisorTest : testing::Test {
  StoreSupervisorTest() { supervisor.set_monitor(monitor); }

  void run_jobs() {
    monitor.poll_store(/*is_blocking=*/false, now);
    monitor.start_due_probe(now);
    for (const auto& job : std::exchange(executor.jobs, {})) {
      job->run();
      job->complete(now);
    }
  }

  const std::unique_ptr<FileSystem> file_system = SimulatedDisk(1).mount_file_system();
  QueueExecutor executor;
  DisconnectedTransport transport;
  FleetErrors errors;
  ReceiverCounters counters;
  TimePoint now;
  StoreCheckpointReplica checkpoints{Role::Ground, "/state", *file_system, executor, transport, errors};
  SimulatedCatalog catalog;
  StoreSupervisor supervisor{
      {make_simulated_settings(catalog.connect(), *file_system, {"/store"}, {}, [this] { return now; })},
      /*node=*/1,
      checkpoints,
      now,
      WallTime(5s)};
  StoreMonitor monitor{supervisor.get_store(), executor, counters};
};

TEST_F(StoreSupervisorTest, StoreThatOpensBeforeTheFirstPollHasItsCreationTime) {
  ASSERT_TRUE(supervisor.get_store().get_status({{"acme", "scene"}}, {}));
  EXPECT_EQ(supervisor.get_reports()[0].identity.value().creation_time_ms, 5000U);
}

TEST_F(StoreSupervisorTest, CheckThatHangsIsRepeated) {
  supervisor.poll(now, {});
  const auto hung_jobs = std::exchange(executor.jobs, {});
  for (const TimePoint deadline = now + 2 * StoreMonitor::kCallTimeout; now <= deadline; now += 1s) run_jobs();
  supervisor.poll(now, {});
  EXPECT_FALSE(executor.jobs.empty());
}

TEST_F(StoreSupervisorTest, CallsThatHangFailAtTheMonitorsDeadline) {
  int timeout_count = 0;
  const auto count_timeout = [&](const auto& result) {
    if (!result && result.error().code == ErrorCode::Unavailable) ++timeout_count;
  };
  supervisor.allow_announcements();
  supervisor.adopt_stores(std::nullopt, /*may_create=*/false, count_timeout);
  supervisor.resolve_publication({"acme", "scene"}, /*was_published=*/true, count_timeout);
  supervisor.cancel_file({"acme", "scene"}, count_timeout);
  supervisor.cancel_product({"acme", "product"}, count_timeout);
  const auto hung_jobs = std::exchange(executor.jobs, {});

  for (const TimePoint deadline = now + StoreMonitor::kCallTimeout; now <= deadline; now += 1s) {
    ASSERT_EQ(timeout_count, 0);
    run_jobs();
  }
  EXPECT_EQ(timeout_count, 4);
}

}  // namespace
}  // namespace crossflow
