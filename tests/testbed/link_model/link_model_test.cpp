#include "testbed/link_model/link_model.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace crossflow {
namespace {

constexpr TimePoint kStart{};
constexpr std::size_t kPacketBytes = 1000;
constexpr LinkConditions kCleanLink{.rate = 8_mbps, .delay = 10ms};

/// Sends one packet every 2 ms, which is half the rate of kCleanLink.
std::vector<PacketTransit> send_paced_packets(const LinkConditions& conditions, std::uint64_t seed = 1) {
  LinkModel model({{kStart, kStart + 1h, 0, conditions}}, seed);
  std::vector<PacketTransit> deliveries;
  for (int index = 0; index < 500'000; ++index) {
    deliveries.push_back(model.send_packet(kPacketBytes, kStart + index * 2ms));
  }
  return deliveries;
}

double get_fraction(const std::vector<PacketTransit>& deliveries, auto predicate) {
  return static_cast<double>(std::ranges::count_if(deliveries, predicate)) / static_cast<double>(deliveries.size());
}

bool is_lost(const PacketTransit& delivery) { return delivery.outcome == PacketOutcome::Lost; }

std::size_t fill_queue(const LinkConditions& conditions) {
  LinkModel model({{kStart, kStart + 1h, 0, conditions}}, 1);
  std::size_t queued_bytes = 0;
  while (model.send_packet(kPacketBytes, kStart).outcome != PacketOutcome::QueueFull) queued_bytes += kPacketBytes;
  return queued_bytes;
}

TEST(LinkModelTest, ArrivalAddsQueueingSerializationAndDelay) {
  LinkModel model({{kStart, kStart + 1s, 7, kCleanLink}}, 1);
  EXPECT_NEAR(to_seconds(model.send_packet(kPacketBytes, kStart).arrival - kStart), 0.011, 1e-8);
  const PacketTransit second = model.send_packet(kPacketBytes, kStart);
  EXPECT_NEAR(to_seconds(second.arrival - kStart), 0.012, 1e-8);
  EXPECT_EQ(second.destination, 7U);
}

TEST(LinkModelTest, QueueHolds50MillisecondsAndAtLeast128Kibibytes) {
  EXPECT_NEAR(fill_queue(kCleanLink), 128 << 10, kPacketBytes);
  EXPECT_NEAR(fill_queue({.rate = 800_mbps}), 5e6, kPacketBytes);
}

TEST(LinkModelTest, QueuedBytesLeaveAtTheNewRateAfterAChange) {
  LinkModel model({{kStart, kStart + 1s, 0, {.rate = Rate::from_bytes_per_second(100)}},
                   {kStart + 1s, kStart + 1h, 0, {.rate = 8_mbps}}},
                  1);
  EXPECT_NEAR(to_seconds(model.send_packet(kPacketBytes, kStart).arrival - kStart), 1.0009, 1e-8);
  EXPECT_NEAR(to_seconds(model.send_packet(kPacketBytes, kStart).arrival - kStart), 1.0019, 1e-8);
}

TEST(LinkModelTest, LostPacketsUseLinkTime) {
  EXPECT_EQ(fill_queue({.rate = 8_mbps, .loss = 1}), fill_queue(kCleanLink));
}

TEST(LinkModelTest, LosesPacketsInFlightOnlyWhenTheDestinationChanges) {
  LinkModel model({{kStart + 1s, kStart + 2s, 1, kCleanLink},
                   {kStart + 2s, kStart + 3s, 1, {.rate = 8_mbps}},
                   {kStart + 3s, kStart + 4s, 2, kCleanLink}},
                  1);
  EXPECT_EQ(model.send_packet(kPacketBytes, kStart + 1s - 1ns).outcome, PacketOutcome::LinkDown);
  const PacketTransit before_change = model.send_packet(kPacketBytes, kStart + 2s - 1ns);
  EXPECT_EQ(before_change.outcome, PacketOutcome::Delivered);
  EXPECT_GE(model.send_packet(kPacketBytes, kStart + 2s).arrival, before_change.arrival);
  EXPECT_EQ(model.send_packet(kPacketBytes, kStart + 3s - 1ns).outcome, PacketOutcome::LinkDown);
  EXPECT_EQ(model.send_packet(kPacketBytes, kStart + 3s).destination, 2U);
  EXPECT_EQ(model.send_packet(kPacketBytes, kStart + 4s).outcome, PacketOutcome::LinkDown);
}

TEST(LinkModelTest, FadesHaveTheConfiguredMeanLossAndLength) {
  const auto deliveries = send_paced_packets({.rate = 8_mbps, .loss = 0.1, .mean_fade = 40ms});
  EXPECT_NEAR(get_fraction(deliveries, is_lost), 0.1, 0.01);
  double fade_count = 0;
  for (std::size_t index = 1; index < deliveries.size(); ++index) {
    if (is_lost(deliveries[index]) && !is_lost(deliveries[index - 1])) ++fade_count;
  }
  EXPECT_NEAR(static_cast<double>(std::ranges::count_if(deliveries, is_lost)) * 0.002 / fade_count, 0.04, 0.004);
}

TEST(LinkModelTest, IndependentImpairmentsHaveTheConfiguredProbabilities) {
  EXPECT_NEAR(get_fraction(send_paced_packets({.rate = 8_mbps, .loss = 0.05}), is_lost), 0.05, 0.002);
  const auto deliveries = send_paced_packets(
      {.rate = 8_mbps, .corruption = 0.02, .duplication = 0.03, .reordering = 0.1, .max_extra_delay = 20ms});
  EXPECT_NEAR(get_fraction(deliveries, [](const auto& delivery) { return delivery.is_corrupt; }), 0.02, 0.002);
  EXPECT_NEAR(get_fraction(deliveries, [](const auto& delivery) { return delivery.duplicate_arrival.has_value(); }),
              0.03, 0.002);
  EXPECT_FALSE(std::ranges::is_sorted(deliveries, {}, &PacketTransit::arrival));
}

TEST(LinkModelTest, SeedDeterminesTheLossPattern) {
  const LinkConditions conditions{.rate = 8_mbps, .loss = 0.1};
  const auto expected = send_paced_packets(conditions, 1);
  EXPECT_TRUE(std::ranges::equal(send_paced_packets(conditions, 1), expected, {}, is_lost, is_lost));
  EXPECT_FALSE(std::ranges::equal(send_paced_packets(conditions, 2), expected, {}, is_lost, is_lost));
}

TEST(LinkModelTest, CorruptionAlwaysChangesThePacket) {
  LinkModel model({}, 1);
  for (int trial = 0; trial < 1000; ++trial) {
    Bytes packet(4);
    model.corrupt_packet(packet);
    EXPECT_NE(packet, Bytes(4));
  }
}

TEST(LinkModelTest, StatedQueueBoundsTheBacklog) {
  LinkModel model({{TimePoint(), TimePoint::max(), 0, {.rate = 8_mbps, .queue_duration = 20ms}}}, /*seed=*/1);
  int packet_count = 0;
  while (model.send_packet(1000, TimePoint()).outcome == PacketOutcome::Delivered) ++packet_count;
  EXPECT_NEAR(packet_count, 20, 1);
}

}  // namespace
}  // namespace crossflow
