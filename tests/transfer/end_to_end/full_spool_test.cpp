// Admission by priority, discarding and deadlines.
#include <gmock/gmock.h>

#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

class FullSpoolTest : public testing::Test {
 protected:
  FullSpoolTest() {
    network_.settings.symbols_per_step = 0;
    network_.get_sender().set_path_available(false, network_.now);
  }

  bool is_admitted(const TestFile& file) { return network_.try_submit_file(file).has_value(); }
  void discard_file(const TestFile& file) {
    ASSERT_TRUE(network_.apply_change(
        [&](auto callback) { network_.get_sender().discard_transfer(file.get_key(), callback, network_.now); }));
  }

  TransferNetwork network_{{.spool = {.directory = "spool", .capacity_bytes = 200'000}}};
  const TestFile spooled_ = network_.submit_file({.file_id = "spooled", .size = 100'000});
  const TestFile urgent_{.file_id = "urgent", .size = 150'000, .priority = Priority::Urgent};
  const TestFile small_{.file_id = "small", .size = 10'000};
};

TEST_F(FullSpoolTest, RefusedUrgentFileHoldsBackOnlyItsTenantAndOnlyWhileItIsRetried) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(is_admitted(urgent_));
    network_.run_for(2s);
    EXPECT_FALSE(is_admitted(small_));
  }
  EXPECT_TRUE(is_admitted({.size = 1, .tenant = "beta"}));
  network_.run_for(2s);
  EXPECT_TRUE(is_admitted(small_));
}

TEST_F(FullSpoolTest, UrgentFileThatCannotFitDoesNotStopItsTenant) {
  ASSERT_TRUE(network_.apply_change(
      [&](auto callback) { network_.get_sender().pause_transfer(spooled_.get_key(), callback, network_.now); }));
  EXPECT_FALSE(is_admitted(urgent_));
  EXPECT_TRUE(is_admitted(small_));
}

TEST_F(FullSpoolTest, DiscardFreesSpaceWithoutAPathAndSurvivesAPowerLoss) {
  for (const TestFile& file : {spooled_, network_.submit_file(small_), spooled_}) discard_file(file);
  EXPECT_EQ(network_.sources[0].spool->get_usage().used_bytes, 0U);
  network_.restart_source();
  EXPECT_EQ(network_.get_status(spooled_).state, TransferState::Cancelling);
  EXPECT_LT(measure_tree_bytes(network_.sources[0].disk, "spool/content"), spooled_.size);
  EXPECT_FALSE(network_.sources[0].spool->has_faults());
  EXPECT_TRUE(is_admitted(urgent_));
  for (const TestFile& file : {spooled_, small_}) EXPECT_EQ(network_.run_until_final(file), TransferState::Cancelled);
  EXPECT_EQ(network_.sources[0].spool->get_usage().used_bytes, urgent_.size);
}

TEST_F(FullSpoolTest, GroundDecidesTheOutcomeOfADiscardedFile) {
  network_.settings.symbols_per_step = 8;
  ASSERT_TRUE(network_.run_until([&] { return network_.is_visible(spooled_); }));
  discard_file(spooled_);
  network_.get_sender().set_path_available(true, network_.now);
  EXPECT_TRUE(network_.deliver_file(spooled_));
}

TEST_F(FullSpoolTest, EveryTenantReportsPressureFromThreeQuartersOfTheSpool) {
  const auto get_pressure = [&](std::size_t flow_index) {
    return network_.get_sender().list_urgencies(network_.now).at(flow_index).spool_pressure;
  };
  EXPECT_EQ(get_pressure(0), 0);
  network_.submit_file({.file_id = "other", .size = 75'000, .tenant = "beta"});
  EXPECT_GE(get_pressure(0), 0.5);
  EXPECT_LT(get_pressure(0), 1);
  EXPECT_GE(get_pressure(1), 0.5);
  EXPECT_FALSE(is_admitted(urgent_));
  EXPECT_EQ(get_pressure(0), 1);
}

TEST(DeadlineTest, ASourceReportsTheRateThatMeetsAllDeadlinesOfItsHighestPriority) {
  TransferNetwork network({.ground_count = 1});
  network.settings.symbols_per_step = 0;
  const auto add_file = [&](const char* file_id, std::uint64_t size, Priority priority, Duration remaining_time) {
    TestContentReader contents(1, size);
    const WallTime deadline = WallClock().to_wall_time(network.now) + remaining_time;
    Result<AcceptedFile> file = network.sources[0].intake->accept_file(
        {"alpha", file_id, "", priority, size, {}, deadline}, contents, [] { return WallTime(); });
    network.get_sender().handle_accepted(std::move(file.value()), network.now);
    return network.get_sender().list_urgencies(network.now).at(0);
  };
  network.run_for(10s);
  EXPECT_EQ(add_file("overdue", 100'000, Priority::Normal, -1s), FlowUrgency{.has_overdue_file = true});
  add_file("first", 100'000, Priority::Normal, 22s);
  add_file("second", 800'000, Priority::Normal, 52s);
  add_file("third", 100'000, Priority::Normal, 1000s);
  const FlowUrgency urgency = add_file("bulk", 900'000, Priority::Bulk, 3s);
  EXPECT_NEAR(urgency.deadline_rate, 1e6 / 50, 200);
  EXPECT_EQ(urgency.deadline_seconds, 22);
}

TEST(DeadlineTest, OrdersTheFilesOfOnePriorityAcrossARestart) {
  TransferNetwork network({.ground_count = 1});
  const auto accept_file = [&](const char* file_id, std::uint64_t size, Priority priority,
                               std::optional<WallTime> deadline) {
    TestContentReader contents(1, size);
    ASSERT_TRUE(network.sources[0].intake->accept_file({"alpha", file_id, "", priority, size, {}, deadline}, contents,
                                                       [] { return WallTime(); }));
  };
  accept_file("none", 200'000, Priority::Normal, std::nullopt);
  accept_file("later", 300'000, Priority::Normal, WallTime(5000s));
  accept_file("overdue", 400'000, Priority::Normal, WallTime(1s));
  accept_file("urgent", 500'000, Priority::Urgent, std::nullopt);
  network.restart_source();
  network.run_for(10s);
  EXPECT_THAT(network.finished_file_ids, testing::ElementsAre("urgent", "overdue", "later", "none"));
}

}  // namespace
}  // namespace crossflow
