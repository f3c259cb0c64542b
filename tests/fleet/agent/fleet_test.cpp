#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>

#include "base/core/random.hpp"
#include "base/crypto/certificate_subject.hpp"
#include "fleet/documents/plan_amendment.hpp"
#include "fleet/documents/policy_replica.hpp"
#include "testbed/virtual_fleet/test_fleet.hpp"

namespace crossflow {
namespace {

using enum SettingField;

const auto kOperator = make_simulated_credentials({9001, Role::Ground, "first"}, {.is_operator = true});
const auto kOtherOperator = make_simulated_credentials({9002, Role::Ground, "second"}, {.is_operator = true});
const auto kRevoker = make_simulated_credentials({kRevocationSignerId, Role::Ground, "ca"}, {.is_operator = true});
constexpr WallTime kNow{1'800'000'000s};

Bytes sign_weight(const TestFleetNode& node, const std::string& tenant, std::optional<double> weight,
                  WallTime now = kNow, const Credentials& signer = *kOperator) {
  return node.agent->get_policy_replica().sign_setting(signer, {{tenant, "", Weight}, weight}, node.id, now);
}

auto has_weight(const std::string& tenant, double weight) {
  return [=](const TestFleetNode& node) {
    return node.policy->contains(tenant) && node.policy->at(tenant).fleet_terms.weight == weight;
  };
}

TestFleet make_chain(NodeId node_count, double first_rate_mbps = 10) {
  TestFleet fleet(node_count);
  for (NodeId id = 1; id < node_count; ++id) fleet.connect_nodes(id - 1, id, id == 1 ? first_rate_mbps : 10);
  return fleet;
}

std::vector<PlannedContact> get_expected_contacts(const FleetPlan& plan, NodeId id) {
  std::vector<PlannedContact> contacts;
  for (const PlannedLink& link : plan.links) {
    for (const auto& [local, remote] : {std::pair(link.ends[0], link.ends[1]), std::pair(link.ends[1], link.ends[0])}) {
      if (local.node_index != id) continue;
      contacts.push_back({local.port, plan.node_names[remote.node_index], WallTime(link.start_ms * 1ms),
                          WallTime(link.end_ms * 1ms), Rate::from_bytes_per_second(local.send_rate),
                          Rate::from_bytes_per_second(remote.send_rate)});
    }
  }
  return contacts;
}

TEST(TenantSettingTest, SettingsOverlayConfiguredPolicyFieldByField) {
  const Rate min_rate = Rate::from_bytes_per_second(100);
  const FleetPolicy configured{{"acme", {{.weight = 2, .min_rate = min_rate}, {{"polar", {.weight = 7}}}}}};
  const TenantSetting settings[] = {{{"acme", "", Weight}, 3},       {{"acme", "", MinRate}, std::nullopt},
                                    {{"acme", "", SpoolQuota}, 500}, {{"acme", "east", MinRate}, 8},
                                    {{"new", "", Weight}, 4},        {{"withdrawn", "", Weight}, std::nullopt}};
  const FleetPolicy expected{{"acme", {{3, min_rate, 500}, {{"polar", {7, Rate(), 500}}, {"east", {3, 8_mbps, 500}}}}},
                             {"new", {{.weight = 4}}}};
  EXPECT_EQ(apply_settings(configured, settings), expected);
}

TEST(FleetPolicyTest, InvalidOrUnauthorizedPublicationChangesNothing) {
  TestFleet fleet = make_chain(2);
  const TestFleetNode& node = fleet.nodes[0];
  const auto foreign = make_simulated_credentials(kOperator->get_identity(), {.authority_id = 1, .is_operator = true});
  const auto ground = make_simulated_credentials({7, Role::Ground, "ground-0"});
  Bytes modified = sign_weight(node, "other", 2);
  modified[15] ^= 1;
  for (const Bytes& document :
       {sign_weight(node, "other", 2, kNow, *foreign), sign_weight(node, "other", 2, kNow, *ground), modified,
        sign_weight(node, "other", 0), sign_weight(node, "other", std::nan("")), sign_weight(node, "../other", 2),
        sign_revocation(*kOperator, {1, Role::Satellite, "node-1"}), sign_plan(*kOperator, make_plan(1), 1)->chunks[0],
        Bytes{0xff}}) {
    EXPECT_FALSE(fleet.publish_policy(0, {sign_weight(node, "acme", 5), document}));
    EXPECT_FALSE(PolicyReplica(*node.credentials).merge_document(document));
  }
  fleet.run_for(1s);
  EXPECT_TRUE(fleet.run_until_all(0s, has_weight("acme", 1)));
  EXPECT_EQ(node.sent_bytes, 0);
}

TEST(FleetPolicyTest, ChangeSurvivesPowerLossAndReachesNodeThatWasCutOff) {
  TestFleet fleet(3);
  ASSERT_TRUE(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "acme", 5)}));
  fleet.restart_node(0);
  fleet.connect_nodes(0, 1);
  fleet.run_for(1s);
  fleet.restart_node(1);
  fleet.connect_nodes(1, 2);
  EXPECT_TRUE(fleet.run_until_all(1s, has_weight("acme", 5)));
}

