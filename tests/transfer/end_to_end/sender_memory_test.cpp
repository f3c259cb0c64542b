// The memory of the files that a sender has open.
#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

TEST(SenderMemoryTest, MemoryLimitBoundsTheManifestsThatWaitForReceipts) {
  constexpr std::uint64_t kMemoryLimitBytes = 64 << 20;
  constexpr std::size_t kMetadataBytes = 4000;
  constexpr int kFileCount = 2000;
  TransferNetwork network(
      {.spool = {.directory = "spool", .memory_limit_bytes = kMemoryLimitBytes}, .symbols_per_step = 64});
  for (int index = 0; index < kFileCount; ++index) {
    TestContentReader contents(1, 10);
    const SubmitRequest request{.tenant = "alpha", .size = 10, .metadata = {{"key", std::string(kMetadataBytes, 'a')}}};
    network.get_sender().handle_accepted(
        network.sources[0].intake->accept_file(request, contents, [] { return WallTime(); }).value(), network.now);
  }
  network.reply_filter = [](Bytes&) { return false; };
  network.run_for(10s);
  const std::size_t open_file_count =
      network.get_sender().list_transfers({.state = TransferState::AwaitingReceipt}, {.max_count = kFileCount}).size();
  EXPECT_GT(open_file_count, 0U);
  EXPECT_LT(open_file_count * 2 * kMetadataBytes, kMemoryLimitBytes / 8);
  network.reply_filter = nullptr;
  EXPECT_TRUE(network.run_until([&] { return network.get_sender().get_counters().acknowledged_files == kFileCount; }));
}

}  // namespace
}  // namespace crossflow
