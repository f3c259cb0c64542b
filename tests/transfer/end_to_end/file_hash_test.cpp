// The ground computes the SHA-256 that it signs, also for a file of several segments on several ground nodes.
#include "base/crypto/sha256.hpp"
#include "tests/transfer/transfer_network.hpp"
#include "transfer/source/content_copier.hpp"

namespace crossflow {
namespace {

constexpr std::uint64_t kSegmentBytes = 256 << 10;
constexpr std::size_t kSegmentCount = 9;

/// The parameter is whether the spool has chaining values. Earlier versions have stored none.
class FileHashTest : public testing::TestWithParam<bool> {
 protected:
  void spool_file(bool has_wrong_hash) {
    TestContentReader contents(file_.seed, file_.size);
    const auto writer = network_.sources[0].spool->create_writer(file_.tenant, file_.size).value();
    const auto copier = make_hashing_copier({contents, file_.size, kSegmentBytes, writer.get()});
    while (copier->copy_segment().value()) {
    }
    Manifest manifest = copier->get_manifest();
    manifest.name = file_.name;
    if (has_wrong_hash) manifest.content_hash[0] ^= 1;
    if (!GetParam()) manifest.chaining_values.clear();
    const SpoolRecord record{.key = file_.get_key(),
                             .name = file_.name,
                             .manifest_hash = compute_sha256(encode_manifest(manifest)),
                             .sha256 = manifest.content_hash};
    network_.get_sender().load_records({writer->commit_file(record, encode_spooled_manifest(manifest)).value().record},
                                       network_.now);
  }

  TransferNetwork network_{{.ground_count = 3, .sender = {.striped_file_bytes = 0}}};
  TestFile file_{.size = kSegmentCount * kSegmentBytes - 1000};
};

TEST_P(FileHashTest, OnlySegmentsWithoutAChainingValueAreReadForTheHash) {
  std::size_t read_count = 0;
  for (const TransferNetwork::Ground& ground : network_.grounds) {
    ground.store_file_system->set_operation_hook([&](std::string_view operation, const std::string& path) {
      read_count += operation == "read" && is_staged_path(path);
      return Result<>();
    });
  }
  spool_file(/*has_wrong_hash=*/false);
  EXPECT_TRUE(network_.deliver_file(file_));
  EXPECT_LT(network_.grounds[network_.find_busiest_ground()].receiver->get_counters().stored_segments, kSegmentCount);
  EXPECT_EQ(read_count, GetParam() ? kSegmentCount : 2 * kSegmentCount - 1);
}

TEST_P(FileHashTest, FileWithRightSegmentHashesAndAWrongSha256FailsWithoutARelease) {
  spool_file(/*has_wrong_hash=*/true);
  EXPECT_EQ(network_.run_until_final(file_), TransferState::Failed);
  EXPECT_FALSE(network_.is_visible(file_));
}

INSTANTIATE_TEST_SUITE_P(ChainingValues, FileHashTest, testing::Bool());

}  // namespace
}  // namespace crossflow