TEST(FleetPolicyTest, NewSessionTransfersOnlyMissingDocuments) {
  TestFleet fleet = make_chain(2);
  std::vector<Bytes> documents;
  for (int index = 0; index < 300; ++index) documents.push_back(sign_weight(fleet.nodes[0], std::to_string(index), 2));
  ASSERT_TRUE(fleet.publish_policy(0, documents));
  ASSERT_TRUE(fleet.run_until_all(5s, has_weight("299", 2)));
  const auto measure_reconnection_bytes = [&] {
    fleet.nodes[0].sent_bytes = fleet.nodes[1].sent_bytes = 0;
    fleet.connect_nodes(0, 1);
    fleet.run_for(1s);
    fleet.disconnect_nodes(0, 1);
    return fleet.nodes[0].sent_bytes + fleet.nodes[1].sent_bytes;
  };
  EXPECT_EQ(measure_reconnection_bytes(), 18);
  ASSERT_TRUE(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "7", 3)}));
  EXPECT_LT(measure_reconnection_bytes(), 2 * (300 * 8 + 600));
  EXPECT_TRUE(fleet.run_until_all(0s, has_weight("7", 3)));
}

TEST(FleetPolicyTest, StalePublicationThroughOneNodeIsRefused) {
  TestFleet fleet(1);
  const Bytes first = sign_weight(fleet.nodes[0], "acme", 2);
  const Bytes second = sign_weight(fleet.nodes[0], "acme", 3);
  ASSERT_TRUE(fleet.publish_policy(0, {first}));
  EXPECT_EQ(fleet.publish_policy(0, {second}).error().code, ErrorCode::Conflict);
  EXPECT_TRUE(fleet.publish_policy(0, {first})) << "a retry is idempotent";
  EXPECT_TRUE(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "acme", 3, kNow - 24h)}))
      << "the clock may be wrong";
  EXPECT_TRUE(fleet.run_until_all(0s, has_weight("acme", 3)));
}

TEST(FleetPolicyTest, ConcurrentPublishersConvergeAndTheOverriddenValueStaysVisible) {
  TestFleet fleet(2);
  ASSERT_TRUE(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "acme", 2), sign_weight(fleet.nodes[0], "b", 6)}));
  ASSERT_TRUE(fleet.publish_policy(1, {sign_weight(fleet.nodes[1], "acme", 3, kNow + 1s)}));
  ASSERT_TRUE(fleet.publish_policy(1, {sign_weight(fleet.nodes[1], "acme", 4, kNow + 2s)}));
  fleet.connect_nodes(0, 1);
  fleet.run_for(1s);
  for (const TestFleetNode& node : fleet.nodes) {
    EXPECT_TRUE(has_weight("acme", 4)(node) && has_weight("b", 6)(node));
    const std::vector<PublishedSetting> settings = node.agent->get_policy_replica().get_settings();
    ASSERT_EQ(settings.size(), 3);
    EXPECT_EQ(settings[1].setting.value, 2);
    EXPECT_TRUE(settings[1].is_overridden);
  }
  ASSERT_TRUE(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "acme", std::nullopt)}));
  EXPECT_TRUE(fleet.run_until_all(1s, has_weight("acme", 1)));
  EXPECT_EQ(fleet.nodes[1].agent->get_policy_replica().get_settings().size(), 2);
}

