#include "transfer/source/deferral_queue.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

TEST(DeferralQueueTest, UrgentFileDoesNotWaitForTheRotationOfOthers) {
  const TimePoint now(1000s);
  DeferralQueue queue;
  std::vector<Transfer> transfers(10'000);
  for (Transfer& transfer : transfers) queue.add_transfer(transfer, now);
  Transfer& last = transfers.back();
  EXPECT_EQ(last.deferral_end_time, now + 3s + 9999 * 10ms);

  last.record.status.priority = static_cast<std::uint8_t>(Priority::Urgent);
  queue.update_priority(last, now);
  queue.remove_transfer(transfers.front());
  EXPECT_EQ(queue.find_next_transfer(), &last);
  EXPECT_EQ(last.deferral_end_time, now + 3s);
  queue.remove_transfer(last);
  EXPECT_EQ(queue.find_next_transfer(), &transfers[1]);
}

}  // namespace
}  // namespace crossflow
