// Puts the testbed's link model between a UDP client and server of another program, in both directions.
#include <deque>
#include <thread>

#include "daemon/udp_socket.hpp"
#include "testbed/link_model/link_model.hpp"

namespace crossflow {
namespace {

struct Direction {
  LinkModel model;
  SocketAddress destination;
  std::deque<std::pair<TimePoint, Bytes>> in_flight;

  void add_batch(const ReceivedBatch& batch, TimePoint now) {
    for (std::size_t offset = 0; offset < batch.total_bytes; offset += batch.datagram_bytes) {
      const ByteView datagram = batch.get_datagram(offset);
      const PacketDelivery delivery = model.send_packet(datagram.size(), now);
      if (delivery.outcome == PacketOutcome::Delivered) in_flight.emplace_back(delivery.arrival, to_bytes(datagram));
    }
  }

  void send_due_datagrams(UdpSocket& socket, TimePoint now) {
    for (; !in_flight.empty() && in_flight.front().first <= now; in_flight.pop_front()) {
      const Bytes& datagram = in_flight.front().second;
      std::ranges::copy(datagram, socket.append_datagram(destination, datagram.size()).begin());
    }
    socket.flush_datagrams();
  }
};

Result<> run_proxy(std::span<char*> arguments) {
  if (arguments.size() != 5)
    return make_error(ErrorCode::InvalidArgument, "usage: impairment_proxy LISTEN SERVER RATE_MBPS DELAY_MS LOSS");
  ASSIGN_OR_RETURN(const SocketAddress listen, SocketAddress::parse(arguments[0]));
  ASSIGN_OR_RETURN(const SocketAddress server, SocketAddress::parse(arguments[1]));
  const LinkInterval interval{.end = TimePoint::max(),
                              .conditions = {.rate = std::stod(arguments[2]) * kMegabitPerSecond,
                                             .delay = from_seconds(std::stod(arguments[3]) / 1000),
                                             .loss = std::stod(arguments[4])}};
  Direction to_server{LinkModel({interval}, 1), server};
  Direction to_client{LinkModel({interval}, 2)};
  NetworkCounters counters;
  ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open(listen, {}, counters));
  ReceiveSlots slots;
  while (true) {
    const std::span<ReceivedBatch> batches = socket.receive_batches(slots);
    const TimePoint now = TimePoint::clock::now();
    for (const ReceivedBatch& batch : batches) {
      if (batch.sender != server) to_client.destination = batch.sender;
      (batch.sender == server ? to_client : to_server).add_batch(batch, now);
    }
    to_server.send_due_datagrams(socket, now);
    to_client.send_due_datagrams(socket, now);
    if (batches.empty()) std::this_thread::sleep_for(200us);
  }
}

}  // namespace
}  // namespace crossflow

int main(int argc, char** argv) {
  fmt::print(stderr, "{}\n", crossflow::run_proxy({argv + 1, argv + argc}).error().message);
  return 1;
}