TEST(FleetPolicyTest, RandomPublicationsPartitionsAndPowerLossesConverge) {
  constexpr NodeId kNodeCount = 6;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    TestFleet fleet(kNodeCount);
    Random random(seed);
    std::map<std::string, double> last_weights;
    for (int step = 1; step <= 100; ++step) {
      const auto id = static_cast<NodeId>(random.draw_below(kNodeCount));
      const auto other_id = static_cast<NodeId>((id + 1 + random.draw_below(kNodeCount - 1)) % kNodeCount);
      const std::uint64_t action = random.draw_below(3);
      if (action == 0) fleet.connect_nodes(id, other_id);
      if (action == 1) fleet.restart_node(id);
      if (action == 2) {
        const std::string tenant = std::to_string(random.draw_below(4));
        ASSERT_TRUE(fleet.publish_policy(id, {sign_weight(fleet.nodes[id], tenant, step, kNow + step * 1s)}));
        last_weights[tenant] = step;
      }
      fleet.run_for(random.draw_below(8) * 10ms);
    }
    for (NodeId id = 1; id < kNodeCount; ++id) {
      if (!fleet.nodes[id].channels.contains(id - 1)) fleet.connect_nodes(id - 1, id);
    }
    fleet.run_for(2s);
    for (const TestFleetNode& node : fleet.nodes) {
      ASSERT_EQ(node.agent->get_status().policy_hash, fleet.nodes[0].agent->get_status().policy_hash) << seed;
      for (const auto& [tenant, weight] : last_weights) ASSERT_TRUE(has_weight(tenant, weight)(node)) << seed;
    }
  }
}

TEST(FleetPolicyTest, FullDiskIsReportedAndTheWriteIsRepeated) {
  TestFleet fleet = make_chain(2);
  fleet.nodes[0].disk.set_faults({.is_full = true});
  EXPECT_EQ(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "acme", 5)}).error().code, ErrorCode::NoSpace);
  EXPECT_TRUE(fleet.run_until_all(1s, has_weight("acme", 5)));
  fleet.nodes[0].disk.set_faults({});
  fleet.run_for(6s);
  fleet.restart_node(0);
  EXPECT_TRUE(fleet.run_until_all(0s, has_weight("acme", 5)));
}

TEST(FleetPolicyTest, DocumentLimitRefusesNewKeysButNotChanges) {
  TestFleet fleet(2);
  std::vector<Bytes> documents;
  while (documents.size() < kMaxPolicyDocumentCount)
    documents.push_back(sign_weight(fleet.nodes[0], std::to_string(documents.size()), 2));
  ASSERT_TRUE(fleet.publish_policy(0, documents));
  EXPECT_FALSE(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "acme", 3)}));
  EXPECT_TRUE(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "0", 3)}));
  ASSERT_TRUE(fleet.publish_policy(1, {sign_weight(fleet.nodes[1], "acme", 3)}));
  fleet.connect_nodes(0, 1, /*rate_mbps=*/1000);
  EXPECT_TRUE(fleet.run_until_all(10s, has_weight("0", 3)) && fleet.run_until_all(1s, has_weight("acme", 3)));
}

