// Intake, scheduling and delivery without faults.
#include <gmock/gmock.h>

#include "base/crypto/sha256.hpp"
#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint64_t kSymbolBytes = SymbolFormat{}.get_symbol_bytes();

Result<AcceptedFile> accept_contents(TransferNetwork& network, const SubmitRequest& request,
                                     std::uint64_t actual_size) {
  TestContentReader contents(TestFile{}.seed, actual_size);
  return network.sources[0].intake->accept_file(request, contents, [] { return WallTime(1000s); });
}

TEST(IntakeTest, RefusesInvalidRequestsAndStoresNothing) {
  TransferNetwork network;
  const std::pair<SubmitRequest, std::string> cases[] = {
      {{.tenant = "gamma"}, "tenant policy"},
      {{.tenant = "alpha", .file_id = "../x"}, "file ID"},
      {{.tenant = "alpha", .name = "a/../../x"}, "name"},
      {{.tenant = "alpha", .size = kMaxFileBytes + 1}, "limit"},
      {{.tenant = "alpha", .size = 99}, "declared size"},
      {{.tenant = "alpha", .size = 101}, "declared size"},
      {{.tenant = "alpha", .metadata = {{"k", std::string(kMaxMetadataBytes, 'v')}}}, "metadata"}};
  for (const auto& [request, expected_text] : cases) {
    const Result<AcceptedFile> result = accept_contents(network, request, 100);
    ASSERT_FALSE(result) << expected_text;
    EXPECT_EQ(result.error().code, ErrorCode::InvalidArgument);
    EXPECT_THAT(result.error().message, HasSubstr(expected_text));
  }
  EXPECT_EQ(network.sources[0].spool->get_usage().used_bytes, 0);
}

TEST(IntakeTest, AcceptsRetryInFullSpoolAndRefusesOtherContents) {
  TransferNetwork network({.spool = {.directory = "spool", .capacity_bytes = 1'500'000}});
  const TestFile file = network.submit_file();
  EXPECT_TRUE(network.try_submit_file(file).value().is_duplicate);
  EXPECT_EQ(network.try_submit_file({.seed = 2}).error().code, ErrorCode::Conflict);

  TestContentReader contents(3, file.size);
  EXPECT_EQ(network.sources[0]
                .intake->accept_file({.tenant = "alpha", .size = file.size}, contents, [] { return WallTime(); })
                .error()
                .code,
            ErrorCode::NoSpace);
  EXPECT_EQ(contents.get_offset(), 0);
  EXPECT_TRUE(network.deliver_file(file));
  EXPECT_TRUE(network.try_submit_file(file).value().is_duplicate);
  EXPECT_TRUE(network.deliver_file(file));
}

TEST(IntakeTest, AppliesQuotaOfOwnDomain) {
  TransferNetwork network({.intake = {.domain = "north"}});
  const TenantPolicy policy{.domain_terms = {{"north", {.spool_quota_bytes = 1'500'000}}}};
  network.sources[0].intake->set_policy(std::make_shared<FleetPolicy>(FleetPolicy{{"alpha", policy}}));
  network.submit_file();
  EXPECT_EQ(network.try_submit_file({"second"}).error().code, ErrorCode::NoSpace);
}

TEST(IntakeTest, RefusesExcessOfSmallSpoolAndResumesAdmissionAsItDrains) {
  TransferNetwork network({.spool = {.directory = "spool", .capacity_bytes = 10'000'000}, .symbols_per_step = 0});
  std::vector<TestFile> files;
  std::vector<TestFile> refused_files;
  for (std::uint64_t index = 0; index < 20; ++index) {
    const TestFile& file = files.emplace_back(TestFile{.file_id = std::to_string(index), .seed = index});
    const Result<AcceptedFile> result = network.try_submit_file(file);
    if (result) continue;
    EXPECT_EQ(result.error().code, ErrorCode::NoSpace);
    EXPECT_THAT(result.error().message, HasSubstr("spool"));
    refused_files.push_back(file);
  }
  EXPECT_THAT(refused_files.size(), testing::AnyOf(10, 11));
  network.settings.symbols_per_step = 64;
  for (const TestFile& file : refused_files)
    ASSERT_TRUE(network.run_until([&] { return network.try_submit_file(file).has_value(); }));
  for (const TestFile& file : files) EXPECT_TRUE(network.deliver_file(file));
}

