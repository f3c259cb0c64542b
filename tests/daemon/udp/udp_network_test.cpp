#include "daemon/udp/udp_network.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include "daemon/runtime/clock.hpp"

namespace crossflow {
namespace {

class UdpNetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    address_.storage.sin6_port = 0;
    sender_.emplace(UdpSocket::open(address_, {}, counters_).value());
    ASSERT_TRUE(network_->connect_port(0, {address_, address_}));
    input_.fd = network_->get_descriptors()[0];
    socklen_t size = sizeof(address_.storage);
    getsockname(input_.fd, reinterpret_cast<sockaddr*>(&address_.storage), &size);
  }

  SocketAddress address_ = *SocketAddress::parse("127.0.0.1:1");
  NetworkCounters counters_;
  std::optional<UdpSocket> sender_;
  const std::unique_ptr<UdpNetwork> network_ = make_udp_network(std::array{PortEndpoints()}, {});
  pollfd input_{-1, POLLIN, 0};
};

TEST_F(UdpNetworkTest, ClockStepDoesNotBackdateAWaitingDatagram) {
  const TimePoint start_time = TimePoint::clock::now();
  std::ranges::fill(sender_->append_datagram(address_, 100), 0);
  sender_->flush_datagrams();
  ASSERT_GT(poll(&input_, 1, 10'000), 0);
  TimePoint arrival_time;
  network_->receive_datagrams({read_wall_clock().offset + 24h},
                              [&](PortIndex, ByteView, TimePoint arrival, TimePoint) { arrival_time = arrival; });
  EXPECT_GE(arrival_time, start_time);
}

TEST_F(UdpNetworkTest, DeliversDatagramsInOrderWhileTheBatchSizeChanges) {
  // Each round has more batches than one receive call returns, and fits in a socket buffer of the default size.
  for (const auto& [batch_count, batch_datagrams] : {std::pair{3, 44}, {3, 44}, {20, 1}, {3, 44}}) {
    std::vector<Bytes> expected;
    for (int index = 1; index <= batch_count * batch_datagrams; ++index) {
      const Bytes& datagram = expected.emplace_back(1000, static_cast<std::uint8_t>(index));
      std::ranges::copy(datagram, sender_->append_datagram(address_, datagram.size()).begin());
      if (index % batch_datagrams == 0) sender_->flush_datagrams();
    }
    std::vector<Bytes> received;
    while (received.size() < expected.size() && poll(&input_, 1, 10'000) > 0) {
      network_->receive_datagrams(read_wall_clock(), [&](PortIndex, ByteView datagram, TimePoint, TimePoint) {
        received.push_back(to_bytes(datagram));
      });
    }
    EXPECT_EQ(received, expected);
  }
}

}  // namespace
}  // namespace crossflow
