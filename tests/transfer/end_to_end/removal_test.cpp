// Evictions and expiries, from the spool to the ledger.
#include <gmock/gmock.h>

#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

using enum TransferState;

const TestFile kBulkFile{.file_id = "bulk", .priority = Priority::Bulk, .removal = {.is_evictable = true}};
const TestFile kUrgentFile{.file_id = "urgent", .priority = Priority::Urgent};

class RemovalTest : public testing::Test {
 protected:
  RemovalTest()
      : network_(
            {.spool = {.directory = "spool", .capacity_bytes = 1'500'000}, .sender = {.queries_ground_clock = true}}) {}

  void set_contact(bool has_contact) {
    network_.get_sender().set_path_available(has_contact, network_.now);
    network_.batch_filter = [has_contact](SymbolBatch&) { return has_contact ? std::optional(0ns) : std::nullopt; };
  }
  Cancellation read_cancellation(const TestFile& file) {
    return network_.grounds[0].store->read_record(file.get_key()).value().value().cancellation;
  }
  TransferState get_state(const TestFile& file) { return network_.get_status(file).state; }
  [[nodiscard]] WallTime get_wall_time() const { return WallClock().to_wall_time(network_.now); }

  TransferNetwork network_;
};

TEST_F(RemovalTest, EvictionWithoutContactReachesTheLedgerAfterARestart) {
  set_contact(false);
  const WallTime accept_time = get_wall_time();
  network_.submit_file(kBulkFile);
  network_.run_for(5s);
  const WallTime eviction_time = get_wall_time();
  network_.submit_file(kUrgentFile);
  EXPECT_EQ(get_state(kBulkFile), Cancelling);
  EXPECT_THAT(network_.get_status(kBulkFile).failure_reason, testing::StartsWith("evicted"));
  network_.run_for(5s);
  network_.restart_source();
  set_contact(true);
  ASSERT_EQ(network_.run_until_final(kBulkFile), Evicted);
  EXPECT_EQ(network_.get_status(kBulkFile).finished_time, eviction_time);
  EXPECT_EQ(read_cancellation(kBulkFile), (Cancellation{CancellationReason::Evicted, "image.raw", kBulkFile.size,
                                                        "sat-0", "", accept_time, eviction_time}));
  EXPECT_TRUE(network_.deliver_file(kUrgentFile));
  network_.restart_source();
  EXPECT_EQ(get_state(kBulkFile), Evicted);
}

TEST_F(RemovalTest, EarlierReleaseIsTheOutcome) {
  network_.reply_filter = [](Bytes&) { return false; };
  network_.submit_file(kBulkFile);
  ASSERT_TRUE(network_.run_until([&] { return network_.is_visible(kBulkFile); }));
  network_.submit_file(kUrgentFile);
  EXPECT_EQ(get_state(kBulkFile), Cancelling);
  network_.reply_filter = nullptr;
  EXPECT_TRUE(network_.deliver_file(kBulkFile));
  EXPECT_EQ(network_.get_status(kBulkFile).failure_reason, "");
}

