#include <gtest/gtest.h>

#include "mesh/forwarding/ground_selector.hpp"
#include "mesh/forwarding/routed_message.hpp"

namespace crossflow {
namespace {

TEST(GroundSelectorTest, LosingAGroundNodeMovesOnlyItsKeys) {
  GroundSelector all_nodes;
  for (PortIndex port = 0; port < 3; ++port) all_nodes.add_ground_node(port, 641 + port);
  GroundSelector survivors = all_nodes;
  survivors.remove_port(1);
  int moved_count = 0;
  for (std::uint32_t key = 0; key < 3000; ++key) {
    const bool has_moved = all_nodes.select_port({key}) != survivors.select_port({key});
    EXPECT_EQ(has_moved, all_nodes.select_port({key}) == 1U);
    moved_count += has_moved ? 1 : 0;
  }
  EXPECT_NEAR(moved_count, 1000, 100);
  EXPECT_EQ(all_nodes.select_port({642, true}), 1U);
  EXPECT_EQ(survivors.select_port({642, true}), survivors.select_port({642, false}));
  EXPECT_EQ(GroundSelector().select_port({1}), std::nullopt);
}

TEST(GroundSelectorTest, SelectsStalledNodeOnlyIfAllAreStalled) {
  GroundSelector selector;
  for (PortIndex port = 0; port < 2; ++port) selector.add_ground_node(port, 641 + port);
  selector.set_fault_level(0, 1);
  for (std::uint32_t key = 0; key < 100; ++key) EXPECT_EQ(selector.select_port({key}), 1U);
  EXPECT_EQ(selector.select_port({641, true}), 1U);
  selector.set_fault_level(1, 1);
  EXPECT_EQ(selector.select_port({641, true}), 0U);
}

class BypassTimerTest : public testing::Test {
 protected:
  /// Starts a bypass, asks for it again each second as a station does, and returns its duration.
  Duration measure_bypass() {
    const TimePoint start_time = now_;
    do {
      timer_.start_bypass(now_);
      now_ += 1s;
    } while (timer_.get_path_state(/*is_blocked=*/false, now_) == PathState::Slow && now_ < start_time + 1000s);
    return now_ - start_time;
  }

  BypassTimer timer_;
  TimePoint now_{1000s};
};

TEST_F(BypassTimerTest, DurationGrowsWhileTheBypassRecurs) {
  EXPECT_EQ(timer_.get_path_state(/*is_blocked=*/false, now_), PathState::Working);
  for (const Duration expected : {10s, 40s, 160s, 300s, 300s}) EXPECT_EQ(measure_bypass(), expected);
}

TEST_F(BypassTimerTest, DurationIsResetAfterFiveMinutesWithoutABypass) {
  measure_bypass();
  now_ += 299s;
  EXPECT_EQ(measure_bypass(), 40s);
  now_ += 301s;
  EXPECT_EQ(measure_bypass(), 10s);
}

TEST(RoutedMessageTest, ReplyRetracesThePortsOfItsRequest) {
  RoutedMessage message{.route = {.source = 7}, .queries = {{{9, true}, {1, 2}}}};
  for (const PortIndex port : {3, 0, 300})
    message = decode_routed_message(encode_routed_message(message), port).value();
  EXPECT_EQ(message.queries.at(0).destination, (GroundAddress{9, true}));
  EXPECT_EQ(message.queries.at(0).payload, (Bytes{1, 2}));
  message = {.route = message.route, .reply_payload = {5}};
  for (const PortIndex expected_port : {300, 0, 3}) {
    EXPECT_EQ(message.pop_return_port(), expected_port);
    message = decode_routed_message(encode_routed_message(message), 1).value();
  }
  EXPECT_EQ(message.pop_return_port(), std::nullopt);
  EXPECT_EQ(message.route.source, 7);
  EXPECT_EQ(message.reply_payload, Bytes{5});
}

TEST(RoutedMessageTest, RefusesLoopingAndMalformedRequests) {
  const RoutedMessage looping{.route = {1, std::vector<PortIndex>(kMaxRouteLength)}, .queries = GroundRequest(1)};
  EXPECT_EQ(decode_routed_message(encode_routed_message(looping), 0).error().code, ErrorCode::InvalidArgument);
  EXPECT_EQ(decode_routed_message(Bytes{0xff}, 0).error().code, ErrorCode::Corrupt);
}

}  // namespace
}  // namespace crossflow
