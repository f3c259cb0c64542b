// A spool whose directory is replaced under a running node, on the real file system.
#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

TEST(SpoolClaimTest, ConcurrentChecksAllRefuseASpoolThatWasMountedAgain) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/spool";
  const auto spool = require_value(Spool::open(get_posix_file_system(), {.directory = path}));
  std::filesystem::rename(path, path + ".old");
  std::filesystem::copy(path + ".old", path, std::filesystem::copy_options::recursive);
  std::atomic<int> unexplained_count = 0;
  const auto read_absent_content = [&] {
    Bytes byte(1);
    for (int count = 0; count < 5000; ++count) {
      // NotFound would fail the transfer.
      const Result<> result = spool->read_content({.content_file = 1}, 0, std::array{MutableByteView(byte)});
      unexplained_count += result || result.error().code != ErrorCode::Unavailable ? 1 : 0;
    }
  };
  std::array threads{std::jthread(read_absent_content), std::jthread(read_absent_content)};
  for (std::jthread& thread : threads) thread.join();
  EXPECT_EQ(unexplained_count, 0);
}

}  // namespace
}  // namespace crossflow
