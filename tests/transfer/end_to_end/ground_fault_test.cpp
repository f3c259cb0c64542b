// Faults of ground nodes and their store, and the ledger's decisions.
#include <utility>

#include "testbed/baselines/baselines.hpp"
#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kSymbolBytes = SymbolFormat{}.get_symbol_bytes();
/// Covers the ledger's records, but not one segment.
constexpr std::uint64_t kMaxStoreStateBytes = 10'000;

TEST(GroundFaultTest, SecondFileWithSameNameNeverAppearsPartially) {
  TransferNetwork network;
  const TestFile first = network.submit_file({.file_id = "first"});
  ASSERT_TRUE(network.deliver_file(first));
  network.restart_all_grounds();
  const TestFile second = network.submit_file({.file_id = "second", .seed = 2});
  ASSERT_TRUE(network.run_until_sent(second, 0.5));
  network.stop_ground(network.find_busiest_ground());
  ASSERT_TRUE(network.run_until([&] { return network.is_visible(second); }, 5s));
  EXPECT_TRUE(network.has_released_contents(second));
  EXPECT_TRUE(network.has_released_contents(first));
}

TEST(GroundFaultTest, DoesNotResendWhatFailedNodeHadStored) {
  TransferNetwork network;
  network.reply_filter = [](Bytes&) { return false; };
  const TestFile file = network.submit_file({.size = 5'000'000});
  ASSERT_TRUE(network.run_until_sent(file, 0.8));
  network.stop_ground(network.find_busiest_ground());
  network.reply_filter = nullptr;
  ASSERT_TRUE(network.deliver_file(file, 10s));
  EXPECT_LT(network.get_sender().get_counters().repair_symbols * kSymbolBytes,
            2 * network.settings.intake.min_segment_bytes);
}

TEST(GroundFaultTest, SlowFlowRepairsWhatAFailedNodeHeldBeforeTheRestOfItsSegment) {
  TransferNetwork network({.intake = {.min_segment_bytes = 8 << 20}, .symbols_per_step = 1});
  const TestFile file = network.submit_file({.size = 4'000'000});
  ASSERT_TRUE(network.run_until_sent(file, 0.2));
  const std::uint64_t lost_bytes = network.get_status(file).sent_bytes;
  network.stop_ground(network.find_busiest_ground());
  const SenderCounters& counters = network.get_sender().get_counters();
  EXPECT_TRUE(network.run_until([&] { return counters.repair_symbols > 0; }, 5s));
  ASSERT_TRUE(network.deliver_file(file));
  EXPECT_LT(counters.repair_symbols * kSymbolBytes, lost_bytes * 21 / 20);
}

TEST(GroundFaultTest, CompletesWhileStationsDisagreeAboutGroundNodes) {
  TransferNetwork network({.ground_count = 3, .sender = {.striped_file_bytes = 0}});
  network.disagreement_probability = 0.4;
  EXPECT_TRUE(network.deliver_file(network.submit_file({.size = 5'000'000})));
  EXPECT_EQ(network.release_counts["file"], 1);
}

