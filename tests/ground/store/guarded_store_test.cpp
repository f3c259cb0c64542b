#include "ground/ledger/rollback_detection/guarded_store.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/crypto/sha256.hpp"
#include "ground/ledger/release_protocol/product_cancellation.hpp"
#include "ground/ledger/store_backends/open_store.hpp"
#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

constexpr WallTime kNow{1'800'000'000s};

/// A ground node's store, with the fleet's memory in `known`.
class TestNode {
 public:
  TestNode(SimulatedDisk& disk, KnownStores& known, std::uint64_t seed, NodeId id = 1, StorePosition position = {})
      : file_system(disk.mount_file_system()),
        store(make_directory_location(*file_system, "store"), position, {.seed = seed}, id),
        known_(known) {
    store.set_known_stores(known_, /*is_urgent=*/true, kNow);
  }

  /// Returns whether a receipt may be signed.
  bool release_file(const std::string& file_id) {
    const ByteView content[] = {as_byte_view("0123456789")};
    const WholeFile file{
        {{"tenant", file_id}}, {.name = "name", .size = 10, .sha256 = compute_sha256(content[0])}, content};
    const bool is_released = store.release_files({&file, 1})[0].has_value();
    merge_known_stores(known_, store.get_announcement());
    return is_released;
  }

  /// Returns the fault, or an empty string.
  std::string check_store() {
    store.set_known_stores(known_, /*is_urgent=*/false, kNow);
    const Result<> result = store.check_store();
    return result ? "" : result.error().message;
  }

  std::unique_ptr<SimulatedFileSystem> file_system;
  GuardedStore store;

 private:
  KnownStores& known_;
};

class GuardedStoreTest : public testing::Test {
 protected:
  static bool has_path(SimulatedDisk& disk, const std::string& path) { return *disk.mount_observer()->has_path(path); }
  void remove_path(const std::string& path) { ASSERT_TRUE(remove_tree(*disk_.mount_observer(), path)); }

  SimulatedDisk disk_{1};
  KnownStores known_;
  TestNode node_{disk_, known_, 1};
};

TEST_F(GuardedStoreTest, RefusesEmptyLocationUntilItIsAdopted) {
  ASSERT_TRUE(node_.release_file("first"));
  SimulatedDisk empty_disk(2);
  TestNode other(empty_disk, known_, 2, 2);
  EXPECT_FALSE(other.release_file("first"));
  EXPECT_THAT(other.check_store(), HasSubstr("holds no delivery store"));
  EXPECT_FALSE(other.store.adopt_store(/*may_create=*/false));
  EXPECT_FALSE(has_path(empty_disk, "store"));

  KnownStores stale_known = known_;
  EXPECT_EQ(other.store.adopt_store(/*may_create=*/true), true);
  EXPECT_TRUE(other.release_file("second"));
  EXPECT_THAT(node_.check_store(), HasSubstr("is not the store"));
  EXPECT_FALSE(node_.release_file("third"));
  EXPECT_TRUE(TestNode(empty_disk, stale_known, 3, 3).release_file("third"));
}

TEST_F(GuardedStoreTest, ConcurrentAdoptionsLeaveAUsableStore) {
  ASSERT_TRUE(node_.release_file("first"));
  const SimulatedDisk backup = disk_.take_snapshot();
  ASSERT_TRUE(node_.release_file("second"));
  for (int interleaving_index = 0;; ++interleaving_index) {
    SCOPED_TRACE(interleaving_index);
    SimulatedDisk disk = backup.take_snapshot();
    KnownStores known = known_;
    TestNode first(disk, known, 2, 1);
    TestNode second(disk, known, 3, 2);
    int operation_count = 0;
    first.file_system->set_operation_hook([&](std::string_view /*operation*/, const std::string& /*path*/) -> Result<> {
      if (operation_count++ != interleaving_index) return {};
      EXPECT_TRUE(second.store.adopt_store(/*may_create=*/false));
      EXPECT_TRUE(second.release_file("third"));
      return {};
    });
    EXPECT_TRUE(first.store.adopt_store(/*may_create=*/false));
    first.file_system->set_operation_hook({});
    if (operation_count <= interleaving_index) break;
    merge_known_stores(known, first.store.get_announcement());
    ASSERT_EQ(first.check_store(), "");
    ASSERT_EQ(second.check_store(), "");
  }
}

TEST_F(GuardedStoreTest, NodeWithoutMemoryWaitsForADeletedIdentity) {
  ASSERT_TRUE(node_.release_file("first"));
  const std::string path = "store/.crossflow/identity/current";
  const Bytes identity = require_value(read_whole_file(*disk_.mount_observer(), path));
  remove_path(path);
  KnownStores no_stores;
  TestNode other(disk_, no_stores, 2, 2);
  EXPECT_THAT(other.check_store(), HasSubstr("identity/current has disappeared"));
  EXPECT_FALSE(other.release_file("second"));
  require_value(replace_file(*disk_.mount_observer(), path, identity));
  EXPECT_EQ(other.check_store(), "");
  EXPECT_TRUE(other.release_file("second"));
}

TEST_F(GuardedStoreTest, RefusesAdditionalStore) {
  ASSERT_TRUE(node_.release_file("first"));
  SimulatedDisk empty_disk(2);
  EXPECT_THAT(TestNode(empty_disk, known_, 2, 2, {1, 2}).check_store(), HasSubstr("has 2 entries"));
}

TEST_F(GuardedStoreTest, RefusesBothStoresOfPartitionedFleetUntilOneIsAdopted) {
  SimulatedDisk other_disk(2);
  KnownStores other_known;
  ASSERT_TRUE(node_.release_file("first"));
  ASSERT_TRUE(TestNode(other_disk, other_known, 2, 2).release_file("second"));
  merge_known_stores(known_, other_known);
  EXPECT_THAT(node_.check_store(), HasSubstr("both"));
  EXPECT_THAT(TestNode(other_disk, known_, 3, 2).check_store(), HasSubstr("both"));
  EXPECT_EQ(node_.store.adopt_store(/*may_create=*/false), true);
  EXPECT_TRUE(node_.release_file("third"));
  EXPECT_EQ(known_.size(), 1U);
}

TEST_F(GuardedStoreTest, DetectsRollbackEvenAfterLaterReleases) {
  ASSERT_TRUE(node_.release_file("first"));
  SimulatedDisk backup = disk_.take_snapshot();
  KnownStores restored_known = known_;
  ASSERT_TRUE(node_.release_file("second"));
  EXPECT_FALSE(TestNode(backup, known_, 2).release_file("second"));
  EXPECT_FALSE(has_path(backup, "store/tenant/second"));

  TestNode restored(backup, restored_known, 3);
  for (const char* file_id : {"third", "fourth", "fifth"}) ASSERT_TRUE(restored.release_file(file_id));
  merge_known_stores(restored_known, known_);
  EXPECT_THAT(restored.check_store(), HasSubstr("older than the fleet's receipts"));
}

TEST_F(GuardedStoreTest, DetectsRollbackOfAReleaseWhoseReceiptFollowedACrash) {
  ASSERT_TRUE(node_.release_file("first"));
  SimulatedDisk backup = disk_.take_snapshot();
  KnownStores unannounced = known_;
  ASSERT_TRUE(TestNode(disk_, unannounced, 2).release_file("second"));
  ASSERT_TRUE(TestNode(disk_, known_, 3).release_file("second"));
  EXPECT_THAT(TestNode(backup, known_, 4).check_store(), HasSubstr("older than the fleet's receipts"));
}

TEST_F(GuardedStoreTest, DetectsRollbackOfAProductCancellation) {
  ASSERT_TRUE(node_.release_file("first"));
  SimulatedDisk backup = disk_.take_snapshot();
  require_value(cancel_product(node_.store, {"tenant", "order"}));
  merge_known_stores(known_, node_.store.get_announcement());
  EXPECT_THAT(TestNode(backup, known_, 2).check_store(), HasSubstr("older than the fleet's receipts"));
}

TEST_F(GuardedStoreTest, ResumesAfterARestoreThatLosesOnlyUnacknowledgedRecords) {
  ASSERT_EQ(node_.check_store(), "");
  require_value(disk_.mount_observer()->open_file("store/tenant", OpenMode::Create));
  ASSERT_FALSE(node_.release_file("first"));
  for (const char* path : {"store/tenant", "store/.crossflow/ledger"}) remove_path(path);
  node_.release_file("first");
  EXPECT_TRUE(node_.release_file("first"));
}

TEST_F(GuardedStoreTest, CheckDuringAnAuditKeepsTheSessionAndDetectsALoss) {
  ASSERT_TRUE(node_.release_file("first"));
  bool is_blocked = false;
  node_.file_system->set_operation_hook([&](std::string_view, const std::string& path) {
    if (!path.ends_with("first.json")) return Result<>();
    EXPECT_FALSE(std::exchange(is_blocked, true));
    EXPECT_EQ(node_.check_store(), "");
    EXPECT_EQ(node_.store.get_closure_count(0), 0U);
    remove_path("store/.crossflow/history");
    EXPECT_THAT(node_.check_store(), HasSubstr("older than the fleet's receipts"));
    return Result<>(make_error(ErrorCode::Unavailable, "the read has timed out"));
  });
  EXPECT_NE(node_.check_store(), "");
  EXPECT_TRUE(is_blocked);
}

TEST_F(GuardedStoreTest, DetectsSwapWhileOpenAndResumesAfterRepair) {
  ASSERT_TRUE(node_.release_file("first"));
  const auto observer = disk_.mount_observer();
  ASSERT_TRUE(observer->rename_path("store", "unmounted"));
  ASSERT_TRUE(open_directory_store(*observer, "store", {}));
  EXPECT_FALSE(node_.release_file("second"));
  EXPECT_FALSE(has_path(disk_, "store/tenant"));
  remove_path("store");
  ASSERT_TRUE(observer->rename_path("unmounted", "store"));
  EXPECT_EQ(node_.check_store(), "");
  EXPECT_TRUE(node_.release_file("second"));
}

TEST_F(GuardedStoreTest, NeverRepeatsReleaseWhoseLedgerRecordIsLost) {
  TestNode running_node(disk_, known_, 2, 2);
  ASSERT_EQ(running_node.check_store(), "");
  for (int index = 0; index < 300; ++index) ASSERT_TRUE(node_.release_file(std::to_string(index)));
  ASSERT_EQ(running_node.check_store(), "");
  remove_path("store/.crossflow/ledger/tenant/200.json");
  remove_path("store/tenant/200");
  KnownStores no_stores;
  TestNode new_node(disk_, no_stores, 3, 3);
  for (TestNode* node : {&node_, &running_node, &new_node}) {
    EXPECT_FALSE(node->release_file("200"));
    EXPECT_THAT(node->check_store(), HasSubstr("lost the record of tenant/200"));
  }
  EXPECT_FALSE(has_path(disk_, "store/tenant/200"));
}

TEST_F(GuardedStoreTest, NeverRepeatsReleaseThatItsIndexLacks) {
  TestNode running_node(disk_, known_, 2, 2);
  ASSERT_TRUE(running_node.release_file("own"));
  for (int index = 0; index < 40; ++index) ASSERT_TRUE(node_.release_file(std::to_string(index)));
  remove_path("store/.crossflow/ledger/tenant/20.json");
  remove_path("store/tenant/20");
  EXPECT_FALSE(running_node.release_file("20"));
  EXPECT_FALSE(has_path(disk_, "store/tenant/20"));
  EXPECT_THAT(running_node.check_store(), HasSubstr("lost the record of tenant/20"));
  EXPECT_EQ(running_node.store.adopt_store(/*may_create=*/false), true);
  EXPECT_TRUE(running_node.release_file("20"));
}

// Expected to fail: the index holds only the last million file IDs.
TEST_F(GuardedStoreTest, NeverRepeatsReleaseThatLacksItsMarkAndItsIndexEntry) {
  TestNode running_node(disk_, known_, 2, 2);
  ASSERT_TRUE(running_node.release_file("own"));
  ASSERT_TRUE(node_.release_file("scene"));
  for (const char* path :
       {"store/tenant/scene", "store/.crossflow/ledger/tenant/scene.json", "store/.crossflow/marks/tenant/scene"})
    remove_path(path);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(running_node.release_file("scene")), "scene");
}