TEST(DeliveryTest, RecordsGeneratedIdHashAndMetadataOfFileWithUndeclaredSize) {
  TransferNetwork network;
  const AcceptedFile accepted =
      accept_contents(network, {.tenant = "beta", .metadata = {{"band", "red"}}}, 600'000).value();
  network.get_sender().handle_accepted(accepted, network.now);
  const std::string& file_id = accepted.status.key.file_id;
  ASSERT_TRUE(network.deliver_file({.file_id = file_id, .size = 600'000, .tenant = "beta", .name = file_id}));

  Bytes contents(600'000);
  generate_content(TestFile{}.seed, 0, contents);
  const LedgerRecord record = network.grounds[0].store->read_record(accepted.status.key).value().value();
  const ReleaseInfo& release = record.release.value();
  EXPECT_EQ(release.sha256, compute_sha256(contents));
  EXPECT_EQ(release.satellite, "sat-0");
  EXPECT_EQ(release.accept_time, WallTime(1000s));
  EXPECT_EQ(release.metadata, (FileMetadata{{"band", "red"}}));
  EXPECT_TRUE(network.sources[0].credentials->verify(SignaturePurpose::Release,
                                                     encode_release_statement(record.key, release), release.signature,
                                                     release.certificate));
}

class BoundarySizeTest : public testing::TestWithParam<std::tuple<std::size_t, std::size_t, bool>> {};

TEST_P(BoundarySizeTest, DeliversEachByteOnce) {
  const auto [mtu, generation_size, has_payload] = GetParam();
  TransferNetwork network(
      {.sender = {.symbol_format = {mtu, has_payload}, .generation_size = generation_size}, .symbols_per_step = 50});
  const std::uint64_t symbol_bytes = network.settings.sender.symbol_format.get_symbol_bytes();
  const std::uint64_t segment_bytes = network.settings.intake.min_segment_bytes;
  std::set<std::uint64_t> sizes;
  for (const std::uint64_t unit :
       {std::uint64_t{1}, symbol_bytes, generation_size * symbol_bytes, segment_bytes, 2 * segment_bytes}) {
    sizes.insert({unit - 1, unit, unit + 1});
  }
  // The stream's prefix moves the symbol boundary into this range.
  for (std::uint64_t prefix_bytes = 150; prefix_bytes < 200; ++prefix_bytes) sizes.insert(symbol_bytes - prefix_bytes);
  for (const std::uint64_t size : sizes) {
    const TestFile file = network.submit_file({std::to_string(size), size, size});
    ASSERT_TRUE(network.deliver_file(file));
    EXPECT_EQ(network.decoded_bytes[file.file_id], size);
    EXPECT_EQ(network.release_counts[file.file_id], 1);
  }
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::non_innovative_symbols), 0);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::assembly_bytes), 0);
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::store_backlog_bytes), 0);
  EXPECT_EQ(network.sources[0].spool->get_usage().used_bytes, 0);
  EXPECT_EQ(network.get_sender().get_counters().open_transfers, 0);
  EXPECT_FALSE(network.get_sender().get_wake_time());
}

INSTANTIATE_TEST_SUITE_P(Formats, BoundarySizeTest,
                         testing::Values(std::tuple(1500, 64, true), std::tuple(1500, 64, false),
                                         std::tuple(kMinMtu, 1, true), std::tuple(9000, 16, true)));

TEST(DeliveryTest, DeliversFileLargerThan32BitOffsets) {
  TransferNetwork network({.intake = {}, .symbols_per_step = 4096});
  EXPECT_TRUE(network.deliver_file(network.submit_file({.size = (std::uint64_t{1} << 32) + 1})));
  for (const auto& ground : network.grounds) EXPECT_GT(ground.receiver->get_counters().stored_segments, 200);
}

