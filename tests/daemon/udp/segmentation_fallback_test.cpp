#include <gtest/gtest.h>
#include <poll.h>

#include "daemon/udp/udp_socket.hpp"

namespace crossflow {
namespace {

TEST(SegmentationFallbackTest, KeepsTheSourceAddress) {
  NetworkCounters counters;
  const auto open_socket = [&](std::uint32_t host) {
    const sockaddr_in ipv4{.sin_family = AF_INET, .sin_addr = {htonl(host)}};
    SocketAddress address;
    std::memcpy(&address.storage, &ipv4, sizeof(ipv4));
    return UdpSocket::open(address, {}, counters).value();
  };
  UdpSocket sender = open_socket(INADDR_ANY);
  UdpSocket receiver = open_socket(INADDR_LOOPBACK);
  SocketAddress destination;
  socklen_t size = sizeof(destination.storage);
  ASSERT_EQ(getsockname(receiver.get_descriptor(), reinterpret_cast<sockaddr*>(&destination.storage), &size), 0);
  // Linux refuses to segment datagrams that have no checksum.
  const int is_enabled = 1;
  ASSERT_EQ(setsockopt(sender.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_enabled, sizeof(is_enabled)), 0);

  for (int index = 0; index < 2; ++index)
    std::ranges::fill(sender.append_datagram(destination, 100, {127, 0, 0, 2}), 0);
  sender.flush_datagrams();
  EXPECT_FALSE(sender.has_segmentation());
  for (int index = 0; index < 2; ++index) {
    pollfd input{receiver.get_descriptor(), POLLIN};
    ASSERT_EQ(poll(&input, 1, /*timeout=*/5000), 1);
    ReceivedBatch batch;
    ASSERT_EQ(receiver.receive_batches({&batch, 1}).size(), 1);
    EXPECT_TRUE(to_string(batch.sender).starts_with("127.0.0.2:")) << to_string(batch.sender);
  }
}

}  // namespace
}  // namespace crossflow