TEST(GroundFaultTest, StoreOutageIsReportedAndOnlyDelaysReceipts) {
  TransferNetwork network({.ground_count = 1, .receiver = {.max_store_backlog_bytes = 500'000}});
  network.store_disk.set_faults({.is_full = true});
  const TestFile small = network.submit_file({"small", 1000});
  const TestFile large = network.submit_file({"large"});
  network.run_for(30s);
  EXPECT_TRUE(network.finished_file_ids.empty());
  EXPECT_TRUE(network.get_sender().get_ground_condition().is_store_down);
  EXPECT_TRUE(network.grounds[0].receiver->is_backlogged());

  network.store_disk.set_faults({});
  EXPECT_TRUE(network.deliver_file(small, 5s));
  EXPECT_TRUE(network.deliver_file(large, 5s));
  EXPECT_EQ(network.get_sender().get_counters().repair_symbols, 0);
  EXPECT_FALSE(network.grounds[0].receiver->is_backlogged());
}

TEST(GroundFaultTest, SpillsIncompleteSegmentsWithoutBackpressure) {
  TransferNetwork network({.ground_count = 1, .intake = {}, .receiver = {.max_assembly_bytes = 500'000}});
  network.batch_filter = [count = 0](SymbolBatch&) mutable { return count++ == 0 ? std::nullopt : std::optional(0s); };
  const TestFile file = network.submit_file({.size = 5'000'000});
  ASSERT_TRUE(network.run_until_sent(file, 1));
  EXPECT_LT(network.sum_counter(&ReceiverCounters::assembly_bytes), 600'000);
  EXPECT_GT(measure_tree_bytes(network.grounds[0].scratch_disk, "scratch"), 4'000'000);
  EXPECT_FALSE(network.grounds[0].receiver->is_backlogged());
  EXPECT_TRUE(network.deliver_file(file));
  network.run_for(1s);
  EXPECT_EQ(measure_tree_bytes(network.grounds[0].scratch_disk, "scratch"), 0);
}

TEST(GroundFaultTest, SurvivesScratchDiskFaults) {
  for (const DiskFaults faults : {DiskFaults{.is_full = true}, DiskFaults{.read_failure_probability = 1}}) {
    TransferNetwork network({.ground_count = 1, .intake = {}, .receiver = {.max_assembly_bytes = 200'000}});
    network.run_for(1s);
    network.grounds[0].scratch_disk.set_faults(faults);
    const TestFile file = network.submit_file();
    network.run_for(1500ms);
    EXPECT_GT(network.sum_counter(&ReceiverCounters::scratch_errors), 0);
    network.grounds[0].scratch_disk.set_faults({});
    EXPECT_TRUE(network.deliver_file(file));
  }
}

TEST(LedgerTest, CancelWhoseFirstMessageIsLostReleasesNothingAndFreesStaging) {
  TransferNetwork network({.sender = {.striped_file_bytes = 0}});
  const TestFile file = network.submit_file({.size = 5'000'000});
  ASSERT_TRUE(network.run_until_sent(file, 0.3));
  EXPECT_GT(measure_tree_bytes(network.store_disk, "store"), 1'000'000);
  int lost_count = 0;
  network.request_filter = [&](GroundRequest&) {
    return network.get_status(file).state != TransferState::Cancelling || lost_count++ > 0;
  };
  EXPECT_EQ(network.cancel_file(file).value().state, TransferState::Cancelling);
  EXPECT_EQ(network.run_until_final(file, 2s), TransferState::Cancelled);
  EXPECT_GE(lost_count, 2);
  network.run_for(1s);
  EXPECT_FALSE(network.is_visible(file));
  EXPECT_LT(measure_tree_bytes(network.store_disk, "store"), kMaxStoreStateBytes);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::assembly_bytes), 0);
  EXPECT_EQ(network.sources[0].spool->get_usage().used_bytes, 0);
  EXPECT_EQ(network.cancel_file(file).value().state, TransferState::Cancelled);
}

TEST(LedgerTest, FreesIncompleteSegmentOfFileThatAnotherNodeCancelled) {
  TransferNetwork network({.intake = {}});
  const TestFile file = network.submit_file({.size = 8'000'000});
  ASSERT_TRUE(network.run_until_sent(file, 0.8));
  network.request_filter = [](GroundRequest&) { return false; };
  const Digest manifest_hash = network.cancel_file(file).value().manifest_hash;
  ASSERT_TRUE(network.grounds[1 - network.find_busiest_ground()].store->cancel_file({file.get_key(), manifest_hash}));
  EXPECT_GT(network.sum_counter(&ReceiverCounters::assembly_bytes), 0);
  network.run_for(3min);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::assembly_bytes), 0);
}

TEST(LedgerTest, PendingCancelSurvivesRestartAndLosesToEarlierRelease) {
  TransferNetwork network;
  network.request_filter = [](GroundRequest&) { return false; };
  const TestFile released = network.submit_file({"released"});
  network.run_for(2s);
  const TestFile unsent = network.submit_file({"unsent"});
  ASSERT_TRUE(network.cancel_file(unsent));
  ASSERT_TRUE(network.cancel_file(released));
  network.restart_source();
  network.request_filter = nullptr;
  EXPECT_TRUE(network.deliver_file(released));
  EXPECT_EQ(network.run_until_final(unsent), TransferState::Cancelled);
}

TEST(LedgerTest, DoesNotReleaseAgainAfterRemovalAndGroundRestart) {
  for (const std::uint64_t size : {1000, 1'000'000}) {
    TransferNetwork network({.source_count = 2});
    TestFile file = network.submit_file({.size = size});
    ASSERT_TRUE(network.deliver_file(file));
    network.remove_release(file);
    network.restart_all_grounds();
    file.source_index = 1;
    EXPECT_EQ(network.run_until_final(network.submit_file(file)), TransferState::Acknowledged);
    network.run_for(1s);
    EXPECT_FALSE(network.is_visible(file));
    EXPECT_EQ(network.release_counts[file.file_id], 1);
    EXPECT_LT(measure_tree_bytes(network.store_disk, "store"), kMaxStoreStateBytes);
  }
}

TEST(LedgerTest, SecondSatelliteKeepsCopyIfFileIdIsTakenOrCancelled) {
  TransferNetwork network({.source_count = 2});
  const TestFile released = network.submit_file({"released"});
  ASSERT_TRUE(network.deliver_file(released));
  const TestFile cancelled = network.submit_file({"cancelled"});
  ASSERT_TRUE(network.cancel_file(cancelled));
  ASSERT_EQ(network.run_until_final(cancelled), TransferState::Cancelled);

  EXPECT_EQ(network.run_until_final(network.submit_file({.file_id = "released", .seed = 2, .source_index = 1})),
            TransferState::Conflict);
  EXPECT_EQ(network.run_until_final(network.submit_file({.file_id = "cancelled", .source_index = 1})),
            TransferState::Conflict);
  EXPECT_EQ(network.sources[1].spool->get_usage().file_count, 2);
  EXPECT_TRUE(network.has_released_contents(released));
}

void inject_random_faults(TransferNetwork& network) {
  Random& random = network.random;
  network.disagreement_probability = 0.2 * random.draw_fraction();
  network.request_filter = [&](GroundRequest&) { return random.draw_below(4) != 0; };
  network.reply_filter = [&](Bytes& payload) {
    if (random.draw_below(10) == 0) payload[random.draw_below(payload.size())] ^= 1 << random.draw_below(8);
    return random.draw_below(4) != 0;
  };
  network.batch_filter = [&](SymbolBatch& batch) -> std::optional<Duration> {
    if (random.draw_below(300) == 0) batch.symbols[0].data()[random.draw_below(kSymbolBytes)] ^= 1;
    if (random.draw_below(20) == 0) return std::nullopt;
    return from_seconds(random.draw_below(20) == 0 ? 3 * random.draw_fraction() : 0);
  };
  const DiskFaults faults{
      .write_failure_probability = 0.02, .sync_failure_probability = 0.02, .read_failure_probability = 0.02};
  for (int round = 0; round < 8; ++round) {
    network.store_disk.set_faults(faults);
    network.sources[0].disk.set_faults(faults);
    network.run_for(from_seconds(1.5 * random.draw_fraction()));
    network.store_disk.set_faults({});
    network.sources[0].disk.set_faults({});
    const std::size_t node_index = random.draw_below(network.grounds.size() + 1);
    node_index == 0 ? network.restart_source() : network.restart_ground(node_index - 1);
  }
  network.batch_filter = nullptr;
  network.reply_filter = nullptr;
  network.disagreement_probability = 0;
}

TEST(RandomFaultTest, DeliversEveryFileOnceAfterFaultsStop) {
  for (std::uint64_t seed = 0; seed < 90; ++seed) {
    SCOPED_TRACE(seed);
    TransferNetwork network(
        {.ground_count = 1 + seed / 3 % 3,
         .sender = {.make_baseline_coding = kBaselines.get_source_coding(static_cast<CodingMode>(seed % 3)),
                    .striped_file_bytes = 600'000},
         .receiver = {.max_assembly_bytes = 300'000},
         .max_job_delay = 50ms,
         .symbols_per_step = 5,
         .seed = seed});
    std::vector<TestFile> files;
    for (std::uint64_t index = 0; index < 12; ++index) {
      files.push_back(network.submit_file({std::to_string(index), network.random.draw_below(1000 << index), index}));
    }
    inject_random_faults(network);
    for (const TestFile& file : files) {
      ASSERT_TRUE(network.deliver_file(file));
      EXPECT_LE(network.release_counts[file.file_id], 1);
    }
  }
}

}  // namespace
}  // namespace crossflow
