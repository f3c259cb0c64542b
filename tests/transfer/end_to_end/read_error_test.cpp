// Reads of a spooled copy that fail for a while, although the volume works.
#include <gtest/gtest-spi.h>

#include "tests/transfer/transfer_network.hpp"

namespace crossflow {
namespace {

class ReadErrorTest : public testing::Test {
 protected:
  ReadErrorTest() {
    const std::uint64_t content_file = network_.try_submit_file(file_).value().record.handle.content_file;
    content_path_ = fmt::format("spool/content/{:016x}", content_file);
    set_read_errors(true);
  }

  void set_read_errors(bool has_errors) {
    network_.sources[0].file_system->set_operation_hook(
        [this, has_errors](std::string_view operation, const std::string& path) -> Result<> {
          if (operation != "read" || path != content_path_) return {};
          return has_errors ? make_error(ErrorCode::Io, "injected") : Result<>();
        });
  }

  TransferState get_state() { return network_.get_status(file_).state; }

  TransferNetwork network_;
  const TestFile file_;
  std::string content_path_;
};

TEST_F(ReadErrorTest, ErrorsOfAFewSecondsFailNoTransfer) {
  network_.run_for(5s);
  set_read_errors(false);
  EXPECT_TRUE(network_.deliver_file(file_));
  EXPECT_EQ(network_.finished_file_ids.size(), 1);
}

// An operator's queued `resend` and the guard of its `cancel` both rely on the state.
TEST_F(ReadErrorTest, FailedTransferStaysFailedUntilItIsSubmittedAgain) {
  ASSERT_EQ(network_.run_until_final(file_), TransferState::Failed);
  set_read_errors(false);
  network_.run_for(100s);
  EXPECT_EQ(get_state(), TransferState::Failed);
  network_.restart_source();
  network_.run_for(100s);
  EXPECT_EQ(get_state(), TransferState::Failed);
  EXPECT_TRUE(network_.deliver_file(network_.submit_file(file_)));
}

// Expected to fail: read errors that last 10 s count as a bad block.
TEST_F(ReadErrorTest, IntactCopyNeedsNoOperatorAfterLongReadErrors) {
  network_.run_for(100s);
  set_read_errors(false);
  network_.run_for(300s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_state(), TransferState::Acknowledged), "get_state()");
}

TEST(ReadErrorConflictTest, CancellationEndsAlthoughTheCopyCannotBeOpened) {
  TransferNetwork network({.source_count = 2});
  ASSERT_TRUE(network.deliver_file(network.submit_file({.seed = 2, .source_index = 1})));
  const TestFile file;
  const std::uint64_t content_file = network.try_submit_file(file).value().record.handle.content_file;
  network.sources[0].file_system->set_operation_hook(
      [content_file](std::string_view operation, const std::string& path) -> Result<> {
        if (operation != "open" || path != fmt::format("spool/content/{:016x}", content_file)) return {};
        return make_error(ErrorCode::Io, "injected");
      });
  network.run_for(5s);
  network.get_sender().discard_transfer(file.get_key(), [](const auto&) {}, network.now);
  network.run_for(60s);
  EXPECT_EQ(network.get_status(file).state, TransferState::Cancelled);
}

}  // namespace
}  // namespace crossflow
