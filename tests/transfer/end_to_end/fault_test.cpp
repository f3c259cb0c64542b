// Loss, delay, corruption, crashes and disk faults between a source and the ground.
#include <utility>

#include "testbed/baselines/baselines.hpp"
#include "tests/transfer/transfer_network.hpp"
#include "transfer/source/repair_timeout.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kSymbolBytes = SymbolFormat{}.get_symbol_bytes();

/// Loses each symbol independently.
void set_symbol_loss(TransferNetwork& network, double probability) {
  network.batch_filter = [&network, probability](SymbolBatch& batch) -> std::optional<Duration> {
    std::uint64_t lost_mask = 0;
    for (int row = 0; row < 64; ++row) lost_mask |= std::uint64_t{network.random.draw_fraction() < probability} << row;
    batch.extract_rows(batch.header.row_mask & lost_mask);
    if (batch.header.row_mask == 0) return std::nullopt;
    return 0s;
  };
}

double get_non_innovative_fraction(const TransferNetwork& network) {
  return static_cast<double>(network.sum_counter(&ReceiverCounters::non_innovative_symbols)) /
         static_cast<double>(network.sum_counter(&ReceiverCounters::received_symbols));
}

std::string get_spooled_path(TransferNetwork& network) {
  const std::string directory = get_spool_content_directory(network.settings.spool.directory);
  return directory + "/" + network.sources[0].file_system->list_directory(directory).value().at(0);
}

