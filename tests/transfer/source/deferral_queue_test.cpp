#include "transfer/source/deferral_queue.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

class DeferralQueueTest : public testing::Test {
 protected:
  DeferralQueueTest() {
    for (std::int64_t sequence = 0; Transfer & transfer : transfers_) {
      transfer.record.handle.sequence = sequence++;
      queue_.add_transfer(transfer, now_);
    }
  }

  /// Returns the transfers whose retry is due.
  std::vector<Transfer*> take_retries() {
    std::vector<Transfer*> retried;
    for (auto retry = queue_.find_next_retry(); retry && retry->time <= now_; retry = queue_.find_next_retry()) {
      queue_.record_retry(*retry->transfer, now_);
      queue_.remove_transfer(*retry->transfer);
      retried.push_back(retry->transfer);
    }
    return retried;
  }

  TimePoint now_{1000s};
  DeferralQueue queue_;
  std::vector<Transfer> transfers_{10'000};
};

TEST_F(DeferralQueueTest, UrgentFileAndCancellationDoNotWaitForTheRotationOfOthers) {
  transfers_[5000].record.status.priority = static_cast<std::uint8_t>(Priority::Urgent);
  transfers_[9999].record.status.state = SpoolState::Cancelling;
  for (const std::size_t index : {5000, 7000, 9999}) queue_.update_priority(transfers_[index], now_);
  now_ += 3s - 1ns;
  EXPECT_TRUE(take_retries().empty());
  now_ += 1ns;
  EXPECT_EQ(take_retries(), (std::vector{&transfers_.front(), &transfers_[5000], &transfers_[9999]}));
}

TEST_F(DeferralQueueTest, OutageCostsFourRetriesASecond) {
  std::size_t retry_count = 0;
  now_ += 3s;
  for (const TimePoint end_time = now_ + 1min; now_ < end_time; now_ += 10ms) {
    for (Transfer* transfer : take_retries()) {
      queue_.add_transfer(*transfer, now_);
      ++retry_count;
    }
  }
  EXPECT_EQ(retry_count, 240);
}

TEST_F(DeferralQueueTest, AllFilesResumeWithinEightRoundTrips) {
  now_ += 3s;
  for (int round_trip = 0; round_trip < 8; ++round_trip) {
    for (Transfer* transfer : take_retries()) queue_.record_success(*transfer);
  }
  EXPECT_FALSE(queue_.find_next_retry());
}

}  // namespace
}  // namespace crossflow