// Expected to fail: the release precedes its history entry, so only the deleted records remember it.
TEST_F(GuardedStoreTest, NeverRepeatsReleaseThatLacksItsMarkAndItsHistoryEntry) {
  ASSERT_TRUE(node_.release_file("first"));
  node_.file_system->set_operation_hook([&](std::string_view /*operation*/, const std::string& path) -> Result<> {
    if (path.find("/history/") != std::string::npos && has_path(disk_, "store/tenant/scene"))
      node_.file_system->kill_process();
    return {};
  });
  ASSERT_FALSE(node_.release_file("scene"));
  ASSERT_TRUE(has_path(disk_, "store/tenant/scene"));
  for (const char* path :
       {"store/tenant/scene", "store/.crossflow/ledger/tenant/scene.json", "store/.crossflow/marks/tenant/scene"})
    remove_path(path);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(TestNode(disk_, known_, 2, 2).release_file("scene")), "scene");
}

// Expected to fail: nothing remembers the release.
TEST_F(GuardedStoreTest, NeverRepeatsReleaseAfterARestoreOfTheStoreAndAllNodes) {
  ASSERT_TRUE(node_.release_file("first"));
  SimulatedDisk backup = disk_.take_snapshot();
  KnownStores restored_known = known_;
  ASSERT_TRUE(node_.release_file("scene"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(TestNode(backup, restored_known, 2).release_file("scene")), "scene");
}

TEST_F(GuardedStoreTest, NeverRepeatsReleaseThatIsOlderThanTheHistory) {
  const auto observer = disk_.mount_observer();
  require_value(
      SampleFile({"tenant", "old"}, 1, 10).deliver_file(*require_value(open_directory_store(*observer, "store", {}))));
  ASSERT_EQ(node_.check_store(), "");
  remove_path("store/.crossflow/ledger/tenant/old.json");
  remove_path("store/tenant/old");
  TestNode other_node(disk_, known_, 2, 2);
  EXPECT_FALSE(other_node.release_file("old"));
  EXPECT_FALSE(has_path(disk_, "store/tenant/old"));
  EXPECT_THAT(other_node.check_store(), HasSubstr("lost the record of tenant/old"));
}

TEST_F(GuardedStoreTest, LoadsTheHistoryOfEverySessionBeforeItsFirstRelease) {
  ASSERT_TRUE(node_.release_file("scene"));
  for (int index = 0; index < 60; ++index)
    ASSERT_TRUE(TestNode(disk_, known_, 2 + index).release_file(std::to_string(index)));
  for (const char* path :
       {"store/tenant/scene", "store/.crossflow/ledger/tenant/scene.json", "store/.crossflow/marks/tenant/scene"})
    remove_path(path);
  EXPECT_FALSE(TestNode(disk_, known_, 100).release_file("scene"));
  EXPECT_FALSE(has_path(disk_, "store/tenant/scene"));
}

TEST_F(GuardedStoreTest, QueryPublishesNothingInARestoredStore) {
  const auto observer = disk_.mount_observer();
  const SampleFile file({"other", "waiting"}, 1, 10);
  ASSERT_TRUE(node_.release_file("first"));
  require_value(observer->open_file("store/other", OpenMode::Create));
  ASSERT_FALSE(file.deliver_file(node_.store));
  for (const char* path : {"store/other", "store/.crossflow/history"}) remove_path(path);
  EXPECT_FALSE(node_.store.get_status(file.key, kNow));
  EXPECT_FALSE(has_path(disk_, "store/other/waiting"));
}

TEST_F(GuardedStoreTest, ComparesARoutineHeadBeforeTheNextRelease) {
  ASSERT_TRUE(node_.release_file("first"));
  known_.begin()->second[{.node = 2}] = 1;
  node_.store.set_known_stores(known_, /*is_urgent=*/false, kNow);
  EXPECT_FALSE(node_.release_file("second"));
  EXPECT_FALSE(has_path(disk_, "store/tenant/second"));
}

TEST_F(GuardedStoreTest, AuditReturnsToTheOldestRecordDuringALongPass) {
  for (int index = 0; index < 400; ++index) ASSERT_TRUE(node_.release_file(std::to_string(index)));
  ASSERT_EQ(node_.check_store(), "");
  remove_path("store/.crossflow/ledger/tenant/0.json");
  for (int index = 0; index < 15; ++index) node_.check_store();
  EXPECT_THAT(node_.check_store(), HasSubstr("lost the record of tenant/0"));
}

TEST_F(GuardedStoreTest, AuditFindsEachLostRecordWithoutTraffic) {
  for (const char* file_id : {"first", "second", "third"}) ASSERT_TRUE(node_.release_file(file_id));
  const auto& [identity, heads] = *known_.begin();
  const std::string entry_key = HistoryDirectory{identity.id, heads.begin()->first}.get_entry_key(1);
  for (const char* key : {"format", "identity", "ledger", "ledger/tenant/second.json", entry_key.c_str()}) {
    SimulatedDisk disk = disk_.take_snapshot();
    TestNode node(disk, known_, 2);
    ASSERT_EQ(node.check_store(), "");
    ASSERT_TRUE(remove_tree(*disk.mount_observer(), std::string("store/.crossflow/") + key));
    for (int index = 0; index < 20; ++index) node.check_store();
    EXPECT_NE(node.check_store(), "") << key;
  }
}

TEST(GuardedStoreFaultTest, ReportsNoLossAfterErrorsCrashesAndPowerLosses) {
  std::size_t release_count = 0;
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    Random random(seed);
    SimulatedDisk disk(seed);
    KnownStores known;
    std::optional<TestNode> nodes[2];
    for (int step = 0; step < 25; ++step) {
      const NodeId id = random.draw_below(2);
      std::optional<TestNode>& node = nodes[id];
      if (!node || node->file_system->is_killed()) {
        node.emplace(disk, known, random(), id);
        node->file_system->set_operation_hook([&](std::string_view, const std::string&) -> Result<> {
          const std::uint64_t choice = random.draw_below(300);
          if (choice == 0) disk.lose_power();
          if (choice == 1) node->file_system->kill_process();
          return choice == 2 ? make_error(ErrorCode::Io, "injected error") : Result<>();
        });
      }
      release_count += node->release_file(std::to_string(random.draw_below(15))) ? 1 : 0;
      node->check_store();
      const std::optional<Error> fault = node->store.get_condition().fault;
      ASSERT_FALSE(fault && fault->code == ErrorCode::Conflict) << "seed " << seed << ": " << fault->message;
    }
  }
  EXPECT_GT(release_count, 500U);
}

TEST(KnownStoresTest, MergeIsBoundedAndIndependentOfOrder) {
  Random random(1);
  std::vector<KnownStores> updates;
  for (std::uint64_t index = 0; index < 200; ++index) {
    const StoreIdentity identity{.generation = index % 2, .creation_time_ms = 1, .id = index % 2};
    const HistoryChain chain{static_cast<NodeId>(random.draw_below(2)), random.draw_below(8)};
    updates.push_back({{identity, {{chain, 1 + random.draw_below(100)}}}});
  }
  KnownStores expected;
  for (const KnownStores& update : updates) merge_known_stores(expected, update);
  ASSERT_EQ(expected.size(), 1U);
  EXPECT_EQ(expected.begin()->second.size(), 2 * kMaxChainCountPerNode);
  std::ranges::shuffle(updates, random);
  KnownStores known;
  for (const KnownStores& update : updates) merge_known_stores(known, update);
  EXPECT_EQ(known, expected);
  for (const KnownStores& update : updates) EXPECT_FALSE(merge_known_stores(known, update));
}

}  // namespace
}  // namespace crossflow
