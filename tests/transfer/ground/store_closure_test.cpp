#include "ground/ledger/rollback_detection/guarded_store.hpp"
#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

TEST(StoreClosureTest, CachedReceiptDoesNotOutliveItsStore) {
  GuardedStore* store = nullptr;
  const auto open_store = [&](FileSystem& file_system) {
    auto guarded_store = std::make_unique<GuardedStore>(make_directory_location(file_system, "store"), StorePosition{},
                                                        DeliveryStoreSettings{}, 1);
    store = guarded_store.get();
    return guarded_store;
  };
  TransferNetwork network({.ground_count = 1, .open_store = open_store});
  network.reply_filter = [](Bytes&) { return false; };
  const TestFile file = network.submit_file({.size = 10'000});
  ASSERT_TRUE(network.run_until([&] { return network.release_counts[file.file_id] == 1; }));

  ASSERT_TRUE(remove_tree(*network.store_disk.mount_observer(), "store"));
  ASSERT_FALSE(store->check_store());
  network.reply_filter = nullptr;
  network.run_for(30s);
  EXPECT_NE(network.get_status(file).state, TransferState::Acknowledged);
  ASSERT_TRUE(store->adopt_store(/*may_create=*/true));
  EXPECT_TRUE(network.deliver_file(file));
}

}  // namespace
}  // namespace crossflow
