#include "testbed/emulated_network/emulated_network.hpp"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <poll.h>

namespace crossflow {
namespace {

constexpr WallTime kStart(1'000'000h);
constexpr std::size_t kDatagramBytes = 1000;
constexpr Duration kLinkTime = 1ms + 1ns;  // Of one datagram; the link model rounds up.
constexpr LinkConditions kConditions{.rate = 8_mbps, .delay = 1h};

struct Delivery {
  PortIndex port;
  Bytes bytes;
  WallTime arrival;

  bool operator==(const Delivery&) const = default;
};

/// One network whose ports 0 and 1 send to its own ports 2 and 3. The tests set the wall clock, so they need no sleep.
class EmulatedNetworkTest : public testing::Test {
 protected:
  EmulatedNetworkTest() {
    SocketAddress address = *SocketAddress::parse("127.0.0.1:1");
    address.storage.sin6_port = 0;
    network = EmulatedNetwork::open(address, {}, links).value();
    socklen_t size = sizeof(address.storage);
    getsockname(network->get_descriptors()[0], reinterpret_cast<sockaddr*>(&address.storage), &size);
    links.destinations = {{address, 2}, {address, 3}};
  }

  void add_interval(Duration start, Duration end, std::uint64_t destination, LinkConditions conditions = kConditions) {
    links.ports[0].intervals.push_back(
        {to_model_time(kStart + start), to_model_time(kStart + end), destination, conditions});
    network->set_links(links);
  }

  void send_datagrams(Duration time, PortIndex port, int count) {
    DatagramSink& sink = network->get_sink(kStart + time);
    for (int index = 0; index < count; ++index) std::ranges::fill(sink.append_datagram(port, kDatagramBytes), index);
    network->flush_datagrams();
  }

  std::vector<Delivery> receive_datagrams(Duration time, std::size_t min_count) {
    const WallClock clock{(kStart + time).time_since_epoch() - TimePoint::clock::now().time_since_epoch()};
    std::vector<Delivery> deliveries;
    pollfd input{network->get_descriptors()[0], POLLIN, 0};
    do {
      network->receive_datagrams(clock, [&](PortIndex port, ByteView datagram, TimePoint arrival, TimePoint /*now*/) {
        deliveries.push_back({port, to_bytes(datagram), clock.to_wall_time(arrival)});
      });
    } while (deliveries.size() < min_count && poll(&input, 1, 10'000) > 0);
    return deliveries;
  }

  EmulatedLinks links{.ports = std::vector<EmulatedPort>(4)};
  std::unique_ptr<EmulatedNetwork> network;
};

TEST_F(EmulatedNetworkTest, DeliversAtTheModelledTimes) {
  add_interval(0h, 10h, 0);
  send_datagrams(0h, 0, 100);
  EXPECT_TRUE(receive_datagrams(30min, 0).empty());
  std::vector<Delivery> expected;
  for (std::uint8_t index = 0; index < 100; ++index)
    expected.push_back({2, Bytes(kDatagramBytes, index), kStart + 1h + (index + 1) * kLinkTime});
  EXPECT_EQ(receive_datagrams(2h, 100), expected);
  EXPECT_FALSE(network->get_wake_time());
}

TEST_F(EmulatedNetworkTest, PackingChangesOnlyTheNumberOfRealDatagrams) {
  add_interval(0h, 10h, 0, {.rate = 8_mbps, .delay = 1h, .loss = 0.2});
  send_datagrams(0h, 0, 40);
  const std::size_t packet_count = 40 - network->get_counters().lost_bytes / kDatagramBytes;
  const std::vector<Delivery> expected = receive_datagrams(2h, packet_count);
  const std::uint64_t initial_batches = network->get_counters().sent_batches;

  links.destinations[0].pack_bytes = 9000;  // Eight packets.
  network->set_links(links);
  send_datagrams(0h, 0, 40);
  EXPECT_EQ(receive_datagrams(2h, packet_count), expected);
  EXPECT_EQ(network->get_counters().sent_batches - initial_batches, (packet_count + 7) / 8);
  EXPECT_LT(packet_count, 40);
  EXPECT_EQ(network->get_counters().real_expected_packets, 2 * packet_count);
  EXPECT_EQ(network->get_counters().real_received_packets, 2 * packet_count);
  EXPECT_EQ(network->get_counters().real_late_packets, 0);
}

TEST_F(EmulatedNetworkTest, MeasuresTheLossAndDelayOfTheRealNetwork) {
  const Duration send_time = WallTime::clock::now() - 1h - kStart;
  add_interval(send_time, 10h, 0, {.rate = 8_mbps, .delay = 1s});
  send_datagrams(send_time, 0, 2);
  receive_datagrams(0h, 2);
  send_datagrams(send_time, 0, 1);
  pollfd input{network->get_descriptors()[0], POLLIN, 0};
  ASSERT_EQ(poll(&input, 1, 10'000), 1);
  ASSERT_EQ(recv(input.fd, nullptr, 0, 0), 0);  // Discards the datagram.
  send_datagrams(send_time, 0, 3);
  receive_datagrams(0h, 3);

  const EmulatedCounters& counters = network->get_counters();
  EXPECT_EQ(counters.lost_bytes, 0);
  EXPECT_EQ(counters.real_expected_packets, 6);
  EXPECT_EQ(counters.real_received_packets, 5);
  EXPECT_EQ(counters.real_late_packets, 5);
  EXPECT_EQ(counters.real_delay, 5 * 1min);  // The limit for one packet.
}

TEST_F(EmulatedNetworkTest, FollowsThePeerAndCountsBytesSentIntoADownLink) {
  add_interval(0h, 10h, 0);
  add_interval(20h, 30h, 1);
  for (const Duration time : {0min, 590min, 900min, 1200min}) send_datagrams(time, 0, 1);
  EXPECT_THAT(receive_datagrams(30h, 2),
              testing::ElementsAre(testing::Field(&Delivery::port, 2), testing::Field(&Delivery::port, 3)));
  EXPECT_EQ(network->get_counters().link_down_bytes, 2 * kDatagramBytes);
}

TEST_F(EmulatedNetworkTest, SharedPortQueuesBehindTheOther) {
  links.ports[1] = {.shared_port = 0, .shared_destination = 1};
  add_interval(0h, 10h, 0);
  send_datagrams(0h, 0, 9);
  send_datagrams(0h, 1, 1);
  EXPECT_EQ(receive_datagrams(2h, 10).at(9), (Delivery{3, Bytes(kDatagramBytes), kStart + 1h + 10 * kLinkTime}));
}

TEST_F(EmulatedNetworkTest, IsolationDropsSentAndArrivingDatagrams) {
  links.isolations = {{to_model_time(kStart + 30min), to_model_time(kStart + 150min)}};
  add_interval(0h, 10h, 0);
  for (const Duration time : {0h, 2h, 3h}) send_datagrams(time, 0, 1);
  EXPECT_THAT(receive_datagrams(9h, 1),
              testing::ElementsAre(testing::Field(&Delivery::arrival, kStart + 4h + kLinkTime)));
}

TEST_F(EmulatedNetworkTest, CorruptsEachDatagramAfterItIsFilled) {
  add_interval(0h, 10h, 0, {.rate = 8_mbps, .corruption = 1});
  send_datagrams(0h, 0, 3);
  const std::vector<Delivery> deliveries = receive_datagrams(1h, 3);
  for (std::uint8_t index = 0; index < 3; ++index)
    EXPECT_EQ(std::ranges::count(deliveries.at(index).bytes, index), kDatagramBytes - 1);
}

}  // namespace
}  // namespace crossflow
