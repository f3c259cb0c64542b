#include "daemon/udp/udp_network.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include "daemon/runtime/clock.hpp"

namespace crossflow {
namespace {

TEST(UdpNetworkTest, DeliversDatagramsInOrderWhileTheBatchSizeChanges) {
  SocketAddress address = *SocketAddress::parse("127.0.0.1:1");
  address.storage.sin6_port = 0;
  NetworkCounters counters;
  UdpSocket sender = UdpSocket::open(address, {}, counters).value();
  const std::unique_ptr<UdpNetwork> network = make_udp_network(std::array{PortEndpoints()}, {});
  ASSERT_TRUE(network->connect_port(0, {address, address}));
  pollfd input{network->get_descriptors()[0], POLLIN, 0};
  socklen_t size = sizeof(address.storage);
  getsockname(input.fd, reinterpret_cast<sockaddr*>(&address.storage), &size);

  // Each round has more batches than one receive call returns, and fits in a socket buffer of the default size.
  for (const auto& [batch_count, batch_datagrams] : {std::pair{3, 44}, {3, 44}, {20, 1}, {3, 44}}) {
    std::vector<Bytes> expected;
    for (int index = 1; index <= batch_count * batch_datagrams; ++index) {
      const Bytes& datagram = expected.emplace_back(1000, static_cast<std::uint8_t>(index));
      std::ranges::copy(datagram, sender.append_datagram(address, datagram.size()).begin());
      if (index % batch_datagrams == 0) sender.flush_datagrams();
    }
    std::vector<Bytes> received;
    while (received.size() < expected.size() && poll(&input, 1, 10'000) > 0) {
      network->receive_datagrams(read_wall_clock(), [&](PortIndex, ByteView datagram, TimePoint, TimePoint) {
        received.push_back(to_bytes(datagram));
      });
    }
    EXPECT_EQ(received, expected);
  }
}

}  // namespace
}  // namespace crossflow
