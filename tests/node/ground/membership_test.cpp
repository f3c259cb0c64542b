#include "node/ground/membership.hpp"

#include <gtest/gtest.h>

namespace crossflow {
namespace {

constexpr TimePoint kStartTime{};
constexpr Membership::Input kRunningFleet{.has_peers = true, .has_established_peer = true, .has_successor = true};

TEST(MembershipTest, NodeOwnsAddressesAtOnceUnlessItJoinsARunningFleet) {
  EXPECT_TRUE(Membership(/*is_dialed=*/false, kStartTime).owns_addresses());

  Membership starting(/*is_dialed=*/true, kStartTime);
  starting.update_phase({.has_peers = true}, kStartTime);
  EXPECT_TRUE(starting.owns_addresses());

  Membership joining(/*is_dialed=*/true, kStartTime);
  joining.update_phase(kRunningFleet, kStartTime);
  joining.update_phase(kRunningFleet, kStartTime + 5s - 1ns);
  EXPECT_FALSE(joining.owns_addresses());
  joining.update_phase(kRunningFleet, kStartTime + 5s);
  EXPECT_TRUE(joining.owns_addresses());
}

TEST(MembershipTest, JoiningNodeTakesOverWhenItsPeersFail) {
  Membership membership(/*is_dialed=*/true, kStartTime);
  membership.update_phase(kRunningFleet, kStartTime);
  membership.update_phase({}, kStartTime + 1s);
  EXPECT_TRUE(membership.owns_addresses());
}

TEST(MembershipTest, LeavingNodeKeepsItsAddressesWhileItIsBusyButNotForever) {
  for (const auto& [busy_duration, resignation_time] : {std::pair(3s, 4s), std::pair(60s, 20s)}) {
    Membership membership(/*is_dialed=*/false, kStartTime);
    membership.start_leaving(kStartTime);
    Membership::Input input = kRunningFleet;
    TimePoint now = kStartTime;
    while (membership.owns_addresses()) {
      now += 100ms;
      input.is_busy = now <= kStartTime + busy_duration;
      membership.update_phase(input, now);
    }
    EXPECT_EQ(now, kStartTime + resignation_time);
    EXPECT_FALSE(membership.has_left());
    membership.update_phase(input, now + 1s);
    EXPECT_TRUE(membership.has_left());
  }
}

TEST(MembershipTest, LastNodeLeavesAtOnce) {
  Membership membership(/*is_dialed=*/false, kStartTime);
  membership.start_leaving(kStartTime);
  membership.update_phase({.has_peers = true, .is_busy = true}, kStartTime);
  EXPECT_TRUE(membership.has_left());
}

}  // namespace
}  // namespace crossflow
