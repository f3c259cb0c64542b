// Replaces the CA of fleet agents in virtual time. Certificates, signatures and handshakes are real.
#include <gtest/gtest.h>

#include "base/crypto/openssl_objects.hpp"
#include "base/crypto/sha256.hpp"
#include "fleet/agent/stream_key_replica.hpp"
#include "fleet/authority/certificate_authority.hpp"
#include "fleet/publishing/policy_client.hpp"
#include "testbed/virtual_fleet/test_fleet.hpp"

namespace crossflow {
namespace {

constexpr NodeId kOperatorId = 900'001;
constexpr WallTime kWallTime{1'800'000'000s};
constexpr const char* kPolicyPath = "state/fleet/policy.1";

std::unique_ptr<Credentials> load(const PemCredentials& pem) { return make_credentials(pem).value(); }

bool run_handshake(const Credentials& initiator, const Credentials& responder) {
  const TimePoint now;
  const std::array sides{initiator.start_handshake(true, 256, 1, now), responder.start_handshake(false, 256, 2, now)};
  for (int flight = 0; flight < 4; ++flight) {
    while (const auto datagram = sides[flight % 2]->poll_datagram(now))
      sides[1 - flight % 2]->handle_datagram(*datagram, now);
  }
  return std::ranges::all_of(sides, [](const auto& side) { return side->get_state() == HandshakeState::Established; });
}

/// Node 0 is the ground node. Each node keeps the ca.crt of its launch.
struct AuthorityFleet : TestFleet {
  explicit AuthorityFleet(NodeId node_count) : TestFleet(node_count) {
    for (NodeId id = 0; id < node_count; ++id) install_key(id, issue_key(id));
  }

  PemCredentials issue_key(NodeId id) {
    const Role role = id == 0 || id == kOperatorId ? Role::Ground : Role::Satellite;
    PemCredentials pem =
        authority.issue_credentials({{id, role, fmt::format("node-{}", id)}, id == kOperatorId}).value();
    issued_hashes.insert(compute_sha256(load(pem)->get_certificate()));
    pem.ca_certificate = first_authority.get_certificate_pem();
    return pem;
  }

  void install_key(NodeId id, const PemCredentials& pem) {
    nodes[id].load_credentials = [pem] { return load(pem); };
    restart_node(id);
  }

  bool open_link(NodeId first, NodeId second) {
    if (nodes[first].channels.contains(second)) return true;
    if (first == second || !run_handshake(*nodes[first].credentials, *nodes[second].credentials)) return false;
    connect_nodes(first, second);
    return true;
  }

  /// Restarts the node with `policy_file` in place of its own. Without one, it has lost its state.
  void restore_node(NodeId id, const std::optional<Bytes>& policy_file) {
    restart_node(id);
    FileSystem& file_system = *nodes[id].file_system;
    std::ignore = remove_tree(file_system, "state");
    ASSERT_TRUE(create_directories(file_system, "state/fleet"));
    if (policy_file) {
      ASSERT_TRUE(replace_file(file_system, kPolicyPath, *policy_file));
    }
    restart_node(id);
  }

  const PolicyReplica& get_replica() { return nodes[0].agent->get_policy_replica(); }
  AuthoritySigner get_signer() const { return std::bind_front(&CertificateAuthority::sign_change, authority); }
  std::uint32_t get_index() const { return authority.get_chain().current_index; }

  Result<> set_weight(const Credentials& signer, const std::string& tenant, double weight, NodeId id = 0) {
    const TenantSetting setting{{tenant, "", SettingField::Weight}, weight};
    return publish_policy(id, {nodes[id].agent->get_policy_replica().sign_setting(signer, setting, id, kWallTime)});
  }

  /// As the commands do, it signs the settings again that `documents` remove.
  Result<> publish_removal(const Credentials& signer, std::vector<Bytes> documents) {
    PolicyReplica replica = get_replica();
    RETURN_IF_ERROR(keep_removed_settings(signer, {{"node_id", 0}}, replica, documents));
    return publish_policy(0, documents);
  }

  Result<> revoke_key(NodeId id) {
    const auto signer = authority.issue_revocation_signer().value();
    return publish_removal(*signer, {sign_revocation(*signer, {.id = id, .name = "revoked"})});
  }

  Result<> stage_successor() {
    next_key = authority.create_successor();
    return publish_policy(0, {sign_staging(get_signer(), get_index() + 1, parse_certificates_pem(next_key)->front())});
  }

  Result<> switch_to_successor() {
    AuthorityChain chain = *nodes[0].credentials->get_authorities();
    ++chain.current_index;
    authority =
        CertificateAuthority::parse(
            first_authority.get_certificate_pem() + chain.format_additions(first_authority.get_chain()), next_key)
            .value();
    return publish_policy(0, {sign_switch(get_signer(), get_index())});
  }

  Result<> retire_predecessors() {
    const auto signer = authority.issue_revocation_signer().value();
    std::vector<Bytes> documents;
    for (const auto& [id, name] : get_replica().get_revocations())
      documents.push_back(sign_revocation(*signer, {.id = id, .name = name}, 0, /*nonce=*/get_index()));
    std::ranges::move(sign_retirement(get_signer(), get_index(), issued_hashes), std::back_inserter(documents));
    return publish_removal(*signer, documents);
  }

  Result<> replace_authority() {
    RETURN_IF_ERROR(stage_successor());
    RETURN_IF_ERROR(switch_to_successor());
    return retire_predecessors();
  }

  bool wait_for_convergence() {
    return run_until_all(60s, [&](const TestFleetNode& node) {
      const FleetStatus status = node.agent->get_status();
      return status.policy_hash == get_replica().get_hash() &&
             status.authority == nodes[0].agent->get_status().authority;
    });
  }

  std::unique_ptr<Credentials> forge_key(const CertificateSubject& subject) const {
    return load(first_authority.issue_credentials(subject).value());
  }

  const CertificateAuthority first_authority = CertificateAuthority::create();
  CertificateAuthority authority = first_authority;
  std::string next_key;
  std::set<Digest> issued_hashes;
};

class AuthorityTrialTest : public testing::TestWithParam<int> {};

// The seed determines the faults. Keys and signatures are random.
TEST_P(AuthorityTrialTest, TwoReplacementsDuringCrashesRestoresAndPartitionsStrandNoNode) {
  constexpr NodeId kNodeCount = 10;
  constexpr NodeId kAbsentId = kNodeCount - 1;  // It has no link until the end.
  constexpr NodeId kRevokedId = 500;
  Random random(GetParam());
  AuthorityFleet fleet(kNodeCount);
  for (int index = 0; index < 250; ++index)
    fleet.issued_hashes.insert(compute_sha256(as_byte_view(std::to_string(index))));
  const auto first_operator = load(fleet.issue_key(kOperatorId));
  const auto revoked_node = load(fleet.issue_key(kRevokedId));
  const auto revoked_operator = fleet.forge_key({{kOperatorId + 1, Role::Ground, "second"}, /*is_operator=*/true});
  const SignedPlan plan = sign_plan(*first_operator, make_plan(2000), /*version=*/5).value();
  const auto draw_satellite = [&] { return static_cast<NodeId>(1 + random.draw_below(kAbsentId - 1)); };
  const auto rotate_key = [&] {
    const NodeId id = draw_satellite();
    fleet.install_key(id, fleet.issue_key(id));
    return Result<>();
  };
  const std::vector<std::function<Result<>()>> steps{
      [&] { return fleet.publish_plan(0, plan.chunks); },
      [&] { return fleet.set_weight(*first_operator, "acme", 2); },
      [&] { return fleet.set_weight(*revoked_operator, "kept", 3); },
      [&] { return fleet.revoke_key(kOperatorId + 1); },
      [&] { return fleet.stage_successor(); },
      [&] { return fleet.revoke_key(kRevokedId); },
      [&] { return fleet.switch_to_successor(); },
      rotate_key,
      [&] { return fleet.set_weight(*load(fleet.issue_key(kOperatorId)), "new", 4); },
      [&] { return fleet.retire_predecessors(); },
      [&] { return fleet.stage_successor(); },
      [&] { return fleet.switch_to_successor(); },
      rotate_key,
      [&] { return fleet.retire_predecessors(); }};
  std::map<NodeId, Bytes> backups;
  for (const auto& step : steps) {
    const Result<> result = step();
    ASSERT_TRUE(result) << result.error().message;
    for (int count = 0; count < 12; ++count) {
      const NodeId id = draw_satellite();
      const auto peer = static_cast<NodeId>(random.draw_below(kAbsentId));
      switch (random.draw_below(10)) {
        case 0:
          fleet.restart_node(peer);
          break;
        case 1:
          fleet.restore_node(id, backups.contains(id) ? std::optional(backups[id]) : std::nullopt);
          break;
        case 2:
          if (const auto file = read_whole_file(*fleet.nodes[id].file_system, kPolicyPath)) backups.emplace(id, *file);
          break;
        case 3:
          if (fleet.nodes[id].channels.contains(peer)) fleet.disconnect_nodes(id, peer);
          break;
        default:
          ASSERT_EQ(fleet.open_link(id, peer), id != peer) << "nodes " << id << " and " << peer;
      }
      fleet.run_for(random.draw_below(8) * 10ms);
    }
  }

  fleet.install_key(kAbsentId - 1, fleet.issue_key(kAbsentId - 1));  // The absent node's only neighbor.
  for (NodeId id = 1; id < kNodeCount; ++id) ASSERT_TRUE(fleet.open_link(id, id - 1)) << id;
  ASSERT_TRUE(fleet.wait_for_convergence());
  ASSERT_TRUE(fleet.run_until_all(60s, has_active_plan(plan)));
  fleet.run_for(1s);
  const auto forged_node = fleet.forge_key({{1, Role::Satellite, "node-1"}});
  for (TestFleetNode& node : fleet.nodes) {
    SCOPED_TRACE(node.id);
    EXPECT_TRUE(node.retired_peer_ids.empty());
    fleet.restart_node(node.id);
    EXPECT_EQ(node.agent->get_status().authority.step, AuthorityStep::Retired);
    EXPECT_EQ(node.credentials->get_authorities()->retired_count, 2);
    for (const auto& [tenant, weight] : {std::pair("acme", 2), std::pair("kept", 3), std::pair("new", 4)})
      EXPECT_EQ(node.policy->at(tenant).fleet_terms.weight, weight);
    EXPECT_FALSE(run_handshake(*forged_node, *node.credentials));
    EXPECT_FALSE(run_handshake(*node.credentials, *revoked_node));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AuthorityTrialTest, testing::Range(0, 12));

TEST(AuthorityTest, RetirementEndsWhatAStolenKeyHasSigned) {
  AuthorityFleet fleet(3);
  const auto signer = load(fleet.issue_key(kOperatorId));
  fleet.install_key(2, fleet.first_authority.issue_credentials({{2, Role::Satellite, "node-2"}}).value());
  ASSERT_TRUE(fleet.open_link(0, 1) && fleet.open_link(1, 2));
  const auto thief = fleet.forge_key({signer->get_identity(), /*is_operator=*/true});
  const SignedPlan forged_plan = sign_plan(*thief, make_plan(10), kMaxDocumentVersion).value();
  ASSERT_TRUE(fleet.publish_plan(2, forged_plan.chunks));
  ASSERT_TRUE(fleet.run_until_all(10s, has_active_plan(forged_plan)));

  ASSERT_TRUE(fleet.replace_authority());
  ASSERT_TRUE(fleet.wait_for_convergence());
  EXPECT_EQ(fleet.nodes[1].retired_peer_ids, std::set<NodeId>{2});
  EXPECT_FALSE(fleet.set_weight(*thief, "acme", 9, /*id=*/1));
  const auto revoker = fleet.first_authority.issue_revocation_signer().value();
  EXPECT_FALSE(fleet.publish_policy(1, {sign_revocation(*revoker, {.id = 0, .name = "node-0"})}));
  const SignedPlan plan = sign_plan(*signer, make_plan(20), /*version=*/5).value();
  ASSERT_TRUE(fleet.publish_plan(0, plan.chunks));
  EXPECT_TRUE(fleet.run_until_all(10s, has_active_plan(plan)));
}

TEST(AuthorityTest, RetirementRemovesForgedSettingsAndStreamKeysFromAPartition) {
  AuthorityFleet fleet(3);
  fleet.install_key(2, fleet.first_authority.issue_credentials({{2, Role::Ground, "node-2"}}).value());
  ASSERT_TRUE(fleet.open_link(1, 2));
  const auto thief = fleet.forge_key({{kOperatorId, Role::Ground, "operator"}, /*is_operator=*/true});
  ASSERT_TRUE(fleet.set_weight(*thief, "acme", 9, /*id=*/1));
  for (const std::uint8_t byte : {1, 2})  // Its version exceeds that of the ground node's keys.
    fleet.nodes[2].agent->get_stream_key_replica().publish_keys({.daily_key = {{byte}}}, kWallTime);
  fleet.nodes[2].has_input = true;
  const StreamKeyReplica& keys = fleet.nodes[1].agent->get_stream_key_replica();
  ASSERT_TRUE(fleet.run_until([&] { return keys.is_valid(); }));
  fleet.disconnect_nodes(1, 2);

  const AnnouncedKeys expected_keys{.daily_key = {{3}}};
  fleet.nodes[0].agent->get_stream_key_replica().publish_keys(expected_keys, kWallTime);
  ASSERT_TRUE(fleet.replace_authority());
  ASSERT_TRUE(fleet.open_link(0, 1));
  fleet.run_for(2s);
  EXPECT_EQ(fleet.nodes[1].agent->get_status().policy_hash, fleet.get_replica().get_hash());
  EXPECT_EQ(fleet.nodes[1].policy->at("acme").fleet_terms.weight, 1);
  EXPECT_EQ(keys.get_keys(), expected_keys);
}

TEST(AuthorityTest, OldKeyCannotReplaceAStagedSuccessorOrTakeItsSteps) {
  AuthorityFleet fleet(1);
  ASSERT_TRUE(fleet.stage_successor());
  const AuthorityStatus staged = fleet.nodes[0].agent->get_status().authority;
  const Bytes other = parse_certificates_pem(fleet.authority.create_successor())->front();
  for (const Bytes& document : {sign_staging(fleet.get_signer(), 1, other), sign_staging(fleet.get_signer(), 2, other),
                                sign_switch(fleet.get_signer(), 0), sign_switch(fleet.get_signer(), 1),
                                sign_retirement(fleet.get_signer(), 1, {Digest()}).front()})
    EXPECT_FALSE(fleet.publish_policy(0, {document}));
  EXPECT_EQ(fleet.nodes[0].agent->get_status().authority, staged);
}

TEST(AuthorityTest, ReplacementEndsOnlyTheSessionsOfAnotherSuccessor) {
  AuthorityFleet fleet(3);
  const std::string forged_key = fleet.first_authority.create_successor();
  const AuthorityChain& first_chain = fleet.first_authority.get_chain();
  const AuthorityChain forged_chain{{first_chain.certificates[0], parse_certificates_pem(forged_key)->front()}, 1};
  const auto thief = CertificateAuthority::parse(
      fleet.first_authority.get_certificate_pem() + forged_chain.format_additions(first_chain), forged_key);
  ASSERT_TRUE(run_handshake(*load(thief->issue_credentials({{7, Role::Satellite, "rogue"}}).value()),
                            *fleet.nodes[0].credentials));
  ASSERT_TRUE(fleet.replace_authority());
  EXPECT_EQ(fleet.nodes[0].retired_peer_ids, std::set<NodeId>{7});

  ASSERT_TRUE(fleet.replace_authority());
  fleet.install_key(2, fleet.issue_key(2));
  ASSERT_TRUE(fleet.open_link(1, 2) && fleet.open_link(0, 1));
  ASSERT_TRUE(fleet.wait_for_convergence());
  EXPECT_TRUE(fleet.nodes[1].retired_peer_ids.empty());
}

TEST(AuthorityTest, CertificateOfALaterCaIsNotRetired) {
  AuthorityFleet fleet(2);
  ASSERT_TRUE(fleet.replace_authority() && fleet.open_link(0, 1) && fleet.wait_for_convergence());
  fleet.disconnect_nodes(0, 1);
  ASSERT_TRUE(fleet.replace_authority());
  EXPECT_FALSE(fleet.nodes[1].credentials->is_retired(load(fleet.issue_key(7))->get_certificate()));
  EXPECT_TRUE(fleet.nodes[1].credentials->is_retired(fleet.forge_key({{8, Role::Ground, "rogue"}})->get_certificate()));
}

TEST(AuthorityTest, RetirementUndoesNoConcurrentRevocation) {
  AuthorityFleet fleet(1);
  ASSERT_TRUE(fleet.stage_successor() && fleet.switch_to_successor());
  const std::vector<Bytes> retirement = sign_retirement(fleet.get_signer(), 1, fleet.issued_hashes);
  const auto revoker = fleet.first_authority.issue_revocation_signer().value();
  ASSERT_TRUE(fleet.publish_policy(0, {sign_revocation(*revoker, {.id = 7, .name = "stolen"})}));
  EXPECT_FALSE(fleet.publish_policy(0, retirement));
  ASSERT_TRUE(fleet.retire_predecessors());
  fleet.restart_node(0);
  EXPECT_TRUE(fleet.nodes[0].credentials->is_revoked(7));
}

TEST(AuthorityTest, NodeCertificateIsNoSuccessor) {
  AuthorityFleet fleet(1);
  EXPECT_FALSE(
      fleet.publish_policy(0, {sign_staging(fleet.get_signer(), 1, fleet.nodes[0].credentials->get_certificate())}));
}

TEST(AuthorityTest, RetirementWaitsForTheWholeListAndALaterListAddsToIt) {
  AuthorityFleet fleet(1);
  const auto omitted = fleet.forge_key({{7, Role::Satellite, "omitted"}});
  for (int index = 0; index < 250; ++index)
    fleet.issued_hashes.insert(compute_sha256(as_byte_view(std::to_string(index))));
  ASSERT_TRUE(fleet.stage_successor() && fleet.switch_to_successor());
  for (const Bytes& part : sign_retirement(fleet.get_signer(), 1, fleet.issued_hashes)) {
    EXPECT_TRUE(run_handshake(*omitted, *fleet.nodes[0].credentials));
    ASSERT_TRUE(fleet.publish_policy(0, {part}));
  }
  EXPECT_FALSE(run_handshake(*omitted, *fleet.nodes[0].credentials));
  ASSERT_TRUE(
      fleet.publish_policy(0, sign_retirement(fleet.get_signer(), 1, {compute_sha256(omitted->get_certificate())})));
  EXPECT_TRUE(run_handshake(*omitted, *fleet.nodes[0].credentials));
}

TEST(AuthorityTest, LongestChainFitsTheSmallestHandshakeDatagrams) {
  AuthorityFleet fleet(2);
  for (std::size_t count = 1; count < kMaxAuthorityCount; ++count) ASSERT_TRUE(fleet.replace_authority());
  EXPECT_FALSE(fleet.stage_successor());
  fleet.install_key(0, fleet.issue_key(0));
  EXPECT_TRUE(run_handshake(*fleet.nodes[0].credentials, *fleet.nodes[1].credentials));
  ASSERT_TRUE(fleet.open_link(1, 0));
  EXPECT_TRUE(fleet.wait_for_convergence());
}

}  // namespace
}  // namespace crossflow