TEST(RevocationTest, RevokedOperatorLosesItsSettingsAndPlanInAnyOrderOfArrival) {
  TestFleet fleet(3);
  fleet.connect_nodes(1, 2);
  ASSERT_TRUE(fleet.publish_policy(2, {sign_weight(fleet.nodes[2], "acme", 99, kNow + 100'000h, *kOtherOperator)}));
  ASSERT_TRUE(fleet.publish_plan(2, sign_plan(*kOtherOperator, make_plan(100), kMaxDocumentVersion)->chunks));
  const SignedPlan plan = *sign_plan(*kOperator, make_plan(100, /*seed=*/2), 1);
  ASSERT_TRUE(fleet.publish_policy(
      0, {sign_revocation(*kRevoker, kOtherOperator->get_identity()), sign_weight(fleet.nodes[0], "acme", 2)}));
  ASSERT_TRUE(fleet.publish_plan(0, plan.chunks));
  fleet.run_for(1s);
  fleet.connect_nodes(0, 1);
  fleet.run_for(2s);
  fleet.restart_node(2);
  EXPECT_TRUE(fleet.run_until_all(0s, has_weight("acme", 2)));
  EXPECT_TRUE(fleet.run_until_all(0s, has_active_plan(plan)));
  EXPECT_TRUE(fleet.nodes[2].credentials->is_revoked(kOtherOperator->get_identity().id));
  EXPECT_FALSE(fleet.publish_policy(2, {sign_weight(fleet.nodes[2], "acme", 99, kNow, *kOtherOperator)}));
}

TEST(RevocationTest, NeighborNeverLacksTheSettingsThatWereSignedAgain) {
  TestFleet fleet = make_chain(3, /*first_rate_mbps=*/0.128);
  std::vector<Bytes> documents{sign_weight(fleet.nodes[0], "future", 2, kNow + 24h)};
  std::vector<Bytes> replacements{sign_revocation(*kRevoker, kOperator->get_identity()),
                                  sign_weight(fleet.nodes[0], "future", 2, kNow + 1s, *kRevoker)};
  for (int index = 0; index < 100; ++index) {
    documents.push_back(sign_weight(fleet.nodes[0], std::to_string(index), 2));
    replacements.push_back(sign_weight(fleet.nodes[0], std::to_string(index), 2, kNow + 1s, *kRevoker));
  }
  ASSERT_TRUE(fleet.publish_policy(0, documents));
  ASSERT_TRUE(fleet.run_until_all(20s, has_weight("99", 2)));
  ASSERT_TRUE(fleet.publish_policy(0, replacements));
  EXPECT_FALSE(fleet.run_until([&] { return !std::ranges::all_of(fleet.nodes, has_weight("99", 2)); }, 20s));
  EXPECT_TRUE(fleet.run_until_all(0s, has_weight("future", 2)));
}

TEST(FleetPolicyTest, LaterSignatureThroughOneNodeDoesNotReplaceAChangeThatItMissed) {
  TestFleet fleet(1);
  const Bytes later = sign_weight(fleet.nodes[0], "acme", 3, kNow + 1s);
  ASSERT_TRUE(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "acme", 2)}));
  EXPECT_FALSE(fleet.publish_policy(0, {later}));
}

TEST(RevocationTest, OnlyALaterPublicationReplacesThePlanOfARevokedKey) {
  TestFleet fleet = make_chain(2);
  ASSERT_TRUE(fleet.publish_plan(1, sign_plan(*kOperator, make_plan(100), 10)->chunks));
  fleet.disconnect_nodes(0, 1);
  const SignedPlan revoked = *sign_plan(*kOtherOperator, make_plan(100, /*seed=*/2), kMaxDocumentVersion);
  ASSERT_TRUE(fleet.publish_plan(0, revoked.chunks));
  fleet.run_for(1s);
  ASSERT_TRUE(fleet.publish_policy(0, {sign_revocation(*kRevoker, kOtherOperator->get_identity(), 20)}));
  fleet.restart_node(0);
  fleet.connect_nodes(0, 1);
  fleet.run_for(5s);
  EXPECT_TRUE(has_active_plan(revoked)(fleet.nodes[0]));
  const SignedPlan next = *sign_plan(*kOperator, make_plan(100, /*seed=*/3), 21);
  ASSERT_TRUE(fleet.publish_plan(0, next.chunks));
  EXPECT_TRUE(fleet.run_until_all(5s, has_active_plan(next)));
}

// Expected to fail. docs/known-issues.md describes this known issue.
TEST(RevocationTest, RevocationWithoutTheStoreKeepsASettingThatItsNodeLacks) {
  TestFleet fleet(2);
  ASSERT_TRUE(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "acme", 5)}));
  ASSERT_TRUE(fleet.publish_policy(1, {sign_revocation(*kRevoker, kOperator->get_identity())}));
  fleet.connect_nodes(0, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(fleet.run_until_all(5s, has_weight("acme", 5))), "has_weight");
}

