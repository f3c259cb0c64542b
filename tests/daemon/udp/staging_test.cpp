// A batch that the kernel holds in a corked socket must leave as any other does.
#include <gtest/gtest.h>
#include <poll.h>

#include "daemon/udp/udp_socket.hpp"

namespace crossflow {
namespace {

struct Addresses {
  const char* name;
  const char* sender;
  const char* receiver;
};

class StagingTest : public testing::TestWithParam<Addresses> {
 protected:
  /// Sets `address` to the one that the kernel has assigned.
  Result<UdpSocket> open_socket(const char* host, bool use_offload, SocketAddress& address) {
    address = *SocketAddress::parse(fmt::format("{}:1", host));
    address.storage.sin6_port = 0;
    ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open(address, {.use_offload = use_offload}, counters));
    socklen_t size = sizeof(address.storage);
    EXPECT_EQ(getsockname(socket.get_descriptor(), reinterpret_cast<sockaddr*>(&address.storage), &size), 0);
    return socket;
  }

  NetworkCounters counters;
};

TEST_P(StagingTest, SendsTheCopyOnlyOnReleaseAndInOrder) {
  SocketAddress source;
  SocketAddress destination;
  Result<UdpSocket> sender = open_socket(GetParam().sender, /*use_offload=*/true, source);
  Result<UdpSocket> receiver = open_socket(GetParam().receiver, /*use_offload=*/false, destination);
  if (!sender || !receiver) GTEST_SKIP() << "this host lacks the address family";

  constexpr std::size_t kDatagramBytes = 1000;
  constexpr std::size_t kBatchDatagrams = 20;
  std::array<Bytes, 2 * kBatchDatagrams> datagrams;
  std::array<SendBuffer, 2> buffers;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    datagrams[index].assign(kDatagramBytes, static_cast<std::uint8_t>(index));
    buffers[index / kBatchDatagrams].append_view(destination, datagrams[index], {}, /*may_segment=*/true);
  }
  sender->stage_datagrams(buffers[1]);
  sender->stage_datagrams(buffers[0]);
  for (Bytes& datagram : datagrams) std::ranges::fill(datagram, 0xff);
  pollfd input{receiver->get_descriptor(), POLLIN, 0};
  ASSERT_EQ(poll(&input, 1, 0), 0);

  for (SendBuffer& buffer : buffers) EXPECT_EQ(sender->send_datagrams(buffer).failed_datagram_count, 0);
  ReceivedBatch slot;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    ASSERT_EQ(poll(&input, 1, 10'000), 1);
    ASSERT_EQ(receiver->receive_batches({&slot, 1}).size(), 1);
    EXPECT_EQ(to_bytes(slot.get_datagram(0)), Bytes(kDatagramBytes, static_cast<std::uint8_t>(index)));
    EXPECT_EQ(slot.sender.storage.sin6_port, source.storage.sin6_port);
  }
}

INSTANTIATE_TEST_SUITE_P(Families, StagingTest,
                         testing::Values(Addresses{"Ipv4", "127.0.0.1", "127.0.0.1"},
                                         Addresses{"Ipv4Wildcard", "0.0.0.0", "127.0.0.1"},
                                         Addresses{"Ipv6", "[::1]", "[::1]"},
                                         Addresses{"DualStack", "[::]", "[::ffff:127.0.0.1]"}),
                         [](const testing::TestParamInfo<Addresses>& test) { return test.param.name; });

}  // namespace
}  // namespace crossflow
