#include "satellite/watch/fingerprint_index.hpp"

#include <gmock/gmock.h>

#include "tests/support/temporary_file_test.hpp"

namespace crossflow {
namespace {

TEST_F(TemporaryFileTest, FingerprintIndexSurvivesATornEntry) {
  append_text(std::string(sizeof(Digest), '\0') + "torn");
  ASSERT_TRUE(FingerprintIndex::open(get_posix_file_system(), path)->add_fingerprint({1}));
  FingerprintIndex index = FingerprintIndex::open(get_posix_file_system(), path).value();
  EXPECT_TRUE(index.mark_fingerprint({0}));
  EXPECT_TRUE(index.mark_fingerprint({1}));
  EXPECT_FALSE(index.mark_fingerprint({2}));
}

TEST_F(TemporaryFileTest, FingerprintIndexRepeatsAFailedWrite) {
  FileSystem& file_system = get_posix_file_system();
  FingerprintIndex index = FingerprintIndex::open(file_system, path).value();
  ASSERT_TRUE(file_system.remove_path(path) && file_system.create_directory(path));
  ASSERT_FALSE(index.add_fingerprint({1}));
  ASSERT_TRUE(file_system.remove_path(path));
  ASSERT_TRUE(index.write_missing_entries());
  EXPECT_TRUE(FingerprintIndex::open(file_system, path)->mark_fingerprint({1}));
}

TEST_F(TemporaryFileTest, FingerprintSweepKeepsOnlyMarkedEntries) {
  std::string entries(sizeof(Digest), '\0');
  for (int index = 0; index < 20'000; ++index) entries += fmt::format("{:32}", index);
  append_text(entries);
  FingerprintIndex index = FingerprintIndex::open(get_posix_file_system(), path).value();
  ASSERT_TRUE(index.mark_fingerprint({}));
  ASSERT_TRUE(index.sweep_fingerprints());
  EXPECT_EQ(read_whole_file(get_posix_file_system(), path).value(), Bytes(sizeof(Digest)));
}

}  // namespace
}  // namespace crossflow
