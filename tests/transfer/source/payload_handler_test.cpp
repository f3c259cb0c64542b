#include "transfer/source/payload_handler.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include <thread>

#include "base/crypto/sha256.hpp"
#include "tests/satellite/spool/spool_fixture.hpp"

namespace crossflow {
namespace {

std::int64_t measure_heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
}

// Each connection has a thread, which outlives the memory reservation of its repeated submission.
TEST(PayloadHandlerTest, VerificationLeavesNoBufferInItsThread) {
  const TemporaryDirectory directory;
  const auto spool = require_value(Spool::open(get_posix_file_system(), {.directory = directory.get_path()}));
  const Bytes content = generate_content(1, (4 << 20) + 1);
  const SpoolRecord record = require_value(spool_file(*spool, {"acme", "scene"}, content)).record;
  const Digest hash = compute_sha256(content);
  std::jthread([&] {
    const std::int64_t initial_bytes = measure_heap_bytes();
    EXPECT_EQ(describe_result(get_spooled_payload_handler().verify_range(*spool, record.handle, 0, record.size, hash)),
              "ok");
    EXPECT_LT(measure_heap_bytes() - initial_bytes, 256 << 10);
  }).join();
}

}  // namespace
}  // namespace crossflow
