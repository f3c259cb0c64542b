#include "node/ground/stream_key_store.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/crypto/credentials.hpp"
#include "base/wire/protobuf_bytes.hpp"
#include "testbed/simulated_catalog/simulated_catalog.hpp"
#include "testbed/simulated_credentials/simulated_credentials.hpp"
#include "transfer/format/stream_envelope.hpp"

namespace crossflow {
namespace {

constexpr Duration kDay = 24h;
constexpr const char* kFilePath = "state/stream-keys/private-keys.1";

struct StreamKeyStoreTest : testing::Test {
  struct Ground {
    std::unique_ptr<Credentials> credentials;
    std::unique_ptr<FileSystem> file_system = SimulatedDisk(1).mount_file_system();
    std::unique_ptr<StreamKeyStore> store;
    bool is_running = true;

    [[nodiscard]] bool has_key(const StreamPublicKey& key) const { return store->get_private_keys().contains(key); }
    [[nodiscard]] AnnouncedKeys get_announced_keys() const { return store->find_announced_keys().value(); }
  };

  StreamKeyStoreTest() {
    EXPECT_TRUE(catalog.get_database().run_schema_script("CREATE TABLE documents (name TEXT PRIMARY KEY, body BYTEA)"));
  }

  Ground& add_ground(const SimulatedCredentialOptions& options = {}) {
    const auto id = static_cast<NodeId>(grounds.size() + 1);
    Ground& ground = grounds.emplace_back(Ground{make_simulated_credentials({id, Role::Ground, "ground"}, options)});
    restart_ground(ground);
    return ground;
  }

  void restart_ground(Ground& ground, SimulatedCatalog::TransactionHook hook = {}) {
    ground.store = std::make_unique<StreamKeyStore>(catalog.connect(std::move(hook)), *ground.file_system,
                                                    "state/stream-keys", *ground.credentials, kDay, random());
  }

  void refresh_ground(Ground& ground) {
    std::ignore = ground.store->refresh_keys(now, WallTime(now.time_since_epoch()));
    if (const auto state = ground.store->take_changed_state()) {
      EXPECT_TRUE(ground.store->save_file(*state));
    }
    rows.push_back(read_row());
  }

  /// Three rounds let a node join, receive its keys and confirm them.
  void refresh_after(Duration delay, int round_count = 3) {
    now += delay;
    for (int round = 0; round < round_count; ++round) {
      for (Ground& ground : grounds) {
        if (ground.is_running) refresh_ground(ground);
      }
    }
  }

  Bytes read_row() {
    const auto result = catalog.get_database().read_rows({"SELECT body FROM documents"}).value();
    return result.empty() ? Bytes() : result[0][0].get_bytes();
  }

  void write_row(const Bytes& row) {
    EXPECT_TRUE(catalog.get_database().run_write({{"UPDATE documents SET body = $1", {row}}}));
  }

  /// Returns how many envelopes in all past rows, which stand for backups, the wrapping key on a node's disk opens.
  std::size_t count_openable_copies(Ground& ground) {
    Bytes file = read_whole_file(*ground.file_system, kFilePath).value();
    file.resize(file.size() - sizeof(Digest));
    const StreamPrivateKey key{
        to_digest(as_byte_view(parse_protobuf<key_ring::State>(file).value().wrapping_key())).value()};
    StreamOpener opener;
    opener.set_private_keys({{derive_public_key(key), key}});
    std::size_t count = 0;
    for (const Bytes& row : rows) {
      const auto message = parse_protobuf<key_ring::Signed>(ByteView(row).subspan(sizeof(Digest))).value();
      const auto ring = parse_protobuf<key_ring::Ring>(as_byte_view(message.body())).value();
      for (const key_ring::Member& member : ring.members()) {
        for (const auto& copy : member.copies()) count += opener.open_envelope(as_byte_view(copy.envelope())) ? 1 : 0;
      }
    }
    return count;
  }