TEST(FleetPlanTest, RefusedPlanIsActivatedOnceItsTerminalExists) {
  TestFleet fleet(1);
  FleetPlan links = make_plan(1);
  links.links[0].ends = {{{0, 1000, 125e6}, {1, 0, 125e6}}};
  const SignedPlan plan = *sign_plan(*kOperator, links, 1);
  ASSERT_TRUE(fleet.publish_plan(0, plan.chunks));
  ASSERT_FALSE(fleet.run_until_all(2s, has_active_plan(plan)));
  fleet.nodes[0].agent->add_port();
  EXPECT_TRUE(fleet.run_until_all(2s, has_active_plan(plan)));
}

TEST(FleetPlanTest, EveryNodeGetsItsOwnContactsAndKeepsThemAfterPowerLoss) {
  TestFleet fleet = make_chain(5);
  const FleetPlan plan = make_plan(20'000);
  const SignedPlan signed_plan = *sign_plan(*kOperator, plan, 1);
  ASSERT_GT(signed_plan.chunks.size(), 10);
  ASSERT_TRUE(fleet.publish_plan(0, signed_plan.chunks));
  ASSERT_TRUE(fleet.run_until_all(5s, has_active_plan(signed_plan)));
  for (const TestFleetNode& node : fleet.nodes) {
    EXPECT_EQ(node.contacts, get_expected_contacts(plan, node.id));
    EXPECT_EQ(node.agent->get_status().error_count, 0);
    fleet.restart_node(node.id);
    EXPECT_EQ(node.contacts, get_expected_contacts(plan, node.id));
  }
}

TEST(FleetPlanTest, PolicyCrossesTwentyFiveHopsWhilePlanFillsTheUplink) {
  TestFleet fleet = make_chain(26, /*first_rate_mbps=*/0.25);
  const SignedPlan plan = *sign_plan(*kOperator, make_plan(50'000), 1);
  ASSERT_TRUE(fleet.publish_plan(0, plan.chunks));
  fleet.run_for(2s);
  ASSERT_TRUE(fleet.publish_policy(0, {sign_weight(fleet.nodes[0], "acme", 5)}));
  EXPECT_TRUE(fleet.run_until_all(2s, has_weight("acme", 5)));
  EXPECT_FALSE(has_active_plan(plan)(fleet.nodes[1]));
}

TEST(FleetPlanTest, OldContactsApplyUntilAnInterruptedTransferResumesFromAnotherNeighbor) {
  TestFleet fleet(3);
  fleet.connect_nodes(0, 1);
  fleet.connect_nodes(0, 2, /*rate_mbps=*/0.25);
  const FleetPlan plans[] = {make_plan(100), make_plan(50'000, /*seed=*/2)};
  const SignedPlan old_plan = *sign_plan(*kOperator, plans[0], 1);
  const SignedPlan new_plan = *sign_plan(*kOperator, plans[1], 2);
  ASSERT_TRUE(fleet.publish_plan(0, old_plan.chunks));
  ASSERT_TRUE(fleet.run_until_all(2s, has_active_plan(old_plan)));
  ASSERT_TRUE(fleet.publish_plan(0, new_plan.chunks));
  EXPECT_EQ(fleet.publish_plan(0, old_plan.chunks).error().code, ErrorCode::Conflict);
  fleet.run_for(10s);
  fleet.disconnect_nodes(0, 2);
  fleet.run_for(1s);
  EXPECT_EQ(fleet.nodes[2].contacts, get_expected_contacts(plans[0], 2));
  const std::size_t missing_count = new_plan.chunks.size() - fleet.nodes[2].agent->get_status().plan.stored_chunk_count;
  ASSERT_LT(missing_count, new_plan.chunks.size() / 2);

  fleet.nodes[1].sent_bytes = 0;
  fleet.connect_nodes(1, 2);
  ASSERT_TRUE(fleet.run_until_all(2s, has_active_plan(new_plan)));
  EXPECT_EQ(fleet.nodes[2].contacts, get_expected_contacts(plans[1], 2));
  EXPECT_LE(fleet.nodes[1].sent_bytes, missing_count * kMaxPlanChunkBytes);
}

TEST(FleetPlanTest, UplinksShareTheTransfer) {
  constexpr NodeId kUplinkCount = 8;
  TestFleet fleet(1 + kUplinkCount);
  for (NodeId id = 1; id <= kUplinkCount; ++id) {
    fleet.connect_nodes(0, id, /*rate_mbps=*/0.25);
    fleet.connect_nodes(id, id % kUplinkCount + 1);
  }
  const SignedPlan plan = *sign_plan(*kOperator, make_plan(300'000), 1);
  ASSERT_TRUE(fleet.publish_plan(0, plan.chunks));
  const Duration single_uplink_time = plan.chunks.size() * kMaxPlanChunkBytes / 0.25_mbps;
  EXPECT_TRUE(fleet.run_until_all(single_uplink_time / 5, has_active_plan(plan)));
}

TEST(FleetPlanTest, TransferRecoversFromPowerLossBitFlipsAndDiskErrors) {
  const FleetPlan plan = make_plan(20'000);
  const SignedPlan signed_plan = *sign_plan(*kOperator, plan, 1);
  for (int fault_step = 10; fault_step < 100; fault_step += 10) {
    TestFleet fleet = make_chain(3);
    ASSERT_TRUE(fleet.publish_plan(0, signed_plan.chunks));
    fleet.run_for(fault_step * 10ms);
    fleet.restart_node(0);
    fleet.restart_node(1);
    fleet.connect_nodes(0, 1);
    fleet.run_for(300ms);
    ASSERT_TRUE(fleet.nodes[1].disk.flip_bit("state/fleet/plan-chunks.1"));
    fleet.nodes[1].disk.set_faults({.write_failure_probability = 0.3, .read_failure_probability = 0.3});
    fleet.connect_nodes(1, 2);
    fleet.run_for(20s);
    fleet.nodes[1].disk.set_faults({});
    ASSERT_TRUE(fleet.run_until_all(30s, has_active_plan(signed_plan))) << fault_step;
    for (const TestFleetNode& node : fleet.nodes) ASSERT_EQ(node.contacts, get_expected_contacts(plan, node.id));
  }
}

TEST(FleetPlanTest, FullRelayForwardsAPlanAndStoresItLater) {
  TestFleet fleet = make_chain(3);
  fleet.nodes[1].disk.set_faults({.is_full = true});
  for (const std::uint64_t version : {2, 3}) {
    const SignedPlan plan = *sign_plan(*kOperator, make_plan(10'000 * version), version);
    ASSERT_TRUE(fleet.publish_plan(0, plan.chunks));
    fleet.run_for(5s);
    EXPECT_FALSE(has_active_plan(plan)(fleet.nodes[1]));
    EXPECT_TRUE(has_active_plan(plan)(fleet.nodes[2]));
  }
  fleet.nodes[1].disk.set_faults({});
  fleet.run_for(11s);
  fleet.restart_node(1);
  fleet.run_for(1s);
  EXPECT_EQ(fleet.nodes[1].contacts, get_expected_contacts(make_plan(30'000), 1));
  EXPECT_EQ(fleet.nodes[1].agent->get_status().plan.stored_chunk_count,
            sign_plan(*kOperator, make_plan(30'000), 3)->chunks.size());
}

TEST(FleetPlanTest, PlanThatAFullNodeRefusesToPublishDoesNotSpread) {
  TestFleet fleet = make_chain(2);
  fleet.nodes[0].disk.set_faults({.is_full = true});
  const SignedPlan plan = *sign_plan(*kOperator, make_plan(1), 1);
  EXPECT_FALSE(fleet.publish_plan(0, plan.chunks));
  fleet.run_for(5s);
  EXPECT_FALSE(has_active_plan(plan)(fleet.nodes[1]));
}

/// Expected to fail. docs/known-issues.md describes this known issue.
TEST(FleetPlanTest, FullRelayForwardsAPlanThatExceedsItsBuffer) {
  TestFleet fleet = make_chain(3);
  fleet.nodes[1].disk.set_faults({.is_full = true});
  const SignedPlan plan = *sign_plan(*kOperator, make_plan(500'000), 2);
  ASSERT_GT(plan.chunks.size(), 256);
  ASSERT_TRUE(fleet.publish_plan(0, plan.chunks));
  fleet.run_for(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_active_plan(plan)(fleet.nodes[2])), "has_active_plan");
}

TEST(FleetPlanTest, InvalidPlansAreRefused) {
  FleetPlan plan = make_plan(1);
  TestFleet fleet(1);
  EXPECT_FALSE(fleet.publish_plan(0, sign_plan(*fleet.nodes[0].credentials, plan, 1)->chunks));
  EXPECT_FALSE(fleet.publish_plan(0, {sign_weight(fleet.nodes[0], "acme", 2)}));
  plan.links[0].end_ms = plan.links[0].start_ms;
  EXPECT_FALSE(sign_plan(*kOperator, plan, 1));
}

TEST(FleetAgentTest, ModifiedMessagesOfANeighborChangeNothing) {
  TestFleet fleet = make_chain(2);
  const SignedPlan plan = *sign_plan(*kOperator, make_plan(10), 1);
  fleet.nodes[0].agent->publish_plan_chunks(plan.chunks, [](const Result<>&) {});
  fleet.nodes[0].agent->publish_policy_documents({{sign_weight(fleet.nodes[0], "acme", 5)}}, [](const Result<>&) {});
  std::set<Bytes> messages;
  for (int step = 0; step < 50; ++step) {
    fleet.run_step();
    for (const TestFleetNode& node : fleet.nodes) {
      for (const auto& [time, message] : node.channels.begin()->second.messages) messages.insert(message);
    }
  }
  ASSERT_GE(messages.size(), 4);
  for (Bytes message : messages) {
    for (std::size_t bit = 0; bit < message.size() * 8; ++bit) {
      message[bit / 8] ^= 1 << bit % 8;
      fleet.nodes[1].agent->handle_message(0, message);
      fleet.nodes[1].has_input = true;
      fleet.run_step();
      message[bit / 8] ^= 1 << bit % 8;
    }
  }
  EXPECT_GT(fleet.nodes[1].agent->get_status().error_count, 1000);
  EXPECT_EQ(fleet.nodes[1].agent->get_status().policy_hash, fleet.nodes[0].agent->get_status().policy_hash);
  EXPECT_EQ(fleet.nodes[1].agent->get_status().plan.newest_plan, plan.id);
}

TEST(PlanAmendmentTest, ChangedRowsTravelAloneAndNewNodeGetsWholePlan) {
  TestFleet fleet(3);
  fleet.connect_nodes(0, 1);
  FleetPlan plan = make_plan(10'000);
  SignedPlan change = sign_plan(*kOperator, plan, /*version=*/1).value();
  std::vector<Bytes> chunks = change.chunks;
  ASSERT_TRUE(fleet.publish_plan(0, chunks));
  ASSERT_TRUE(
      fleet.run_until_all(60s, [&](const auto& node) { return node.id == 2 || has_active_plan(change)(node); }));

  const auto row = std::ranges::find(plan.links, 1U, [](const PlannedLink& link) { return link.ends[0].node_index; });
  plan.node_names.emplace_back("added");
  std::uint64_t version = 1;
  for (const std::uint32_t peer_index : {2, 30, 2}) {  // The last change restores a link that was removed.
    row->ends[1].node_index = peer_index;
    change = sign_plan_change(*kOperator, plan, ++version, chunks, kNow).value();
    chunks.insert(chunks.end(), change.chunks.begin(), change.chunks.end());
    fleet.restart_node(1);
    fleet.connect_nodes(0, 1);
    fleet.nodes[0].sent_bytes = 0;
    ASSERT_TRUE(fleet.publish_plan(0, change.chunks));
    fleet.run_for(2s);
    EXPECT_EQ(fleet.nodes[1].contacts, get_expected_contacts(plan, 1));
    EXPECT_LT(fleet.nodes[0].sent_bytes, 2000);
  }
  fleet.connect_nodes(1, 2);
  ASSERT_TRUE(fleet.run_until_all(5s, has_active_plan(change)));
  EXPECT_EQ(fleet.nodes[2].contacts, get_expected_contacts(plan, 2));
}

TEST(PlanAmendmentTest, NodeKeepsTheNewestCertificatesOfItsPeers) {
  FleetPlan plan = make_plan(20'000);
  for (const std::string& name : plan.node_names) plan.station_certificates[name] = Bytes(2048, 1);
  TestFleet fleet(2);
  fleet.connect_nodes(0, 1);
  const SignedPlan whole = sign_plan(*kOperator, plan, /*version=*/1).value();
  ASSERT_TRUE(fleet.publish_plan(0, whole.chunks));
  plan.station_certificates["node-2"] = Bytes(300, 2);
  const SignedPlan change = sign_plan_change(*kOperator, plan, /*version=*/2, whole.chunks, kNow).value();
  ASSERT_EQ(change.chunks.size(), 1);
  EXPECT_LT(change.chunks.front().size(), 1000);
  ASSERT_TRUE(fleet.publish_plan(0, change.chunks));
  ASSERT_TRUE(fleet.run_until_all(10s, has_active_plan(change)));
  fleet.nodes[1].station_certificates.clear();
  fleet.restart_node(1);
  plan.station_certificates.erase("node-1");
  EXPECT_EQ(fleet.nodes[1].station_certificates, plan.station_certificates);
}

TEST(PlanAmendmentTest, PlanIsWholeUnlessAmendmentIsSafeAndSmall) {
  const FleetPlan plan = make_plan(4000);
  std::vector<Bytes> chunks = sign_plan(*kOperator, plan, /*version=*/1).value().chunks;
  std::uint64_t version = 1;
  const auto is_whole = [&](const Credentials& signer, const FleetPlan& next, std::span<const Bytes> current) {
    const SignedPlan change = sign_plan_change(signer, next, ++version, current, kNow).value();
    return change.chunks.size() == change.id.chunk_count;
  };
  EXPECT_TRUE(is_whole(*kOtherOperator, plan, chunks));
  EXPECT_TRUE(is_whole(*kOperator, make_plan(4000, /*seed=*/2), chunks));
  EXPECT_TRUE(is_whole(*kOperator, {}, chunks));
  EXPECT_TRUE(is_whole(*kOperator, plan, std::span(chunks).first(chunks.size() - 1)));
  for (std::size_t count = 0; count < kMaxAncestorCount; ++count) {
    const SignedPlan change = sign_plan_change(*kOperator, plan, ++version, chunks, kNow).value();
    ASSERT_EQ(change.chunks.size(), 1);
    chunks.push_back(change.chunks.front());
  }
  EXPECT_TRUE(is_whole(*kOperator, plan, chunks));
}

}  // namespace
}  // namespace crossflow