TEST(RepairTest, RepairsLostBatchWithDeficitPlusOneMixtures) {
  TransferNetwork network;
  network.batch_filter = [count = 0](SymbolBatch&) mutable { return ++count == 2 ? std::nullopt : std::optional(0s); };
  ASSERT_TRUE(network.deliver_file(network.submit_file({.size = 50'000}), 1500ms));
  EXPECT_EQ(network.get_sender().get_counters().repair_symbols, network.settings.symbols_per_step + 1);
  EXPECT_EQ(network.decoded_bytes["file"], 50'000);
}

TEST(RepairTest, RepairsManyLostGenerationsInOneRound) {
  TransferNetwork network({.intake = {.min_segment_bytes = 1 << 20}});
  network.batch_filter = [count = 0](SymbolBatch&) mutable {
    ++count;
    return count > 1 && count < 80 ? std::nullopt : std::optional(0s);
  };
  EXPECT_TRUE(network.deliver_file(network.submit_file({.size = 1'000'000}), 5s));
}

TEST(RepairTest, LostHeaderIsRepeatedDuringALongFirstPass) {
  TransferNetwork network({.intake = {.min_segment_bytes = 16 << 20}});
  network.batch_filter = [count = 0](SymbolBatch&) mutable { return ++count == 1 ? std::nullopt : std::optional(0s); };
  network.submit_file({.size = 16'000'000});
  network.run_for(7s);
  EXPECT_GT(network.decoded_bytes["file"], 6'000'000);
  EXPECT_EQ(network.get_sender().get_counters().repair_symbols, 1U);
}

TEST(RepairTest, ReturnedRowsAreSentAgainWithoutATimeout) {
  TransferNetwork network;
  ReturnedBatches batches;
  network.batch_filter = [&](SymbolBatch& batch) {
    batches[batch.header.block.stream_id].push_back(batch.header);
    return std::optional<Duration>();
  };
  const TestFile file = network.submit_file({.size = 100'000});
  network.run_for(300ms);
  network.batch_filter = [](SymbolBatch&) { return std::optional(0s); };
  BatchHeader forged = batches.begin()->second.front();
  forged.block.generation_index = 1000;
  batches.begin()->second.push_back(forged);
  network.get_sender().return_batches(batches, network.now);
  network.run_for(300ms);
  EXPECT_EQ(network.decoded_bytes["file"], 100'000);
  const SenderCounters& counters = network.get_sender().get_counters();
  EXPECT_EQ(counters.repair_symbols, counters.original_symbols);
  EXPECT_TRUE(network.deliver_file(file));
}

TEST(RepairTest, AnotherTenantsBacklogDoesNotDelayARepair) {
  TransferNetwork network;
  network.batch_filter = [count = 0](SymbolBatch&) mutable { return ++count == 2 ? std::nullopt : std::optional(0s); };
  const TestFile file = network.submit_file({.size = 50'000});
  network.run_for(200ms);
  network.submit_file({.file_id = "large", .size = 20'000'000, .tenant = "beta"});
  EXPECT_TRUE(network.deliver_file(file, 2s));
}

TEST(RepairTest, TailOfAnUrgentFileIsRepairedBeforeTheTimeout) {
  for (const Priority priority : {Priority::Urgent, Priority::Normal}) {
    TransferNetwork network;
    network.batch_filter = [count = 0](SymbolBatch&) mutable {
      return ++count == 2 ? std::nullopt : std::optional(0s);
    };
    network.submit_file({.size = 50'000, .priority = priority});
    network.run_for(750ms);
    EXPECT_EQ(network.decoded_bytes["file"] == 50'000, priority == Priority::Urgent);
  }
}

TEST(RepairTest, LossOfHalfOfALargeUrgentFileIsRepairedEarlyInEverySegment) {
  TransferNetwork network({.intake = {.min_segment_bytes = 1 << 16}, .sender = {.express_file_bytes = 100'000}});
  network.batch_filter = [count = 0](SymbolBatch& batch) mutable {
    const bool is_lost = batch.header.block.repair_seed == 0 && ++count % 2 == 0;
    return is_lost ? std::nullopt : std::optional(0s);
  };
  network.submit_file({.size = 4 << 16, .priority = Priority::Urgent});
  network.run_for(750ms);
  EXPECT_EQ(network.decoded_bytes["file"], 4 << 16);
}

TEST(RepairTest, OnlyFreshOrUrgentSmallFilesRequestProtection) {
  const auto get_last_protection = [](ByteCount size, Priority priority) {
    TransferNetwork network({.sender = {.express_file_bytes = 1'000'000}});
    Protection protection{};
    network.batch_filter = [&](SymbolBatch& batch) {
      protection = batch.protection;
      return std::optional(0s);
    };
    EXPECT_TRUE(network.deliver_file(network.submit_file({.size = size, .priority = priority})));
    return protection;
  };
  EXPECT_EQ(get_last_protection(50'000, Priority::Normal), Protection::Normal);
  EXPECT_EQ(get_last_protection(900'000, Priority::Normal), Protection::None);  // Its last batch waits for 0.8 s.
  EXPECT_EQ(get_last_protection(900'000, Priority::Urgent), Protection::Urgent);
  EXPECT_EQ(get_last_protection(1'100'000, Priority::Urgent), Protection::None);
}

/// Delays `batch_count` batches of another tenant's backlog by 12 s, and then submits a file that loses its first
/// batch.
void lose_batch_after_delay(TransferNetwork& network, int batch_count) {
  network.submit_file({.file_id = "backlog", .size = 60'000'000, .tenant = "beta"});
  network.run_for(13s);
  network.batch_filter = [batch_count](SymbolBatch&) mutable { return std::optional(batch_count-- > 0 ? 12s : 0s); };
  network.run_for(16s);
  network.batch_filter = [is_lost = true](SymbolBatch& batch) mutable {
    return batch.protection == Protection::Normal && std::exchange(is_lost, false) ? std::nullopt : std::optional(0s);
  };
  network.submit_file({.size = 50'000});
}

TEST(RepairTest, LossIsRepairedOnceMuchLaterDataHasArrived) {
  TransferNetwork network;
  lose_batch_after_delay(network, /*batch_count=*/1'000'000);  // A queue, which lengthens the timeout of every flow.
  network.run_for(4s);
  EXPECT_LT(network.decoded_bytes["file"], 50'000);
  network.run_for(6s);
  EXPECT_EQ(network.decoded_bytes["file"], 50'000);
}

TEST(RepairTest, BatchFromACutOffRelayDelaysNoRepairOfALaterFile) {
  TransferNetwork network;
  lose_batch_after_delay(network, /*batch_count=*/1);
  network.run_for(4s);
  EXPECT_EQ(network.decoded_bytes["file"], 50'000);
}

TEST(RepairTest, BacklogOfUrgentFilesRequestsNoProtection) {
  TransferNetwork network({.sender = {.express_file_bytes = 1'000'000}});
  std::vector<Protection> protections;
  network.batch_filter = [&](SymbolBatch& batch) {
    protections.push_back(batch.protection);
    return std::optional(0s);
  };
  for (const char* file_id : {"first", "second", "third"})
    network.submit_file({.file_id = file_id, .size = 900'000, .priority = Priority::Urgent});
  network.run_for(5s);
  EXPECT_EQ(protections.front(), Protection::Urgent);
  EXPECT_EQ(protections.back(), Protection::None);
}

TEST(RepairTest, EarlyRepairsAreLimitedByWhatTheirOwnTenantHasSent) {
  RepairTimeout timeout;
  const TimePoint now = TimePoint() + 1h;
  timeout.record_sent("large", 10'000, now);
  timeout.record_sent("small", 1000, now);
  timeout.record_speculative_repair("small", 200, now);
  EXPECT_FALSE(timeout.allows_early_repair("small", now + 2s));
  EXPECT_TRUE(timeout.allows_early_repair("large", now + 2s));
}

class CodingModeTest : public testing::TestWithParam<std::tuple<CodingMode, bool>> {};

TEST_P(CodingModeTest, DeliversUnderSymbolLossWithLittleWaste) {
  const auto [coding, has_payload] = GetParam();
  TransferNetwork network({.sender = {.symbol_format = {.has_payload = has_payload},
                                      .make_baseline_coding = kBaselines.get_source_coding(coding),
                                      .express_file_bytes = 0}});
  set_symbol_loss(network, 0.2);
  const TestFile file = network.submit_file({.size = 20'000'000});
  ASSERT_TRUE(network.deliver_file(file));
  EXPECT_EQ(network.decoded_bytes[file.file_id], file.size);
  EXPECT_LE(get_non_innovative_fraction(network), coding == CodingMode::None ? 0 : 0.05);
  const SenderCounters& counters = network.get_sender().get_counters();
  if (coding == CodingMode::EndToEnd) {
    EXPECT_GT(counters.redundant_symbols, 2 * counters.repair_symbols);
    // Bulk redundancy stays below the mean loss, which would need 0.2 / 0.8 = 0.25.
    EXPECT_NEAR(static_cast<double>(counters.redundant_symbols) / static_cast<double>(counters.original_symbols), 0.18,
                0.03);
    // Without useful redundancy, repairs would need at least 0.2 / 0.8 of the originals.
    EXPECT_LT(counters.repair_symbols, counters.original_symbols / 4);
  } else {
    EXPECT_EQ(counters.redundant_symbols, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Modes, CodingModeTest,
                         testing::Combine(testing::Values(CodingMode::Recode, CodingMode::EndToEnd, CodingMode::None),
                                          testing::Bool()));

TEST(RepairTest, DoesNotMistakeTenSecondsOfReorderingForLoss) {
  TransferNetwork network;
  network.batch_filter = [&](SymbolBatch&) { return from_seconds(10 * network.random.draw_fraction()); };
  std::vector<TestFile> files;
  for (std::uint64_t index = 1; index <= 40; ++index)
    files.push_back(network.submit_file({std::to_string(index), index * 20'000, index}));
  for (const TestFile& file : files) ASSERT_TRUE(network.deliver_file(file));
  network.run_for(10s);
  EXPECT_LT(get_non_innovative_fraction(network), 0.01);
}

TEST(RepairTest, DoesNotRepairWhileBacklogWaitsBehindTenSecondQueue) {
  TransferNetwork network;
  network.batch_filter = [](SymbolBatch&) { return 10s; };
  std::vector<TestFile> files;
  for (std::uint64_t index = 0; index < 300; ++index)
    files.push_back(network.submit_file({std::to_string(index), 60'000, index}));
  for (const TestFile& file : files) ASSERT_TRUE(network.deliver_file(file));
  EXPECT_EQ(network.get_sender().get_counters().repair_symbols, 0);
}

TEST(RepairTest, ReleasesWhenManifestArrivesAfterHalfOrAllOfData) {
  for (const std::uint64_t size : {200'000, 1'000'000}) {
    for (const double delay_ratio : {0.5, 1.2}) {
      TransferNetwork network;
      network.request_filter = [](GroundRequest&) { return false; };
      const Duration send_duration = size / (8 * kSymbolBytes) * network.settings.step_interval;
      network.batch_filter = [delay = from_seconds(delay_ratio * to_seconds(send_duration))](SymbolBatch&) mutable {
        return std::exchange(delay, 0s);
      };
      const TestFile file = network.submit_file({.size = size});
      ASSERT_TRUE(network.run_until([&] { return network.is_visible(file); }));
      EXPECT_TRUE(network.has_released_contents(file));
      EXPECT_EQ(network.decoded_bytes[file.file_id], size);
    }
  }
}

TEST(RepairTest, KeepsCopyWhileAllRepliesAreLostForLongerThanEveryTimeout) {
  TransferNetwork network({.lease_duration = 1h});
  set_symbol_loss(network, 0.003);
  network.reply_filter = [](Bytes&) { return false; };
  const TestFile small = network.submit_file({"small", 1000});
  const TestFile large = network.submit_file({"large", 3'000'000});
  network.run_for(10s);
  const std::uint64_t sent_symbols = network.sent_symbols;
  network.settings.step_interval = 10s;
  network.run_for(4h);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::collected_attempts), 0);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::expired_segments), 0);

  network.request_filter = [](GroundRequest&) { return false; };
  network.run_for(4h);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::collected_attempts), 1);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::assembly_bytes), 0);
  EXPECT_EQ(network.sent_symbols, sent_symbols);
  EXPECT_EQ(network.sources[0].spool->get_usage().file_count, 2);

  network.settings.step_interval = 10ms;
  network.request_filter = nullptr;
  network.reply_filter = nullptr;
  EXPECT_TRUE(network.deliver_file(small));
  EXPECT_TRUE(network.deliver_file(large));
}

TEST(CorruptionTest, ResendsSegmentUnderNewEpochAfterBitFlipAnywhereInFirstSymbol) {
  for (const auto& ground_key : {TransferNetworkSettings().ground_key, {}}) {
    TransferNetwork network({.ground_key = ground_key});
    for (std::size_t offset = 0; offset < 200; ++offset) {
      network.batch_filter = [offset, mask = 1 << offset % 8](SymbolBatch& batch) mutable {
        batch.symbols[0].data()[offset] ^= std::exchange(mask, 0);
        return 0s;
      };
      ASSERT_TRUE(network.deliver_file(network.submit_file({std::to_string(offset), 3000, offset})));
      ASSERT_EQ(network.sum_counter(&ReceiverCounters::corrupt_segments), offset + 1);
    }
    EXPECT_EQ(network.release_counts.size(), 200);
  }
}

TEST(CorruptionTest, RetransmissionRepairsAGenerationThatHoldsOnlyAFalseMixture) {
  TransferNetwork network({.sender = {.make_baseline_coding = kBaselines.get_source_coding(CodingMode::None)}});
  network.batch_filter = [count = 0](SymbolBatch& batch) mutable -> std::optional<Duration> {
    if (batch.header.block.generation_index != 1 || ++count > 8) return 0s;
    batch.header.block.repair_seed = 1;
    return count == 1 ? std::optional(0s) : std::nullopt;  // The first pass has eight batches.
  };
  EXPECT_TRUE(network.deliver_file(network.submit_file({.size = 200'000})));
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::corrupt_segments), 1);
}

TEST(CorruptionTest, RecoversFromInconsistentBatchHeaders) {
  const std::function<void(BlockKey&)> corruptions[] = {
      [](BlockKey& block) { block.generation_size = 0; },  [](BlockKey& block) { block.generation_size = 63; },
      [](BlockKey& block) { block.generation_size = 3; },  [](BlockKey& block) { block.generation_size = 200; },
      [](BlockKey& block) { block.generation_index = 1; }, [](BlockKey& block) { block.generation_index = 900; },
      [](BlockKey& block) { block.repair_seed = 7; },      [](BlockKey& block) { block.stream_id ^= 1; }};
  for (const auto& corrupt_block : corruptions) {
    for (const int batch_index : {0, 1}) {
      TransferNetwork network;
      network.batch_filter = [&, count = 0](SymbolBatch& batch) mutable {
        if (count++ == batch_index) corrupt_block(batch.header.block);
        return 0s;
      };
      EXPECT_TRUE(network.deliver_file(network.submit_file({.size = 200'000})));
    }
  }
}

TEST(CorruptionTest, KeepsDamagedSpoolFileUntilItIsCancelled) {
  TransferNetwork network;
  const TestFile file = network.submit_file();
  ASSERT_TRUE(network.sources[0].disk.flip_bit(get_spooled_path(network)));
  ASSERT_EQ(network.run_until_final(file), TransferState::Failed);
  network.restart_source();
  network.run_for(10s);
  EXPECT_NE(network.get_status(file).failure_reason.find("SHA-256"), std::string::npos);
  EXPECT_EQ(network.sources[0].spool->get_usage().file_count, 1);

  ASSERT_TRUE(network.cancel_file(file));
  EXPECT_EQ(network.run_until_final(file), TransferState::Cancelled);
  EXPECT_EQ(network.sources[0].spool->get_usage().file_count, 0);
  EXPECT_FALSE(network.is_visible(file));
}

TEST(CorruptionTest, FailsFileWhoseSpoolContentIsMissing) {
  TransferNetwork network;
  const TestFile file = network.submit_file();
  ASSERT_TRUE(network.sources[0].file_system->remove_path(get_spooled_path(network)));
  EXPECT_EQ(network.run_until_final(file), TransferState::Failed);
}

TEST(SourceFaultTest, RetriesFailedReadsAndReceiptCommits) {
  TransferNetwork network;
  const TestFile file = network.submit_file();
  network.sources[0].disk.set_faults({.read_failure_probability = 1});
  network.run_for(5s);
  EXPECT_FALSE(is_final(network.get_status(file).state));
  EXPECT_NE(network.get_status(file).failure_reason, "");

  network.sources[0].disk.set_faults({.is_full = true});
  network.run_for(5s);
  EXPECT_TRUE(network.is_visible(file));
  EXPECT_EQ(network.get_status(file).state, TransferState::AwaitingReceipt);
  network.sources[0].disk.set_faults({});
  EXPECT_TRUE(network.deliver_file(file));
}

TEST(SourceFaultTest, RestartAt90PercentResendsUnder15Percent) {
  for (const std::uint64_t segment_bytes : {256 << 10, 8 << 20}) {
    for (const bool has_payload : {true, false}) {
      TransferNetwork network({.intake = {.min_segment_bytes = segment_bytes},
                               .sender = {.symbol_format = {.has_payload = has_payload}, .striped_file_bytes = 0}});
      const TestFile file = network.submit_file({.size = 5'000'000});
      ASSERT_TRUE(network.run_until_sent(file, 0.9));
      network.restart_source();
      network.sent_symbols = 0;
      ASSERT_TRUE(network.deliver_file(file));
      EXPECT_LT(network.sent_symbols * kSymbolBytes, file.size * 11 / 100);
    }
  }
}

TEST(SourceFaultTest, RestartAfterLostReceiptResendsNothing) {
  TransferNetwork network;
  network.reply_filter = [](Bytes&) { return false; };
  const TestFile file = network.submit_file();
  network.run_for(5s);
  network.restart_source();
  network.restart_all_grounds();
  network.reply_filter = nullptr;
  network.sent_symbols = 0;
  EXPECT_TRUE(network.deliver_file(file, 1s));
  EXPECT_EQ(network.sent_symbols, 0);
}

}  // namespace
}  // namespace crossflow
