#include <gtest/gtest-spi.h>

#include "operations_fixture.hpp"

namespace crossflow {
namespace {

using enum CommandState;

class DeletionGuardTest : public OperationsTest {
 protected:
  /// The command expires after 10 s.
  commands::Command make_export(const std::string& file_id) {
    commands::Command copy = make_command(0);
    copy.mutable_recover_spool()->set_step("export");
    copy.mutable_recover_spool()->set_tenant("acme");
    copy.mutable_recover_spool()->set_name(file_id);
    copy.set_expiry_time_ms(copy.issue_time_ms() + 10'000);
    return copy;
  }

  /// Adds `count` copy commands for other files that have ended in `state`, with the step and the output of a result.
  void add_finished_copies(int count, CommandState state, const std::string& step, const std::string& output = "") {
    for (int index = 0; index < count; ++index) {
      CommandRecord copy{.command = {.id = random()}, .state = state, .reply = "signed"};
      copy.command.body = make_export(std::to_string(copy.command.id));
      copy.command.body.mutable_recover_spool()->set_step(step);
      copy.outcome.set_text(output);
      get_ground().queue->get_table().merge_record(copy);
    }
  }

  /// One reply of this size evicts all finished commands that can be evicted, including its own.
  void evict_finished_commands() {
    run_for(3s);  // A command that the log has yet to return would be added again.
    CommandRecord record{.command = {.id = random()}, .state = Succeeded, .reply = std::string(9 << 20, 'x')};
    record.command.body = make_command(0);
    get_ground().queue->get_table().merge_record(record);
  }

  /// Adds 1,701 waiting commands of 14 kB, and submits another one.
  Result<std::uint64_t> submit_after_large_commands() {
    set_downlink(0);
    commands::Command command = make_command(0);
    command.mutable_change_settings()->add_assignments()->set_value(std::string(14'000, 'x'));
    CommandRecord large_record = get_ground().queue->get_command(submit_ordered_command(command).value()).value();
    large_record.logged_rank.reset();
    for (int count = 0; count < 1'700; ++count) {  // 48 MB, beside up to 16 MiB of finished commands.
      ++large_record.command.id;
      large_record.command.body.set_node_name(fmt::format("other-{}", count / 200));
      get_ground().queue->get_table().merge_record(large_record);
    }
    command.set_nonce(1);
    return submit_command(command);
  }

  std::string get_output(std::uint64_t id) { return get_ground().queue->get_command(id).value().outcome.text(); }
};

TEST_F(DeletionGuardTest, FailureForAnotherReasonDoesNotPermitTheNextDeletion) {
  for (const NodeId relay : {1, 2}) mesh.disconnect_nodes(0, relay);
  update_routes();
  ASSERT_TRUE(submit_ordered_command(make_export("scene")));
  const std::uint64_t id = submit_ordered_command(make_cancellation("scene")).value();
  const commands::Reply reply =
      sign_outcome(*mesh.nodes[0].credentials, id, to_outcome(make_error(ErrorCode::Conflict, "another reason")));
  processes[1]->router.send_to_ground(OperationsTopic::CommandReply, reply.SerializeAsString(), mesh.now);
  ASSERT_EQ(wait_for_command(id, 5s), Failed);
  EXPECT_EQ(wait_for_command(submit_ordered_command(make_cancellation("scene")).value(), 20s), Failed);
}

TEST_F(DeletionGuardTest, RefusalOfAProductCancellationNamesEveryFailedCopy) {
  set_downlink(0);
  const std::array copy_ids{submit_ordered_command(make_export("first")).value(),
                            submit_ordered_command(make_export("second")).value()};
  commands::Command command = make_cancellation("orbit");
  command.set_allocated_change_product(command.release_change_transfer());
  const std::uint64_t id = submit_ordered_command(command).value();
  ASSERT_EQ(wait_for_command(id, 20s), Failed);
  for (const std::uint64_t copy_id : copy_ids)
    EXPECT_NE(get_output(id).find(fmt::format("{:016x}", copy_id)), std::string::npos);
}

TEST_F(DeletionGuardTest, ClockOfTheSignerDoesNotDecideWhetherARefusalWasSeen) {
  set_downlink(0);
  const auto cancel_product = [&](Duration clock_error) {
    commands::Command command = make_cancellation("orbit");
    command.set_allocated_change_product(command.release_change_transfer());
    command.set_issue_time_ms(command.issue_time_ms() + clock_error / 1ms);
    command.set_needs_deletion_guard(true);
    return submit_ordered_command(command).value();
  };
  ASSERT_TRUE(submit_ordered_command(make_export("scene")));
  cancel_product(0s);
  commands::Command second_copy = make_export("other");
  second_copy.set_expiry_time_ms(second_copy.expiry_time_ms() + 50'000);
  ASSERT_TRUE(submit_ordered_command(second_copy));
  const std::array ids{cancel_product(5min), cancel_product(1h)};
  restart_node(ground_id, [](SimulatedDisk& disk) { disk = SimulatedDisk(2); });
  run_for(30s);
  set_downlink(1000);
  for (const std::uint64_t id : ids) EXPECT_EQ(wait_for_command(id, 20s), Failed);
  EXPECT_EQ(wait_for_command(cancel_product(-5min), 20s), Succeeded);
}

TEST_F(DeletionGuardTest, ProductCancellationDependsOnAPendingCopyThatASlowClockEnds) {
  for (const NodeId relay : {1, 2}) mesh.disconnect_nodes(0, relay);
  update_routes();
  const std::uint64_t copy_id = submit_ordered_command(make_export("scene")).value();
  commands::Command command = make_cancellation("orbit");
  command.set_allocated_change_product(command.release_change_transfer());
  const std::uint64_t id = submit_ordered_command(command).value();
  get_ground().wall_clock.offset -= 15min;
  const commands::Reply reply =
      sign_outcome(*mesh.nodes[0].credentials, copy_id, to_outcome(make_error(ErrorCode::NoSpace, "spool is full")));
  processes[1]->router.send_to_ground(OperationsTopic::CommandReply, reply.SerializeAsString(), mesh.now);
  EXPECT_EQ(wait_for_command(id, 5s), Failed);
}

TEST_F(DeletionGuardTest, ProductCancellationIsRefusedOnceForAFailedCopyOfAnyAge) {
  set_downlink(0);
  ASSERT_EQ(wait_for_command(submit_ordered_command(make_export("scene")).value(), 20s), Expired);
  get_ground().wall_clock.offset += 24h;
  set_downlink(1000);
  for (const CommandState expected_state : {Failed, Succeeded}) {
    commands::Command command = make_cancellation("orbit");
    command.set_allocated_change_product(command.release_change_transfer());
    command.set_issue_time_ms(get_ground().wall_clock.to_wall_time(mesh.now).time_since_epoch() / 1ms);
    command.set_expiry_time_ms(command.issue_time_ms() + 60'000);
    EXPECT_EQ(wait_for_command(submit_ordered_command(command).value(), 20s), expected_state);
  }
}

TEST_F(DeletionGuardTest, FailedCopyOutlastsOtherFinishedCommands) {
  set_downlink(0);
  ASSERT_EQ(wait_for_command(submit_ordered_command(make_export("scene")).value(), 20s), Expired);
  set_downlink(1000);
  const std::uint64_t other_id = submit_ordered_command(make_command(0)).value();
  ASSERT_EQ(wait_for_command(other_id, 20s), Succeeded);
  evict_finished_commands();
  ASSERT_FALSE(get_ground().queue->get_command(other_id));
  EXPECT_EQ(get_ground().queue->get_table().count_pending_records(), 0);
  for (const CommandState expected_state : {Failed, Succeeded})
    EXPECT_EQ(wait_for_command(submit_ordered_command(make_cancellation("scene")).value(), 20s), expected_state);
}

TEST_F(DeletionGuardTest, CopiesThatCanRefuseNoDeletionAreNotLimited) {
  add_finished_copies(10'000, Succeeded, "export");
  add_finished_copies(10'000, Succeeded, "resend", "queued" + describe_copy_product(""));
  EXPECT_TRUE(submit_ordered_command(make_export("further")));
  evict_finished_commands();
  EXPECT_LE(get_ground().queue->get_table().get_records().size(), 1);
}

TEST_F(DeletionGuardTest, ResendThatMayBeInAProductOutlastsOtherFinishedCommands) {
  add_finished_copies(1, Succeeded, "resend", "queued" + describe_copy_product("orbit"));
  add_finished_copies(1, Succeeded, "resend", "queued");
  add_finished_copies(1, Succeeded, "resend", "queued" + describe_copy_product("orbit" + describe_copy_product("")));
  evict_finished_commands();
  EXPECT_EQ(get_ground().queue->get_table().get_records().size(), 3);
}

TEST_F(DeletionGuardTest, SuccessAfterAFailedCopyOutlastsOtherFinishedCommands) {
  set_downlink(0);
  ASSERT_EQ(wait_for_command(submit_ordered_command(make_export("scene")).value(), 20s), Expired);
  set_downlink(1000);
  ASSERT_EQ(wait_for_command(submit_ordered_command(make_export("scene")).value(), 20s), Succeeded);
  evict_finished_commands();
  EXPECT_EQ(wait_for_command(submit_ordered_command(make_cancellation("scene")).value(), 20s), Succeeded);
}

/// Expected to fail. docs/known-issues.md describes this known issue.
TEST_F(DeletionGuardTest, CopyIsAcceptedAfterTenThousandFailedCopies) {
  add_finished_copies(10'000, Failed, "export");
  const bool is_accepted = submit_ordered_command(make_export("further")).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_accepted), "is_accepted");
}

TEST_F(DeletionGuardTest, CopyCommandsAreLimitedUntilTheLogIsRemoved) {
  add_finished_copies(9'999, Failed, "export");
  set_downlink(0);
  ASSERT_TRUE(submit_ordered_command(make_export("last")));
  set_downlink(1000);
  const Result<std::uint64_t> refused = submit_ordered_command(make_export("further"));
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::NoSpace);
  EXPECT_EQ(wait_for_command(submit_ordered_command(make_cancellation("scene")).value(), 20s), Succeeded);

  ASSERT_TRUE(database->run_write({{"DELETE FROM documents WHERE name LIKE 'commands/log.1/%'"}}));
  restart_node(ground_id);
  run_for(5s);
  EXPECT_EQ(wait_for_command(submit_ordered_command(make_export("further")).value(), 20s), Succeeded);
}

/// An S3 client reads no record of over 64 MiB.
TEST_F(DeletionGuardTest, LargeCommandsAreRefusedBeforeASnapshotBecomesUnreadable) {
  const Result<std::uint64_t> refused = submit_after_large_commands();
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::NoSpace);
}

/// Expected to fail. docs/known-issues.md describes this known issue.
TEST_F(DeletionGuardTest, LargeCommandIsAcceptedBelowTheCountLimit) {
  const bool is_accepted = submit_after_large_commands().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_accepted), "is_accepted");
}

TEST_F(DeletionGuardTest, UnguardedDeletionStartsOnlyAfterTheRunningCopyAndItsTimeout) {
  TestFleetNode& node = mesh.nodes[kStation];  // It has no runner of its own.
  std::vector<CommandCallback> callbacks;
  CommandRunner runner({processes[kStation]->router, *node.credentials, *node.file_system, node, "state", 1,
                        [](const Error& error) { ADD_FAILURE() << error.message; }},
                       std::nullopt,
                       [&](const CommandAttempt&, const CommandCallback& finish) { callbacks.push_back(finish); });
  const auto send_copies = [&](commands::Command command, int count, Duration interval) {
    command.set_node_name(node.credentials->get_identity().name);
    command.set_journal_id(runner.get_journal_id());
    const OperationsMessage message{OperationsTopic::Command, to_field(sign_command(*signer, command))};
    for (int index = 0; index < count; ++index) {
      runner.handle_message(message, mesh.now);
      node.has_input = true;
      run_for(interval);
    }
  };
  commands::Command deletion = make_cancellation("scene");
  deletion.set_needs_deletion_guard(true);
  send_copies(make_export("scene"), 1, 1s);
  send_copies(deletion, 10, 5s);
  ASSERT_EQ(callbacks.size(), 1);
  callbacks[0]("done");
  send_copies(deletion, 3, 1min);
  EXPECT_EQ(callbacks.size(), 1);
  deletion.set_nonce(1);
  send_copies(deletion, 5, 1s);
  EXPECT_EQ(callbacks.size(), 1);
  send_copies(deletion, 6, 1s);
  EXPECT_EQ(callbacks.size(), 2);
  // The copies of two deletions alternate.
  for (int index = 0; index < 14; ++index) {
    deletion.set_nonce(2 + index % 2);
    send_copies(deletion, 1, 1s);
  }
  EXPECT_EQ(callbacks.size(), 4);
}

TEST_F(DeletionGuardTest, OutcomeWithoutAReplyCountsTowardTheFinishedBytes) {
  const std::uint64_t id = submit_ordered_command(make_command(0)).value();
  ASSERT_EQ(wait_for_command(id, 20s), Succeeded);
  CommandRecord large_record = get_ground().queue->get_command(id).value();
  ++large_record.command.id;
  large_record.reply.clear();
  large_record.outcome.mutable_text()->resize(16 << 20);
  get_ground().queue->get_table().merge_record(large_record);
  EXPECT_FALSE(get_ground().queue->get_command(id));
}

TEST_F(DeletionGuardTest, UnorderedDeletionDependsOnACopyWithAHigherSequenceNumber) {
  set_downlink(0);
  commands::Command copy = make_export("scene");
  copy.set_sequence(2);
  ASSERT_TRUE(submit_command(copy));
  commands::Command deletion = make_cancellation("scene");
  deletion.set_sequence(1);
  deletion.set_is_unordered(true);
  EXPECT_EQ(wait_for_command(submit_command(deletion).value(), 20s), Failed);
}

}  // namespace
}  // namespace crossflow
