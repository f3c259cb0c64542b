#include "operations_fixture.hpp"

namespace crossflow {
namespace {

using enum CommandState;

TEST_F(OperationsTest, ThinDownlinkSlowsTelemetryOfAllSatellitesEqually) {
  set_load(/*transfer_count=*/5);
  for (const auto& [rate_mbps, max_age] : {std::pair(100.0, 3s), std::pair(1.0, 35s)}) {
    set_downlink(rate_mbps);
    run_for(60s);
    std::size_t envelope_bytes = 0;
    Duration highest_age{};
    run_until(
        [&] {
          for (const auto& [arrival_time, message] : mesh.nodes[kGateway].channels.at(kStation).messages) {
            if (arrival_time <= mesh.now + 10ms) envelope_bytes += message.size();
          }
          highest_age = std::max(highest_age, get_max_age());
          return false;
        },
        300s);
    EXPECT_LT(envelope_bytes, Rate::from_megabits_per_second(rate_mbps) * 300s / 1000);
    EXPECT_LT(highest_age, max_age);
    for (const NodeTelemetry& node : get_snapshot().nodes) {
      EXPECT_GT(node.stale_time, mesh.now);
      EXPECT_EQ(node.details->transfers_size(), 5);
    }
  }
}

TEST_F(OperationsTest, CutOffSatelliteStaysVisibleWithItsAgeAfterGroundRestart) {
  set_downlink(0);
  run_for(100s);
  restart_node(ground_id);
  ASSERT_EQ(get_snapshot().nodes.size(), 4);
  EXPECT_LT(get_snapshot().nodes[0].stale_time, mesh.now);
  EXPECT_NEAR(to_seconds(get_max_age()), 102, 2);
  mesh.nodes[ground_id].credentials->add_revoked(1);
  EXPECT_EQ(get_snapshot().nodes.size(), 3);
}

TEST_F(OperationsTest, CountdownEndsAtTheFirstTenantsQuota) {
  SpoolUsage& spool = report.node.spool;
  spool.capacity_bytes = 1'000'000'000;
  spool.tenant_limits["tenant-01"] = {.max_bytes = 200'000'000};
  for (int second = 1; second <= 100; ++second) {
    spool.used_bytes = spool.tenant_bytes["tenant-01"] = second * 1'000'000;
    run_for(1s);
  }
  EXPECT_NEAR(get_snapshot().nodes.front().summary->seconds_until_full(), 100, 5);
  spool.tenant_limits["tenant-02"].is_refusing = true;
  run_for(5s);
  const auto summary = get_snapshot().nodes.front().summary;
  EXPECT_TRUE(summary->has_seconds_until_full());
  EXPECT_EQ(summary->seconds_until_full(), 0);
  ASSERT_EQ(summary->tenants_size(), 2);
  EXPECT_TRUE(summary->tenants(1).is_refused());
}

TEST_F(OperationsTest, CommandFindsNewRouteWithoutTelemetry) {
  set_downlink(0.1);
  run_for(5s);
  mesh.disconnect_nodes(0, 1);
  update_routes();
  EXPECT_EQ(wait_for_command(submit_command(make_command(0)).value(), 1200ms), Succeeded);
  EXPECT_EQ(attempts.size(), 1);
}

TEST_F(OperationsTest, SearchFindsAFileWhoseFirstAnswerWasLost) {
  const SearchResponder responder(processes[0]->router, [](const TransferKey& key, bool /*is_partial*/, TimePoint) {
    return std::vector<TransferReport>{{{.key = key}}};
  });
  mesh.disconnect_nodes(0, 1);  // The route to the ground still uses this link.
  std::optional<FleetSnapshot> matches;
  get_ground().table->find_transfers(
      {"acme", "order"}, 1500ms, [&](const Result<FleetSnapshot>& result) { matches = result.value(); }, mesh.now);
  mesh.nodes[ground_id].has_input = true;
  run_for(700ms);
  ASSERT_FALSE(matches);
  update_routes();
  run_for(1s);
  ASSERT_TRUE(matches);
  EXPECT_EQ(matches->nodes.size(), 1);
}

TEST_F(OperationsTest, CommandsStartOnceAndInOrderWhileNodesLosePower) {
  std::vector<std::uint64_t> ids;
  for (int index = 0; index < 150; ++index) {
    ids.push_back(submit_command(make_command(0)).value());
    run_for(10ms * random.draw_below(80));
    restart_node(std::array<NodeId, 4>{0, 0, kStation, ground_id}[random.draw_below(4)]);
  }
  for (const std::uint64_t id : ids) ASSERT_EQ(wait_for_command(id, 60s), Succeeded);
  std::vector<std::uint64_t> started_ids;
  for (const CommandAttempt& attempt : attempts) {
    if (started_ids.empty() || started_ids.back() != attempt.command.id) {
      started_ids.push_back(attempt.command.id);
    } else {
      EXPECT_TRUE(attempt.is_resumed);
    }
  }
  EXPECT_EQ(started_ids, ids);
  EXPECT_TRUE(std::ranges::any_of(attempts, &CommandAttempt::is_resumed));
}

TEST_F(OperationsTest, IdempotencyKeyYieldsTheFirstCommandEvenOnAReplacedGroundNode) {
  const auto submit_with_key = [&](const std::string& key) {
    commands::Command command = make_command(0);
    command.set_idempotency_key(key);
    return submit_ordered_command(command).value();
  };
  const std::uint64_t id = submit_with_key("first");
  EXPECT_EQ(submit_with_key("first"), id);
  ASSERT_EQ(wait_for_command(id, 60s), Succeeded);
  restart_node(ground_id, [](SimulatedDisk& disk) { disk = SimulatedDisk(2); });
  run_for(5s);
  EXPECT_EQ(submit_with_key("first"), id);
  ASSERT_EQ(wait_for_command(submit_with_key("second"), 60s), Succeeded);
  EXPECT_EQ(attempts.size(), 2);
}

TEST_F(OperationsTest, ReplayedCommandDoesNothing) {
  const Bytes document = sign_command(*signer, make_command(0));
  deliver_document(document);
  ASSERT_EQ(attempts.size(), 1);
  deliver_document(document);
  restart_node(0);
  run_for(1s);
  deliver_document(document);
  ASSERT_EQ(attempts.size(), 1);

  for (int index = 0; index < 1024; ++index) {  // These displace the command from the journal.
    get_ground().router.send_to_node(OperationsTopic::Command, to_field(sign_command(*signer, make_command(0))),
                                     get_ground().routes.at("node-0"), mesh.now);
    if (index % 32 == 31) run_for(500ms);
  }
  ASSERT_EQ(std::exchange(attempts, {}).size(), 1025);
  deliver_document(document);
  restart_node(0, [](SimulatedDisk& disk) { disk = SimulatedDisk(2); });
  run_for(1s);
  deliver_document(document);
  EXPECT_TRUE(attempts.empty());
}

TEST_F(OperationsTest, RecordedCommandDoesNotRunAgainAfterARestore) {
  struct Recorder final : OperationsEndpoint {
    void handle_message(const OperationsMessage& /*message*/, TimePoint /*now*/) override {}
    void handle_transit(OperationsMessage& message, TimePoint /*now*/) override {
      if (message.topic == OperationsTopic::Command) payload = message.payload;
    }
    std::string payload;
  } recorder;
  processes[kGateway]->router.add_endpoint(recorder);
  const SimulatedDisk backup = mesh.nodes[0].disk.take_snapshot();
  const std::uint64_t id = submit_ordered_command(make_command(0)).value();
  ASSERT_EQ(wait_for_command(id, 5s), Succeeded);
  restart_node(0, [&](SimulatedDisk& disk) { disk = backup; });
  run_for(1s);
  const auto replay_with_permit = [&](NodeId signer_id) {
    const std::uint32_t instance = processes[0]->router.get_instance();
    deliver_document(
        to_bytes(as_byte_view(recorder.payload + sign_permit(*mesh.nodes[signer_id].credentials, id, instance))));
  };
  deliver_document(to_bytes(as_byte_view(recorder.payload)));
  replay_with_permit(kGateway);
  replay_with_permit(kStation);
  EXPECT_EQ(attempts.size(), 1);
  EXPECT_EQ(errors.size(), 3);
  replay_with_permit(ground_id);  // Shows that the restored journal lacks the command.
  EXPECT_EQ(attempts.size(), 2);
}

TEST_F(OperationsTest, CancellationIsAnsweredUnconfirmedWhileItsLedgerCallHangs) {
  std::vector<std::function<void(Result<LedgerState>)>> hung_calls;
  cancel_in_ledger = [&](const commands::Command& command, const auto& finish) {
    get_changed_key(command).file_id == "hung" ? hung_calls.push_back(finish) : finish(LedgerState::Cancelled);
  };
  const TimePoint start_time = mesh.now;
  const std::uint64_t id = submit_ordered_command(make_cancellation("hung")).value();
  EXPECT_LT(mesh.now - start_time, 6s);
  EXPECT_EQ(get_state(id), Succeeded);
  EXPECT_FALSE(is_confirmed(id));
  EXPECT_TRUE(is_confirmed(submit_ordered_command(make_cancellation("other")).value()));
  ASSERT_EQ(hung_calls.size(), 1);
  hung_calls[0](LedgerState::Cancelled);
  run_for(3s);
  EXPECT_TRUE(is_confirmed(id));
}

TEST_F(OperationsTest, AnsweredCancellationIsRetriedWithBackoffEvenByAReplacedGroundNode) {
  int call_count = 0;
  Result<LedgerState> result = make_error(ErrorCode::Io, "the ledger is read-only");
  cancel_in_ledger = [&](const commands::Command&, const auto& finish) {
    ++call_count;
    finish(result);
  };
  EXPECT_FALSE(submit_ordered_command(make_cancellation("../invalid")));
  const std::uint64_t id = submit_ordered_command(make_cancellation("scene")).value();
  run_for(60s);
  EXPECT_EQ(get_state(id), Succeeded);
  EXPECT_EQ(call_count, 10);
  restart_node(ground_id, [](SimulatedDisk& disk) { disk = SimulatedDisk(2); });
  run_for(1s);
  EXPECT_FALSE(is_confirmed(id));
  result = LedgerState::Cancelled;
  run_for(2s);
  EXPECT_TRUE(is_confirmed(id));
}

TEST_F(OperationsTest, SatelliteIgnoresCommandWithoutValidOperatorSignature) {
  const NodeIdentity identity{900'002, Role::Ground, "other"};
  const auto foreign = make_simulated_credentials(identity, {.authority_id = 1, .is_operator = true});
  deliver_document(sign_command(*foreign, make_command(0)));
  deliver_document(sign_command(*mesh.nodes[ground_id].credentials, make_command(0)));
  Bytes altered = sign_command(*signer, make_command(1));
  altered[as_string_view(altered).find("node-1") + 5] = '0';
  deliver_document(altered);
  mesh.nodes[0].credentials->add_revoked(identity.id);
  deliver_document(sign_command(*make_simulated_credentials(identity, {.is_operator = true}), make_command(0)));
  EXPECT_EQ(errors.size(), 4);
  deliver_document(sign_command(*signer, make_command(1)));
  EXPECT_TRUE(attempts.empty());
}

TEST_F(OperationsTest, GroundIgnoresOutcomeOfAnotherSatellite) {
  for (const NodeId relay : {1, 2}) mesh.disconnect_nodes(0, relay);
  update_routes();
  const std::uint64_t id = submit_command(make_command(0)).value();
  const commands::Reply reply = sign_outcome(*mesh.nodes[1].credentials, id, to_outcome("done"));
  processes[1]->router.send_to_ground(OperationsTopic::CommandReply, reply.SerializeAsString(), mesh.now);
  EXPECT_EQ(wait_for_command(id, 5s), Waiting);
  EXPECT_EQ(errors.size(), 1);
}

TEST_F(OperationsTest, CommandWaitsUntilItCanBeRecorded) {
  mesh.nodes[0].disk.set_faults({.sync_failure_probability = 1});
  const std::uint64_t id = submit_command(make_command(0)).value();
  EXPECT_EQ(wait_for_command(id, 20s), Waiting);
  EXPECT_TRUE(attempts.empty());
  commands::Command logs = make_command(0);
  logs.mutable_fetch_logs();
  EXPECT_EQ(wait_for_command(submit_command(logs).value(), 2s), Succeeded);
  mesh.nodes[0].disk.set_faults({.is_full = true, .allows_overwrites = true});
  EXPECT_EQ(wait_for_command(id, 10s), Succeeded);
}

TEST_F(OperationsTest, ExpiredCommandIsNotSent) {
  set_downlink(0);
  commands::Command command = make_command(0);
  command.set_expiry_time_ms(command.issue_time_ms() + 10'000);
  EXPECT_EQ(wait_for_command(submit_command(command).value(), 11s), Expired);
  set_downlink(1000);
  run_for(5s);
  EXPECT_TRUE(attempts.empty());
  command.set_nonce(0);
  EXPECT_FALSE(submit_command(command));
}

TEST_F(OperationsTest, UploadFillsItsUplinkWithoutBlockingCommands) {
  set_downlink(2);
  const Bytes contents = make_contents(3'000'001);  // 12 s at the link's rate.
  const std::uint64_t id = submit_command(make_upload(0, contents)).value();
  run_for(8s);
  EXPECT_EQ(wait_for_command(submit_command(make_command(0)).value(), 1s), Succeeded);
  ASSERT_EQ(wait_for_command(id, 7s), Succeeded);
  restart_node(0);
  EXPECT_TRUE(read_whole_file(*mesh.nodes[0].file_system, "state/uploads/file") == contents);
}

TEST_F(OperationsTest, UploadContinuesAfterOutageAndPowerLoss) {
  set_downlink(2);
  const Bytes contents = make_contents(4'000'000);
  const std::uint64_t id = submit_command(make_upload(0, contents)).value();
  run_for(5s);
  set_downlink(0);
  run_for(600s);
  set_downlink(2);
  for (const NodeId restarted : {NodeId{0}, ground_id}) {
    ASSERT_EQ(wait_for_command(id, 5s), Running);
    restart_node(restarted);
  }
  ASSERT_EQ(wait_for_command(id, 15s), Succeeded);
  EXPECT_TRUE(read_whole_file(*mesh.nodes[0].file_system, "state/uploads/file") == contents);
  EXPECT_LT(mesh.nodes[kStation].sent_bytes, 5'000'000);
}

TEST_F(OperationsTest, UploadCompletesOnVeryThinUplink) {
  set_downlink(0.01);
  EXPECT_EQ(wait_for_command(submit_command(make_upload(0, make_contents(200'000))).value(), 240s), Succeeded);
}

TEST_F(OperationsTest, DamagedOrWithdrawnUploadLeavesNoFile) {
  const commands::Command damaged = make_upload(0, make_contents(50'000));
  const std::string hash = to_hex(as_byte_view(damaged.upload_file().sha256()));
  ASSERT_TRUE(mesh.nodes[ground_id].disk.flip_bit("state/uploads.1/" + hash));
  EXPECT_EQ(wait_for_command(submit_command(damaged).value(), 10s), Failed);
  EXPECT_TRUE(list_uploads().empty());

  const std::uint64_t id = submit_command(make_upload(0, make_contents(2'000'000))).value();
  run_for(1s);
  EXPECT_EQ(list_uploads().size(), 1);
  get_ground().queue->withdraw_command(id, [](const Result<>& result) { EXPECT_TRUE(result); }, mesh.now);
  run_for(2s);
  EXPECT_EQ(get_state(id), Withdrawn);
  EXPECT_TRUE(list_uploads().empty());
}

/// A grid of 6 by 6 satellites, two of which have an uplink of 2 Mbit/s.
class FleetUploadTest : public testing::Test, protected OperatedFleet {
 protected:
  static constexpr NodeId kSide = 6;
  static constexpr NodeId kStation = kSide * kSide;
  static constexpr std::size_t kSize = 2'000'001;  // 8 s on one uplink.

  FleetUploadTest() : OperatedFleet(kSide * kSide, 1) {
    for (NodeId id = 0; id < satellite_count; ++id) {
      if (id % kSide > 0) mesh.connect_nodes(id, id - 1, 1000);
      if (id >= kSide) mesh.connect_nodes(id, id - kSide, 1000);
    }
    for (const NodeId gateway : {NodeId{0}, satellite_count - 1}) mesh.connect_nodes(gateway, kStation, 2);
    update_routes();
    run_for(3s);
    std::ranges::generate(contents, [&] { return static_cast<std::uint8_t>(random()); });
    const commands::Command upload = make_upload(0, contents);
    for (NodeId id = 0; id < satellite_count; ++id) {
      commands::Command command = make_command(id);
      command.set_nonce(upload.nonce());
      *command.mutable_upload_file() = upload.upload_file();
      ids.push_back(submit_command(command).value());
    }
  }

  /// Returns the bytes that the station has sent, in copies of the file.
  double finish_uploads(NodeId first_id, Duration timeout) {
    const TimePoint start = mesh.now;
    for (NodeId id = first_id; id < satellite_count; ++id) {
      EXPECT_EQ(wait_for_command(ids[id], start + timeout - mesh.now), Succeeded) << id;
      EXPECT_TRUE(read_whole_file(*mesh.nodes[id].file_system, "state/uploads/file") == contents) << id;
    }
    const double copy_count = static_cast<double>(mesh.nodes[kStation].sent_bytes) / kSize;
    RecordProperty("result", fmt::format("{:.2f} copies in {:.1f} s", copy_count, to_seconds(mesh.now - start)));
    return copy_count;
  }

  Bytes contents = Bytes(kSize);
  std::vector<std::uint64_t> ids;
};

TEST_F(FleetUploadTest, CrossesEachUplinkOnce) { EXPECT_LT(finish_uploads(0, 20s), 3); }

TEST_F(FleetUploadTest, ContinuesAfterRelayRestartsAndUplinkEnds) {
  run_for(2s);
  restart_node(1);
  run_for(2s);
  mesh.disconnect_nodes(0, kStation);
  update_routes();
  EXPECT_LT(finish_uploads(0, 40s), 3.5);
}

TEST_F(FleetUploadTest, WithdrawalEndsOnlyItsOwnUpload) {
  run_for(2s);
  ASSERT_TRUE(await_request(
      [&](CommandQueue& queue, const auto& finish) { queue.withdraw_command(ids[0], finish, mesh.now); }));
  EXPECT_LT(finish_uploads(1, 20s), 3);
  EXPECT_EQ(get_state(ids[0]), Withdrawn);
  EXPECT_TRUE(mesh.nodes[0].file_system->list_directory("state/uploads").value().empty());
}

}  // namespace
}  // namespace crossflow
