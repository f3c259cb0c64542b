#include "fleet/agent/stream_key_replica.hpp"

#include <gtest/gtest.h>

#include "fleet/channel/fleet_messages.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"

namespace crossflow {
namespace {

constexpr WallTime kNow(1'800'000'000s);
const AnnouncedKeys kKeys{{{1}}, kNow, {{2}}};

fleet::StreamKeyUpdate make_update(const NodeIdentity& signer, std::uint64_t count, std::uint8_t key_byte) {
  const std::unique_ptr<Credentials> credentials = make_simulated_credentials(signer);
  fleet::StreamKeys body;
  body.set_version(count << 32);
  body.set_daily_key(to_field(Digest{key_byte}));
  body.set_reserve_key(to_field(Digest{key_byte}));
  fleet::StreamKeyUpdate update;
  update.set_version(body.version());
  fleet::SignedDocument& document = *update.mutable_document();
  document.set_body(body.SerializeAsString());
  document.set_signature(to_field(credentials->sign(SignaturePurpose::StreamKeys, as_byte_view(document.body()))));
  document.set_certificate(to_field(credentials->get_certificate()));
  return update;
}

/// One node with one neighbor. Its jobs run at the end of each poll.
struct StreamKeyReplicaTest : testing::Test, Executor, FleetTransport {
  void submit_job(std::unique_ptr<Job> job) override { jobs.push_back(std::move(job)); }
  bool send_fleet_message(PortIndex /*port*/, Bytes /*message*/, TimePoint /*now*/) override { return true; }
  [[nodiscard]] std::size_t get_queued_fleet_bytes(PortIndex /*port*/) const override { return 0; }
  [[nodiscard]] std::optional<OperationsLink> get_operations_link(PortIndex /*port*/) const override { return {}; }

  void start_node(Role role, std::uint64_t authority_id = 0) {
    credentials = make_simulated_credentials({1, role, "node"}, {.authority_id = authority_id});
    replica.emplace("state/stream-keys", *credentials, *file_system, *this, *this, errors, ++start_count);
    replica->handle_session_change(0, /*is_up=*/true);
  }

  void poll_node() {
    replica->poll({});
    for (const auto& job : std::exchange(jobs, {})) {
      job->run();
      job->complete({});
    }
  }

  const NodeIdentity ground{2, Role::Ground, "ground"};
  const std::unique_ptr<FileSystem> file_system = SimulatedDisk(1).mount_file_system();
  std::vector<std::unique_ptr<Job>> jobs;
  FleetErrors errors;
  std::uint64_t start_count = 0;
  std::unique_ptr<Credentials> credentials;
  std::optional<StreamKeyReplica> replica;
};

TEST_F(StreamKeyReplicaTest, StationCanNeitherSignKeysNorReplayOlderOnes) {
  start_node(Role::Satellite);
  EXPECT_FALSE(replica->handle_update(0, make_update({3, Role::Station, "station"}, 9, 9)));
  EXPECT_FALSE(replica->get_keys());
  ASSERT_TRUE(replica->handle_update(0, make_update(ground, 2, 2)));
  fleet::StreamKeyUpdate replay = make_update(ground, 1, 1);
  replay.set_version(UINT64_MAX);
  std::ignore = replica->handle_update(0, replay);
  EXPECT_EQ(replica->get_keys().value().daily_key[0], 2);
}

TEST_F(StreamKeyReplicaTest, AnnouncementInAReplyNeedsAGroundNodesSignatureAndAHigherVersion) {
  start_node(Role::Satellite);
  replica->handle_announcement(make_update(ground, 2, 2).document().SerializeAsString());
  replica->handle_announcement(make_update({3, Role::Station, "station"}, 9, 9).document().SerializeAsString());
  replica->handle_announcement(make_update(ground, 1, 1).document().SerializeAsString());
  replica->handle_announcement("malformed");
  EXPECT_EQ(replica->get_keys().value().daily_key[0], 2);
}

TEST_F(StreamKeyReplicaTest, EphemeralKeySurvivesARestartAndChangesWithTheKeys) {
  start_node(Role::Satellite);
  std::set<StreamPrivateKey> ephemeral_keys;
  for (const std::uint8_t count : {0, 1, 2}) {
    ASSERT_TRUE(replica->handle_update(0, make_update(ground, count, count)));
    poll_node();
    const StreamPrivateKey key = replica->get_ephemeral_key();
    start_node(Role::Satellite);
    EXPECT_EQ(replica->get_ephemeral_key(), key);
    EXPECT_TRUE(ephemeral_keys.insert(key).second);
  }
}

TEST_F(StreamKeyReplicaTest, KeysOfAnotherCaServeUntilAnyOthersArrive) {
  start_node(Role::Satellite);
  ASSERT_TRUE(replica->handle_update(0, make_update(ground, 9, 9)));
  poll_node();
  start_node(Role::Satellite, /*authority_id=*/1);
  EXPECT_TRUE(replica->get_keys());
  EXPECT_FALSE(replica->is_valid());
}

TEST_F(StreamKeyReplicaTest, NoVersionOfAStolenKeyBlocksTheRotationAfterItsRevocation) {
  start_node(Role::Ground);
  ASSERT_TRUE(replica->handle_update(0, make_update(ground, UINT32_MAX - 1, 9)));
  replica->publish_keys(kKeys, kNow);
  credentials->add_revoked(ground.id);
  poll_node();
  for (std::uint8_t day = 1; day < 4; ++day) {
    const AnnouncedKeys keys{{{day}}, kNow + day * 24h, kKeys.reserve_key};
    replica->publish_keys(keys, kNow);
    EXPECT_EQ(replica->get_keys(), keys);
  }
}

}  // namespace
}  // namespace crossflow