TEST(RemovalRaceTest, EvictionAtAnyStepOfATransferOrAChangeHasOneOutcome) {
  std::map<TransferState, int> outcome_counts;
  for (int step_count = 0; step_count < 40; ++step_count) {
    TransferNetwork network({.spool = {.directory = "spool", .capacity_bytes = 300'000},
                             .max_job_delay = 50ms,
                             .seed = static_cast<std::uint64_t>(step_count)});
    TestFile bulk = kBulkFile;
    TestFile urgent = kUrgentFile;
    bulk.size = urgent.size = 200'000;
    network.submit_file(bulk);
    network.run_for(step_count * 15ms);
    if (step_count % 2 == 1) network.get_sender().resume_transfer(bulk.get_key(), [](const auto&) {}, network.now);
    network.submit_file(urgent);
    const TransferState state = network.run_until_final(bulk);
    ++outcome_counts[state];
    EXPECT_TRUE(network.deliver_file(urgent));
    EXPECT_EQ(state, network.is_visible(bulk) ? Acknowledged : Evicted) << step_count;
    EXPECT_EQ(std::ranges::count(network.finished_file_ids, bulk.file_id), 1);
  }
  EXPECT_EQ(outcome_counts.size(), 2);
}

TEST_F(RemovalTest, RepetitionWithoutTheTermsIsAConflict) {
  TestFile file = network_.submit_file(kBulkFile);
  EXPECT_TRUE(network_.try_submit_file(file));
  file.removal = {};
  EXPECT_EQ(network_.try_submit_file(file).error().code, ErrorCode::Conflict);
}

TEST_F(RemovalTest, RepetitionWithAnotherExpiryIsAConflict) {
  TestFile file = network_.submit_file({.removal = {.lifetime = 1h}});
  EXPECT_TRUE(network_.try_submit_file(file));
  file.removal = {.lifetime = 48h};
  EXPECT_FALSE(network_.try_submit_file(file));
}

TEST_F(RemovalTest, LifetimeIgnoresTheWallClockAndStartsAgainAfterARestart) {
  set_contact(false);
  const TestFile file = network_.submit_file({.removal = {.lifetime = 10s}});
  network_.run_for(5s);
  network_.settings.sender.wall_clock = {1000h};
  network_.restart_source();
  set_contact(false);
  network_.run_for(9900ms);
  EXPECT_NE(get_state(file), Cancelling);
  network_.run_for(200ms);
  EXPECT_EQ(get_state(file), Cancelling);
  EXPECT_EQ(network_.sources[0].spool->get_usage().used_bytes, 0);
  set_contact(true);
  EXPECT_EQ(network_.run_until_final(file), Expired);
  EXPECT_EQ(read_cancellation(file).reason, CancellationReason::Expired);
}

TEST_F(RemovalTest, ExpiryTimeWaitsForTheLaterOfBothClocks) {
  for (const bool is_ground_wrong : {false, true}) {
    network_.settings.sender.wall_clock = {is_ground_wrong ? 0h : 1000h};
    network_.settings.receiver.wall_clock = {is_ground_wrong ? 1000h : 0h};
    network_.restart_all_grounds();
    network_.restart_source();
    set_contact(true);
    network_.run_for(1s);
    set_contact(false);
    const TestFile file = network_.submit_file(
        {.file_id = std::to_string(is_ground_wrong), .removal = {.expiry_time = get_wall_time() + 10s}});
    network_.run_for(9900ms);
    EXPECT_NE(get_state(file), Cancelling);
    network_.run_for(300ms);
    EXPECT_EQ(get_state(file), Cancelling);
  }
}

TEST_F(RemovalTest, LifetimeSurvivesARestartIfTheGroundHasDatedIt) {
  network_.settings.sender.wall_clock = {-1000h};
  network_.restart_source();
  network_.run_for(1s);
  set_contact(false);
  const TestFile file =
      network_.submit_file({.removal = network_.get_sender().resolve_expiry({.lifetime = 1h}, network_.now).value()});
  network_.settings.sender.wall_clock = {};
  network_.now += 59min;
  network_.restart_source();
  network_.run_for(1min);
  EXPECT_EQ(network_.sources[0].spool->get_usage().used_bytes, file.size);
  EXPECT_EQ(network_.run_until_final(file, 3min), Expired);
}

TEST_F(RemovalTest, ExpiryTimeWaitsUntilTheGroundsClockIsKnown) {
  set_contact(false);
  const TestFile file = network_.submit_file({.removal = {.expiry_time = get_wall_time() + 1s}});
  network_.run_for(10s);
  EXPECT_NE(get_state(file), Cancelling);
  set_contact(true);
  EXPECT_EQ(network_.run_until_final(file), Expired);
}

TEST(ExpiryTextTest, AcceptsDurationsWithAUnitAndTimesWithAZone) {
  for (const auto& [text, expected] :
       std::map<std::string, std::string>{{"48h", "2d"},
                                          {"1.5h", "90m"},
                                          {"61s", "61s"},
                                          {"2027-03-01T13:00:00+01:00", "2027-03-01T12:00:00.000000Z"}})
    EXPECT_EQ(format_expiry(parse_expiry(text).value()), expected);
  for (const char* text : {"", "48", "h", "0s", "-1h", "nanh", "infd", "3651d", "1M", "1h30m", "2027-03-01T12:00:00"})
    EXPECT_FALSE(parse_expiry(text)) << text;
}

}  // namespace
}  // namespace crossflow
