// Reads of a spooled copy that fail for a while, although the volume works.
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
          ++read_count_;
          return has_errors ? make_error(ErrorCode::Io, "injected") : Result<>();
        });
  }

  TransferState get_state() { return network_.get_status(file_).state; }

  TransferNetwork network_;
  const TestFile file_;
  std::string content_path_;
  int read_count_ = 0;
};

TEST_F(ReadErrorTest, ErrorsOfAFewSecondsFailNoTransfer) {
  network_.run_for(5s);
  set_read_errors(false);
  EXPECT_TRUE(network_.deliver_file(file_));
  EXPECT_EQ(network_.finished_file_ids.size(), 1);
}

TEST_F(ReadErrorTest, FailedTransferResumesOnceItsCopyIsReadable) {
  ASSERT_EQ(network_.run_until_final(file_), TransferState::Failed);
  network_.run_for(100s);
  ASSERT_EQ(get_state(), TransferState::Failed);
  set_read_errors(false);
  network_.run_for(100s);
  EXPECT_TRUE(network_.deliver_file(file_));
  EXPECT_EQ(network_.get_sender().get_counters().open_transfers, 0);
  EXPECT_EQ(network_.get_sender().get_counters().undeliverable_transfers, 0);
}

TEST_F(ReadErrorTest, FailedTransferResumesAfterARestartWithoutAContact) {
  ASSERT_EQ(network_.run_until_final(file_), TransferState::Failed);
  network_.restart_source();
  network_.get_sender().set_path_available(false, network_.now);
  network_.run_for(20s);
  EXPECT_EQ(get_state(), TransferState::Queued);
  network_.get_sender().set_path_available(true, network_.now);
  EXPECT_TRUE(network_.deliver_file(file_));
}

TEST_F(ReadErrorTest, CopyThatIsReadableAgainButDamagedStaysFailed) {
  ASSERT_EQ(network_.run_until_final(file_), TransferState::Failed);
  ASSERT_TRUE(network_.sources[0].disk.flip_bit(content_path_));
  set_read_errors(false);
  network_.run_for(20s);
  read_count_ = 0;
  network_.run_for(100s);
  EXPECT_EQ(get_state(), TransferState::Failed);
  EXPECT_EQ(read_count_, 0);
}

TEST_F(ReadErrorTest, CancelledTransferDoesNotResume) {
  ASSERT_EQ(network_.run_until_final(file_), TransferState::Failed);
  network_.get_sender().set_path_available(false, network_.now);
  ASSERT_TRUE(network_.cancel_file(file_));
  set_read_errors(false);
  network_.run_for(100s);
  EXPECT_EQ(get_state(), TransferState::Cancelling);
}

}  // namespace
}  // namespace crossflow
