// Tenants share the jobs of a slow store.
#include "tests/transfer/transfer_network.hpp"
#include "transfer/ground/query_queue.hpp"

namespace crossflow {
namespace {

/// The parameter is the number of tenants that share the backlog.
class StoreFairnessTest : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, StoreFairnessTest, testing::Values(1, 10));

TEST_P(StoreFairnessTest, FileDoesNotWaitForTheBacklogOfOtherTenants) {
  constexpr std::uint64_t kFileCount = 2000;
  TransferNetwork network({.ground_count = 1, .symbols_per_step = 64});
  TransferNetwork::Ground& ground = network.grounds[0];
  ground.store_file_system->set_operation_hook([&](std::string_view operation, const std::string& /*path*/) {
    // This store gains nothing from a batch's two group syncs, which replace three syncs for each of 64 files.
    const Duration delay = operation == "sync_group" ? 64 * 3 * 10ms / 2 : 10ms;
    if (operation.starts_with("sync")) ground.blocking_executor->delay_running_job(delay);
    return Result<>();
  });
  const auto policy = std::make_shared<FleetPolicy>(FleetPolicy{{"alpha", {}}});
  for (std::uint64_t index = 0; index < GetParam(); ++index) policy->try_emplace(std::to_string(index));
  network.sources[0].intake->set_policy(policy);
  const std::size_t symbols_per_step = std::exchange(network.settings.symbols_per_step, 0);
  for (std::uint64_t index = 0; index < kFileCount; ++index)
    network.submit_file({.file_id = std::to_string(index), .size = 1000, .tenant = std::to_string(index % GetParam())});
  network.settings.symbols_per_step = symbols_per_step;
  network.run_for(3s);
  ASSERT_GT(ground.receiver->get_counters().store_backlog_bytes, kFileCount / 2 * 1000);
  EXPECT_TRUE(network.deliver_file(network.submit_file({.size = 1000}), 700ms));
}

TEST(QueryQueueTest, FullQueueOfOneTenantNeitherDropsNorDelaysTheQueryOfAnother) {
  QueryQueue queue(/*max_job_count=*/1, /*max_batch_size=*/2);
  for (int index = 0; index < 10'000; ++index) queue.add_query({.key = {{"alpha", std::to_string(index)}}});
  queue.add_query({.key = {{"beta", "file"}}});
  EXPECT_EQ(queue.start_job().at(1).key.file.tenant, "beta");
}

}  // namespace
}  // namespace crossflow
