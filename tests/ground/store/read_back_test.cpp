// Each case leaves only one of the two comparisons able to notice the damage.
#include "ground/store/read_back.hpp"

#include <gmock/gmock.h>

#include "testbed/simulated_disk/simulated_disk.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {
namespace {

using testing::HasSubstr;

class ReadBackComparisonTest : public testing::Test {
 protected:
  std::string verify_file(ByteView stored_content, const FileHashCheck* check) {
    SimulatedDisk disk(1);
    const auto file_system = disk.mount_file_system();
    const auto file = require_value(file_system->open_file("staged", OpenMode::Create));
    require_value(file->write_bytes(0, stored_content));
    const ContentRange segment{0, content_.size(), compute_content_checksum(std::array{ByteView(content_)})};
    return describe_result(
        ReadBack(DeliveryStoreSettings()).verify_segments({{"acme", "scene"}, "u1"}, *file, {&segment, 1}, {}, check));
  }

  const Bytes content_ = Bytes(1000, 1);
};

TEST_F(ReadBackComparisonTest, SegmentWithAnotherChecksumIsDamaged) {
  EXPECT_EQ(verify_file(content_, nullptr), "ok");
  EXPECT_THAT(verify_file(Bytes(1000, 2), nullptr), HasSubstr("its checksum has changed"));
}

TEST_F(ReadBackComparisonTest, FileWithAnotherSha256IsDamagedAlthoughItsSegmentsAreIntact) {
  FileHashCheck check{.sha256 = compute_sha256(content_)};
  EXPECT_EQ(verify_file(content_, &check), "ok");
  check.sha256.back() ^= 1;
  EXPECT_THAT(verify_file(content_, &check), HasSubstr("the file has SHA-256"));
}

}  // namespace
}  // namespace crossflow
