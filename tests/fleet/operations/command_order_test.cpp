#include <gtest/gtest-spi.h>

#include <ranges>

#include "operations_fixture.hpp"

namespace crossflow {
namespace {

using enum CommandState;

TEST_F(OperationsTest, OrderedCommandThatTheLogCannotTakeNeverRuns) {
  ASSERT_EQ(wait_for_command(submit_ordered_command(make_command(0)).value(), 5s), Succeeded);
  run_for(3s);
  catalog.set_faults({.is_down = true});
  EXPECT_FALSE(submit_ordered_command(make_command(0)));
  EXPECT_EQ(wait_for_command(submit_command(make_cancellation("scene")).value(), 5s), Succeeded);
  catalog.set_faults({});
  run_for(20s);
  EXPECT_EQ(attempts.size(), 2);
}

TEST_F(OperationsTest, ActivationWaitsForItsUpload) {
  set_downlink(1);
  const std::uint64_t upload_id = submit_ordered_command(make_upload(0, make_contents(2 << 20))).value();
  commands::Command activation = make_command(0);
  activation.mutable_activate_software()->set_name("file");
  activation.mutable_activate_software()->set_rollback_timeout_s(60);
  const std::uint64_t activation_id = submit_ordered_command(activation).value();
  ASSERT_EQ(wait_for_command(activation_id, 5min), Succeeded);
  EXPECT_EQ(get_state(upload_id), Succeeded);
}

TEST(RolloutRaceTest, GroundNodesWithDifferentTelemetryShareOneLimit) {
  OperatedFleet fleet(/*satellites=*/2, /*stations=*/1, /*ground_count=*/2);
  for (const NodeId satellite : {0, 1}) fleet.mesh.connect_nodes(satellite, 2, 1000);
  fleet.update_routes();
  fleet.run_for(3s);
  for (const NodeId satellite : {0, 1}) {
    commands::Command command = fleet.make_command(satellite);
    command.set_nonce(1);
    command.mutable_rollout()->set_canary_count(1);
    command.mutable_rollout()->set_max_active_count(1);
    ASSERT_TRUE(fleet.submit_ordered_command(command));
  }
  fleet.run_for(3s);
  for (const NodeId index : {0, 1}) {
    FleetSnapshot snapshot = fleet.get_snapshot();
    std::erase_if(snapshot.nodes, [&](const NodeTelemetry& node) { return node.summary->id() == index; });
    fleet.processes[fleet.ground_id + index]->queue->advance_rollouts(snapshot);
    fleet.mesh.nodes[fleet.ground_id + index].has_input = true;
  }
  fleet.run_for(10s);
  EXPECT_EQ(fleet.attempts.size(), 1);
}

TEST_F(OperationsTest, ProductCancellationDependsOnlyOnTheCopiesOfItsTenant) {
  commands::Command copy = make_command(0);
  copy.mutable_recover_spool()->set_step("export");
  copy.mutable_recover_spool()->set_tenant("acme");
  copy.mutable_recover_spool()->set_name("scene");
  copy.set_expiry_time_ms(copy.issue_time_ms() + 10'000);
  const auto cancel_product = [&](const std::string& product_id) {
    commands::Command command = make_cancellation(product_id);
    command.set_allocated_change_product(command.release_change_transfer());
    return submit_ordered_command(command).value();
  };
  set_downlink(0);
  ASSERT_TRUE(submit_ordered_command(copy));
  EXPECT_EQ(wait_for_command(cancel_product("first"), 20s), Failed);
  set_downlink(1000);
  EXPECT_EQ(wait_for_command(submit_ordered_command(make_cancellation("other")).value(), 10s), Succeeded);
  run_for(11min);
  for (const CommandState expected : {Failed, Succeeded})
    EXPECT_EQ(wait_for_command(cancel_product("second"), 10s), expected);
  commands::Command unrelated = make_cancellation("third");
  unrelated.mutable_change_transfer()->set_tenant("other");
  unrelated.set_allocated_change_product(unrelated.release_change_transfer());
  EXPECT_EQ(wait_for_command(submit_ordered_command(unrelated).value(), 10s), Succeeded);
  restart_node(ground_id, [](SimulatedDisk& disk) { disk = SimulatedDisk(2); });
  for (const CommandState expected : {Failed, Succeeded})
    EXPECT_EQ(wait_for_command(submit_ordered_command(make_cancellation("scene")).value(), 10s), expected);
}

TEST_F(OperationsTest, OnlyItsOwnProductSupersedesACommand) {
  const auto pause_product = [&](const std::string& product_id, std::uint64_t sequence) {
    commands::Command command = make_command(0);
    command.set_sequence(sequence);
    command.mutable_change_product()->set_change("pause");
    command.mutable_change_product()->set_tenant("acme");
    command.mutable_change_product()->set_file_id(product_id);
    return wait_for_command(submit_command(command).value(), 5s);
  };
  EXPECT_EQ(pause_product("first", 4), Succeeded);
  EXPECT_EQ(pause_product("second", 3), Succeeded);
  EXPECT_EQ(pause_product("first", 2), Failed);
  commands::Command command = make_cancellation("scene");
  command.set_sequence(1);
  command.mutable_change_transfer()->set_change("resume");
  EXPECT_EQ(wait_for_command(submit_command(command).value(), 5s), Succeeded);
  EXPECT_TRUE(attempts.back().superseded_resources.contains(get_product_resource({"acme", "first"})));
}

TEST_F(OperationsTest, UploadResumesAfterUnrelatedCommandsHaveLeftTheJournal) {
  set_downlink(0.25);
  const std::uint64_t id = submit_ordered_command(make_upload(0, make_contents(30'000'000))).value();
  for (int index = 0; index < 1030; ++index)
    ASSERT_EQ(wait_for_command(submit_ordered_command(make_cancellation("scene")).value(), 20s), Succeeded);
  ASSERT_EQ(get_state(id), Running);
  restart_node(0);
  set_downlink(1000);
  EXPECT_EQ(wait_for_command(id, 120s), Succeeded);
}

TEST_F(OperationsTest, EndOfAnUploadKeepsTheContentsOfTheNextSubmission) {
  const Bytes contents = make_contents(100'000);
  const std::uint64_t id = submit_ordered_command(make_upload(0, contents)).value();
  const commands::Command next = make_upload(0, contents);
  ASSERT_EQ(wait_for_command(id, 10s), Succeeded);
  run_for(5s);
  EXPECT_TRUE(submit_ordered_command(next));
}

TEST_F(OperationsTest, CommandThatARestoreHasLostFailsAndBlocksNoLaterOne) {
  run_for(3s);
  const SimulatedDisk backup = catalog.take_snapshot();
  set_downlink(0);
  const std::uint64_t id = submit_ordered_command(make_command(0)).value();
  catalog.restore_snapshot(backup.take_snapshot());
  recover_catalog();
  EXPECT_EQ(wait_for_command(id, 1min), Failed);
  set_downlink(1000);
  EXPECT_EQ(wait_for_command(submit_ordered_command(make_command(0)).value(), 20s), Succeeded);
  EXPECT_EQ(attempts.size(), 1);
}

TEST_F(OperationsTest, FastClockOfTheSignerDoesNotShortenTheAgeOfACommand) {
  set_downlink(0);
  commands::Command command = make_command(0);
  command.set_issue_time_ms(command.issue_time_ms() + 1h / 1ms);
  const std::uint64_t id = submit_ordered_command(command).value();
  restart_node(ground_id, [](SimulatedDisk& disk) { disk = SimulatedDisk(2); });
  run_for(60s);
  set_downlink(1000);
  ASSERT_EQ(wait_for_command(id, 10s), Succeeded);
  EXPECT_LE(attempts.at(0).issue_time, WallTime() - 60s);  // The satellite's clock always reads WallTime().
}

TEST_F(OperationsTest, DelayOfACopyDoesNotPostponeTheIssueTimeOfADeclaration) {
  // It takes the copies that arrive at the satellite, so that the test can delay one as a faded link does.
  struct DelayingEndpoint final : OperationsEndpoint {
    void handle_message(const OperationsMessage& /*message*/, TimePoint /*now*/) override {}
    void handle_transit(OperationsMessage& message, TimePoint /*now*/) override {
      if (message.topic != OperationsTopic::Command || !is_delaying) return;
      messages.push_back(message);
      message.topic = OperationsTopic::Search;
    }
    bool is_delaying = true;
    std::vector<OperationsMessage> messages;
  } endpoint;
  processes[0]->router.add_endpoint(endpoint);
  // Only the first command lacks a reading of the satellite's clock.
  for (const std::size_t count : {1, 2}) {
    endpoint.is_delaying = true;
    commands::Command command = make_command(0);
    command.mutable_recover_spool()->set_step("send-watched");
    const TimePoint issue_time = mesh.now;
    ASSERT_TRUE(submit_ordered_command(command));
    run_for(5s);
    endpoint.is_delaying = false;
    OperationsMessage first_copy = std::exchange(endpoint.messages, {}).at(0);
    first_copy.creation_time = mesh.now;
    processes[0]->runner->handle_message(first_copy, mesh.now);
    mesh.nodes[0].has_input = true;
    ASSERT_TRUE(run_until([&] { return attempts.size() == count; }, 10s));
    // The satellite's wall clock always reads WallTime().
    const Duration age = WallTime() - attempts.back().issue_time;
    EXPECT_NEAR(to_seconds(age), to_seconds(mesh.now - issue_time), 0.2);
    run_for(1s);
  }
}

TEST_F(OperationsTest, DelayedClockReadingBackdatesADeclarationOnlyIfEveryReadingIsDelayed) {
  // A reading that is 2 s older equals one that the links have delayed by 2 s.
  struct BackdatingEndpoint final : OperationsEndpoint {
    void handle_message(const OperationsMessage& /*message*/, TimePoint /*now*/) override {}
    void handle_transit(OperationsMessage& message, TimePoint /*now*/) override {
      commands::ClockReading reading;
      if (message.topic != OperationsTopic::Route || message.payload.empty() || remaining_count-- <= 0) return;
      EXPECT_TRUE(reading.ParseFromString(message.payload));
      reading.set_time_us(reading.time_us() - 2'000'000);
      message.payload = reading.SerializeAsString();
    }
    int remaining_count = 0;
  } endpoint;
  processes[0]->router.add_endpoint(endpoint);
  for (const auto& [delayed_count, expected_error_s] : {std::pair(1, 0.0), std::pair(100, 2.0)}) {
    endpoint.remaining_count = delayed_count;
    attempts.clear();
    commands::Command command = make_command(0);
    command.mutable_recover_spool()->set_step("send-watched");
    const TimePoint issue_time = mesh.now;
    ASSERT_TRUE(submit_ordered_command(command));
    ASSERT_TRUE(run_until([&] { return !attempts.empty(); }, 20s));
    const Duration age = WallTime() - attempts.back().issue_time;
    EXPECT_NEAR(to_seconds(age - (mesh.now - issue_time)), expected_error_s, 0.2);
    run_for(1min);  // The ground forgets the reading.
  }
}

TEST_F(OperationsTest, SimultaneousCopiesWithOneDelayedClockReadingDoNotBackdateADeclaration) {
  // It keeps the copies from the satellite, so that the test can deliver one for each of eight ground nodes.
  struct CapturingEndpoint final : OperationsEndpoint {
    void handle_message(const OperationsMessage& /*message*/, TimePoint /*now*/) override {}
    void handle_transit(OperationsMessage& message, TimePoint /*now*/) override {
      if (message.topic != OperationsTopic::Command || copy) return;
      copy = message;
      message.topic = OperationsTopic::Search;
    }
    std::optional<OperationsMessage> copy;
  } endpoint;
  processes[0]->router.add_endpoint(endpoint);
  commands::Command command = make_command(0);
  command.mutable_recover_spool()->set_step("send-watched");
  const TimePoint issue_time = mesh.now;
  ASSERT_TRUE(submit_ordered_command(command));
  ASSERT_TRUE(run_until([&] { return endpoint.copy.has_value(); }, 10s));
  OperationsMessage copy = endpoint.copy.value_or(OperationsMessage());
  copy.payload += encode_min_send_time(mesh.now - 2s);
  for (int index = 0; index < 8; ++index) processes[0]->runner->handle_message(copy, mesh.now);
  mesh.nodes[0].has_input = true;
  ASSERT_TRUE(run_until([&] { return !attempts.empty(); }, 20s));
  EXPECT_NEAR(to_seconds(WallTime() - attempts.back().issue_time), to_seconds(mesh.now - issue_time), 0.2);
}

TEST_F(OperationsTest, RestoreThatLacksOnlyResultsAndLogRequestsBlocksNoCommand) {
  set_downlink(0);
  const std::uint64_t id = submit_ordered_command(make_command(0)).value();
  run_for(3s);
  const SimulatedDisk backup = catalog.take_snapshot();
  set_downlink(1000);
  commands::Command logs = make_command(0);
  logs.mutable_fetch_logs();
  ASSERT_EQ(wait_for_command(submit_ordered_command(logs).value(), 10s), Succeeded);
  ASSERT_EQ(wait_for_command(id, 10s), Succeeded);
  run_for(3s);
  catalog.restore_snapshot(backup.take_snapshot());
  recover_catalog();
  run_for(3s);
  EXPECT_TRUE(submit_ordered_command(make_command(0)));
}

TEST(CommandLookupTest, CommandOfAnotherGroundNodeIsUnknownOnlyAfterAReadOfTheLog) {
  OperatedFleet fleet(1, 1, 2);
  fleet.run_for(3s);
  const auto withdraw_new_command = [&](bool reaches_store) {
    fleet.selected_ground_id = fleet.ground_id;
    OperatedProcess& other = *fleet.processes[fleet.ground_id + 1];
    other.reaches_store = reaches_store;
    const std::uint64_t id = fleet.submit_command(fleet.make_command(0)).value();
    fleet.selected_ground_id = fleet.ground_id + 1;
    // The other node's latest exchange has succeeded, but began before the command was logged.
    EXPECT_EQ(other.queue->get_command(id).error().code, ErrorCode::NotFound);
    return fleet.await_request(
        [&](CommandQueue& queue, const auto& finish) { queue.withdraw_command(id, finish, fleet.mesh.now); });
  };
  EXPECT_TRUE(withdraw_new_command(/*reaches_store=*/true));
  const Result<> result = withdraw_new_command(/*reaches_store=*/false);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::Unavailable);
}

TEST_F(OperationsTest, UploadWhoseReplyWasLostDoesNotRunAgainAfterARestore) {
  const SimulatedDisk backup = mesh.nodes[0].disk.take_snapshot();
  const std::uint64_t id = submit_ordered_command(make_upload(0, make_contents(100'000))).value();
  ASSERT_TRUE(run_until([&] { return mesh.nodes[0].file_system->has_path("state/uploads/file") == true; }, 5s));
  restart_node(0, [&](SimulatedDisk& disk) { disk = backup; });
  EXPECT_EQ(wait_for_command(id, 20s), Failed);
  EXPECT_TRUE(list_uploads().empty());
}

/// This history leaves the same state as the next test's.
TEST_F(OperationsTest, CommandWhoseRequestWasLostRunsAfterARestart) {
  const std::uint64_t id = submit_ordered_command(make_command(0)).value();
  ASSERT_TRUE(attempts.empty());
  restart_node(0);
  EXPECT_EQ(wait_for_command(id, 10s), Succeeded);
  EXPECT_EQ(attempts.size(), 1);
}

TEST(CommandExpiryTest, FastClockThatNoOtherConfirmsExpiresNoCommand) {
  OperatedFleet fleet(1, 1, 2);
  const std::uint64_t id = fleet.submit_command(fleet.make_command(0)).value();
  fleet.processes[fleet.ground_id + 1]->wall_clock.offset += 24h;
  fleet.run_for(30s);
  EXPECT_EQ(fleet.get_state(id), Waiting);
}

TEST_F(OperationsTest, CancellationWithAnUnconfirmedExpiryBlocksNoLaterCommand) {
  set_downlink(0);
  commands::Command cancellation = make_cancellation("scene");
  cancellation.set_expiry_time_ms(cancellation.issue_time_ms() + 10'000);
  cancellation.set_issue_time_ms(cancellation.issue_time_ms() - 1h / 1ms);
  const std::uint64_t id = submit_ordered_command(cancellation).value();
  get_ground().wall_clock.offset += 10min;  // No other clock agrees with this one.
  run_for(15s);
  set_downlink(1000);
  EXPECT_EQ(wait_for_command(submit_ordered_command(make_command(0)).value(), 20s), Succeeded);
  EXPECT_EQ(get_state(id), Waiting);
}

// The following tests are expected to fail. docs/known-issues.md describes these known issues.

TEST_F(OperationsTest, CommandWhoseReplyWasLostDoesNotRunAgainAfterARestore) {
  const SimulatedDisk backup = mesh.nodes[0].disk.take_snapshot();
  ASSERT_TRUE(submit_ordered_command(make_command(0)));
  ASSERT_TRUE(run_until([&] { return !attempts.empty(); }, 5s));
  restart_node(0, [&](SimulatedDisk& disk) { disk = backup; });
  run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(attempts.size(), 1), "attempts");
}

TEST_F(OperationsTest, CommandWithoutASequenceNumberCannotBeReplayedAfterARestore) {
  const SimulatedDisk backup = mesh.nodes[0].disk.take_snapshot();
  const Bytes document = sign_command(*signer, make_command(0));
  deliver_document(document);
  restart_node(0, [&](SimulatedDisk& disk) { disk = backup; });
  run_for(1s);
  deliver_document(document);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(attempts.size(), 1), "attempts");
}

}  // namespace
}  // namespace crossflow
