#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

TEST(StoreClosureTest, CachedReceiptDoesNotOutliveItsStore) {
  TransferNetwork network({.ground_count = 1});
  CatalogGuard& guard = network.grounds[0].store->get_guard();
  network.reply_filter = [](Bytes&) { return false; };
  const TestFile file = network.submit_file({.size = 10'000});
  ASSERT_TRUE(network.run_until([&] { return network.release_counts[file.file_id] == 1; }));

  ASSERT_TRUE(remove_tree(*network.store_disk.mount_observer(), "store"));
  ASSERT_FALSE(guard.check_store(0));
  network.reply_filter = nullptr;
  network.run_for(30s);
  EXPECT_NE(network.get_status(file).state, TransferState::Acknowledged);
  ASSERT_TRUE(guard.adopt_stores(std::nullopt, /*may_create=*/true));
  network.run_for(30s);
  EXPECT_NE(network.get_status(file).state, TransferState::Acknowledged);
  ASSERT_TRUE(network.grounds[0].store->resolve_publication(file.get_key(), /*was_published=*/false));
  EXPECT_TRUE(network.deliver_file(file));
}

}  // namespace
}  // namespace crossflow