TEST(DeliveryTest, Acknowledges2000SmallFilesWithinFewLongRoundTrips) {
  TransferNetwork network({.delay = 250ms, .symbols_per_step = 1000});
  std::vector<TestFile> files;
  for (std::uint64_t index = 0; index < 2000; ++index)
    files.push_back(network.submit_file({std::to_string(index), 1000, index}));
  ASSERT_TRUE(network.run_until([&] { return network.finished_file_ids.size() == files.size(); }, 2s));
  for (const TestFile& file : files) ASSERT_TRUE(network.deliver_file(file));
  EXPECT_EQ(network.sent_symbols, files.size());
  EXPECT_LT(network.sum_counter(&ReceiverCounters::signatures), files.size() / 10);
  EXPECT_LT(network.sum_counter(&ReceiverCounters::reply_bytes), files.size() * 60);
}

TEST(DeliveryTest, PushesReceiptWithoutQueryOrRepeatedCertificate) {
  TransferNetwork network({.ground_count = 1});
  ASSERT_TRUE(network.deliver_file(network.submit_file({"first", 1000}), 200ms));
  const SenderCounters before = network.get_sender().get_counters();
  ASSERT_TRUE(network.deliver_file(network.submit_file({"second", 1000}), 200ms));
  EXPECT_EQ(network.get_sender().get_counters().replies, before.replies + 1);
  EXPECT_LT(network.get_sender().get_counters().reply_bytes, before.reply_bytes + 128);
}