  SimulatedCatalog catalog;
  Random random{1};
  TimePoint now{1000 * kDay};
  std::deque<Ground> grounds;
  std::vector<Bytes> rows;
};

TEST_F(StreamKeyStoreTest, AddedNodeGetsAllKeysAndNoBackupOfTheCatalogRevealsOne) {
  Ground& first = add_ground();
  refresh_after(0s);
  const StreamPrivateKeys keys = first.store->get_private_keys();
  Ground& second = add_ground();
  refresh_after(1h, /*round_count=*/1);
  EXPECT_FALSE(second.store->find_announced_keys());
  refresh_ground(first);
  EXPECT_EQ(count_openable_copies(second), keys.size());
  refresh_ground(second);
  EXPECT_EQ(second.store->get_private_keys(), keys);
  EXPECT_EQ(count_openable_copies(second), 0);
  for (const Bytes& row : rows) {
    for (const auto& [public_key, private_key] : keys) EXPECT_TRUE(std::ranges::search(row, private_key).empty());
  }
}

TEST_F(StreamKeyStoreTest, DailyKeyExistsForThreeDaysAndReserveKeyWorksForFortyAfterItsLastAnnouncement) {
  Ground& first = add_ground();
  Ground& second = add_ground();
  std::vector<AnnouncedKeys> announced;
  for (std::size_t day = 0; day <= 80; ++day) {
    refresh_after(day == 0 ? 0s : kDay);
    const AnnouncedKeys keys = announced.emplace_back(first.get_announced_keys());
    ASSERT_EQ(second.store->get_private_keys(), first.store->get_private_keys());
    EXPECT_LE(first.store->get_private_keys().size(), 6);
    EXPECT_EQ(keys.daily_expiry, WallTime(now.time_since_epoch()) + 36h);
    EXPECT_EQ(first.has_key(announced[0].reserve_key), day < 80);
    EXPECT_EQ(keys.reserve_key == announced[0].reserve_key, day < 40);
    restart_ground(second);
    for (std::size_t age = 0; age <= day; ++age) EXPECT_EQ(second.has_key(announced[day - age].daily_key), age < 2);
  }
}

TEST_F(StreamKeyStoreTest, LostDamagedRestoredOrForeignRowLosesNoKey) {
  Ground& ground = add_ground();
  refresh_after(0s);
  const Bytes old_row = read_row();
  refresh_after(kDay);
  const StreamPrivateKeys keys = ground.store->get_private_keys();
  Bytes damaged_row = read_row();
  damaged_row[100] ^= 1;
  write_row({});
  Ground& foreign = add_ground({.authority_id = 1});
  for (int day = 0; day < 20; ++day)
    ASSERT_TRUE(foreign.store->refresh_keys(now + day * kDay, WallTime(now.time_since_epoch()) + day * kDay));
  foreign.is_running = false;
  for (const Bytes& row : {read_row(), Bytes(), damaged_row, old_row}) {
    write_row(row);
    restart_ground(ground);
    refresh_after(1s);
    EXPECT_EQ(ground.store->get_private_keys(), keys);
    EXPECT_NE(read_row(), row);
  }
}

TEST_F(StreamKeyStoreTest, KeysOfAnAbsentNodeAreReplacedAfterTheTimeoutAndStillDecryptWhenItReturns) {
  Ground& first = add_ground();
  refresh_after(0s);
  const AnnouncedKeys old_keys = first.get_announced_keys();
  first.is_running = false;
  Ground& second = add_ground();
  refresh_after(1h);
  refresh_after(StreamKeyStore::kCopyTimeout - 1ms);
  EXPECT_FALSE(second.store->find_announced_keys());
  refresh_after(1ms);
  EXPECT_NE(second.get_announced_keys(), old_keys);
  first.is_running = true;
  refresh_after(1s);
  EXPECT_EQ(first.get_announced_keys(), second.get_announced_keys());
  EXPECT_TRUE(second.has_key(old_keys.reserve_key));
}

TEST_F(StreamKeyStoreTest, OnlyNodeReplacesItsLostKeysAtOnce) {
  Ground& ground = add_ground();
  refresh_after(0s);
  const AnnouncedKeys old_keys = ground.get_announced_keys();
  ASSERT_TRUE(replace_file(*ground.file_system, kFilePath, Bytes(100)));
  restart_ground(ground);
  refresh_after(0s, /*round_count=*/1);
  EXPECT_NE(ground.get_announced_keys(), old_keys);
}

TEST_F(StreamKeyStoreTest, RevokedNodeHasNoKeyThatIsAnnouncedLater) {
  Ground& first = add_ground();
  Ground& second = add_ground();
  Ground& revoked = add_ground();
  refresh_after(0s);
  const AnnouncedKeys old_keys = revoked.get_announced_keys();
  for (Ground* ground : {&first, &second}) ground->credentials->add_revoked(revoked.credentials->get_identity().id);
  revoked.is_running = false;
  refresh_after(1s);
  EXPECT_EQ(first.store->get_private_keys().size(), 8);
  EXPECT_TRUE(first.has_key(old_keys.daily_key));
  for (int day = 0; day < 3; ++day) {
    refresh_ground(revoked);  // It still has access to the catalog.
    refresh_after(day == 0 ? 1s : kDay);
    const AnnouncedKeys keys = first.get_announced_keys();
    EXPECT_EQ(second.get_announced_keys(), keys);
    refresh_ground(revoked);
    EXPECT_FALSE(revoked.has_key(keys.daily_key) || revoked.has_key(keys.reserve_key));
  }
}

TEST_F(StreamKeyStoreTest, DiskOfARetiredNodeOpensNoKeyAfterTwoDays) {
  add_ground();
  Ground& retired = add_ground();
  refresh_after(0s);
  retired.is_running = false;
  for (int day = 0; day < 3; ++day) refresh_after(kDay);
  EXPECT_GT(count_openable_copies(retired), 0);
  rows = {read_row()};
  EXPECT_EQ(count_openable_copies(retired), 0);
}

TEST_F(StreamKeyStoreTest, WriteWhoseReplyIsLostKeepsItsKeys) {
  Ground& ground = add_ground();
  catalog.set_faults({.reply_loss_probability = 1});
  refresh_after(0s);
  EXPECT_EQ(ground.store->get_private_keys().size(), 4);
  EXPECT_TRUE(ground.store->find_announced_keys());
}

TEST_F(StreamKeyStoreTest, ConcurrentRotationsYieldOne) {
  Ground& first = add_ground();
  Ground& second = add_ground();
  refresh_after(0s);
  const AnnouncedKeys old_keys = first.get_announced_keys();
  restart_ground(first, [&](std::string_view operation) {
    if (operation == "write") refresh_ground(second);
    return Result<>();
  });
  refresh_after(kDay);
  EXPECT_EQ(first.store->get_private_keys(), second.store->get_private_keys());
  EXPECT_EQ(first.store->get_private_keys().size(), 5);
  EXPECT_TRUE(first.has_key(old_keys.daily_key));
}

TEST_F(StreamKeyStoreTest, SlowClockCausesOneRotationInHalfAPeriodWhateverTheNodeCount) {
  for (int index = 0; index < 4; ++index) add_ground();
  Ground& slow = add_ground();
  refresh_after(0s);
  slow.is_running = false;
  const AnnouncedKeys old_keys = slow.get_announced_keys();
  for (int hour = 0; hour < 12; ++hour, now += 1h) {
    for (Ground& ground : grounds) {
      ASSERT_TRUE(slow.store->refresh_keys(now, WallTime()));
      if (ground.is_running) refresh_ground(ground);
    }
  }
  EXPECT_TRUE(grounds[0].has_key(old_keys.daily_key));
  EXPECT_TRUE(grounds[0].has_key(old_keys.reserve_key));
}

TEST_F(StreamKeyStoreTest, FastClockRotatesOnlyOnceInHalfAPeriod) {
  Ground& ground = add_ground();
  Ground& fast = add_ground();
  refresh_after(0s);
  const AnnouncedKeys old_keys = ground.get_announced_keys();
  for (int hour = 0; hour < 12; ++hour, now += 1h) {
    ASSERT_TRUE(fast.store->refresh_keys(now, WallTime(now.time_since_epoch()) + 365 * kDay));
    refresh_ground(ground);
  }
  EXPECT_TRUE(ground.has_key(old_keys.daily_key) && ground.has_key(old_keys.reserve_key));
  EXPECT_LT(ground.get_announced_keys().daily_expiry, WallTime(now.time_since_epoch()) + 36h);
}

}  // namespace
}  // namespace crossflow