TEST(SchedulingTest, OrdersByPriorityThenShortestRemaining) {
  TransferNetwork network({.ground_count = 1});
  const TestFile started = network.submit_file({"started", 2'000'000});
  ASSERT_TRUE(network.run_until_sent(started, 0.6));
  const TestFile bulk = network.submit_file({.file_id = "bulk", .size = 300'000, .priority = Priority::Bulk});
  network.submit_file({"medium", 1'200'000});
  network.submit_file({"small", 300'000});
  network.submit_file({.file_id = "urgent", .size = 3'000'000, .priority = Priority::Urgent});
  ASSERT_TRUE(network.deliver_file(bulk));
  EXPECT_THAT(network.finished_file_ids, ElementsAre("urgent", "small", "started", "medium", "bulk"));
}

TEST(SchedulingTest, SendsTheOldestSmallFileWhileOthersOfItsSizeArrive) {
  TransferNetwork network;
  int submitted_count = 0;
  const auto submit_until_sent = [&] {
    for (int index = 0; index < 100; ++index) network.submit_file({std::to_string(submitted_count++), 1000});
    return network.sent_symbols > 0 || submitted_count == 5000;
  };
  ASSERT_TRUE(network.run_until(submit_until_sent, 120s));
  EXPECT_GT(network.sent_symbols, 0);
}

TEST(SchedulingTest, SendsFirstOfManyEqualFilesBeforeOpeningTheRest) {
  for (const std::uint64_t size : {std::uint64_t{1000}, kSymbolBytes - 1}) {
    TransferNetwork network;
    for (int index = 0; index < 3000; ++index) network.submit_file({std::to_string(index), size});
    EXPECT_TRUE(network.deliver_file({"0", size}, 300ms));
  }
}

TEST(SchedulingTest, FinishesLargeFileDespiteContinuousSmallFiles) {
  TransferNetwork network({.symbols_per_step = 2});
  const TestFile large = network.submit_file({"large", 1'000'000});
  std::uint64_t submitted_count = 0;
  const auto run_flood_until = [&](const std::function<bool()>& condition) {
    return network.run_until(
        [&] {
          while (network.get_sender().get_counters().open_transfers < 8)
            network.submit_file({std::to_string(submitted_count++), 50'000});
          return condition();
        },
        120s);
  };
  ASSERT_TRUE(run_flood_until([&] { return network.get_status(large).sent_bytes > 0; }));
  const std::uint64_t previous_count = submitted_count;
  ASSERT_TRUE(run_flood_until([&] { return is_final(network.get_status(large).state); }));
  EXPECT_GT((submitted_count - previous_count) * 50'000, 8 * large.size);
}

TEST(SchedulingTest, ReadAheadSustainsHighRateDespiteSlowCompletions) {
  TransferNetwork network({.intake = {}, .symbols_per_step = 2000});
  const TestFile file = network.submit_file({.size = 200'000'000});
  ASSERT_TRUE(network.run_until([&] { return network.get_status(file).sent_bytes > 40'000'000; }, 500ms));
  const std::uint64_t previous_count = network.sent_symbols;
  network.run_for(50 * network.settings.step_interval);
  EXPECT_EQ(network.sent_symbols - previous_count, 50 * network.settings.symbols_per_step);
}

TEST(SchedulingTest, PreemptedFilesAreReadAgainUnderSmallMemoryLimit) {
  TransferNetwork network({.sender = {.max_read_ahead_bytes = 100 * kSymbolBytes}});
  std::vector<TestFile> files;
  for (std::uint64_t index = 8; index > 0; --index) {
    files.push_back(network.submit_file({std::to_string(index), index * 150'000, index}));
    network.run_for(60ms);
  }
  for (const TestFile& file : files) EXPECT_TRUE(network.deliver_file(file));
  EXPECT_EQ(network.sum_counter(&ReceiverCounters::non_innovative_symbols), 0);
}

TEST(SchedulingTest, PauseAndPrioritySurviveRestart) {
  TransferNetwork network;
  const TestFile file = network.submit_file();
  const TransferKey key = file.get_key();
  ASSERT_TRUE(network.run_until_sent(file, 0.4));
  ASSERT_TRUE(
      network.apply_change([&](auto callback) { network.get_sender().pause_transfer(key, callback, network.now); }));
  ASSERT_TRUE(network.apply_change(
      [&](auto callback) { network.get_sender().set_priority(key, Priority::Urgent, callback, network.now); }));
  const std::uint64_t sent_symbols = network.sent_symbols;
  network.run_for(5s);
  network.restart_source();
  network.run_for(5s);
  EXPECT_EQ(network.sent_symbols, sent_symbols);
  EXPECT_EQ(network.get_sender().get_flows()[0].unsent_bytes, 0);
  EXPECT_EQ(network.get_status(file).state, TransferState::Paused);
  EXPECT_EQ(network.get_status(file).priority, Priority::Urgent);

  ASSERT_TRUE(
      network.apply_change([&](auto callback) { network.get_sender().resume_transfer(key, callback, network.now); }));
  EXPECT_TRUE(network.deliver_file(file));
  EXPECT_EQ(network.cancel_file(file).error().code, ErrorCode::Conflict);
  EXPECT_EQ(network.cancel_file({"unknown"}).error().code, ErrorCode::NotFound);
}

TEST(SchedulingTest, ListsTransfersByTenantStateAndPage) {
  TransferNetwork network;
  ASSERT_TRUE(network.deliver_file(network.submit_file({"b", 10})));
  for (const char* file_id : {"c", "a"}) network.submit_file({file_id, 10});
  network.submit_file({.file_id = "d", .size = 10, .tenant = "beta"});
  network.restart_source();
  const auto list_file_ids = [&](const TransferFilter& filter, const TransferPage& page) {
    std::string file_ids;
    for (const TransferStatus& status : network.get_sender().list_transfers(filter, page))
      file_ids += status.key.file_id;
    return file_ids;
  };
  EXPECT_EQ(list_file_ids({}, {}), "abcd");
  EXPECT_EQ(list_file_ids({.tenant = "alpha"}, {}), "abc");
  EXPECT_EQ(list_file_ids({.tenant = "beta"}, {}), "d");
  EXPECT_EQ(list_file_ids({.state = TransferState::Acknowledged}, {}), "b");
  EXPECT_EQ(list_file_ids({}, {.after = TransferKey{"alpha", "a"}, .max_count = 2}), "bc");
}

}  // namespace
}  // namespace crossflow
